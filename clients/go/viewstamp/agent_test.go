package viewstamp

import (
	"bufio"
	"fmt"
	"net"
	"path/filepath"
	"testing"
	"time"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

func TestRegistrationLetsTheAgentEndTheSession(t *testing.T) {
	path := filepath.Join(t.TempDir(), "agent")
	listener := must(net.Listen("unix", path))
	defer listener.Close()
	t.Setenv("VIEWSTAMP_AGENT", path)
	openSession(connectTo(t, Config{Endpoints: []string{getEndpoints(t)}, Timeout: testTimeout, DisableAgent: true}))
	namespace := connectToCluster(t)
	session := openSession(namespace)
	leadership := must(session.Campaign(background, createName(), nil))

	connection := must(listener.Accept())
	defer connection.Close()
	checkNoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	reader := bufio.NewReader(connection)
	must(reader.ReadString('\n'))
	registration, report := must(reader.ReadString('\n')), &wire.ReportExitRequest{Session: &wire.SessionRef{}}
	must(fmt.Sscanf(registration, "register %s %d %d %d %x\n",
		&report.Namespace, &report.GroupId, &report.Session.SessionId, &report.Session.Generation, &report.Secret))
	checkEqual(t, "the registered session", report.Session.SessionId, session.ID())

	call := namespace.channel.StartRead(background, &wire.Request{Body: &wire.Request_ReportExit{ReportExit: report}}, namespace.createOptions())
	must(Future[*wire.ReportExitResponse]{call, (*wire.Response).GetReportExit}.Wait())
	receiveValue(t, leadership.Context().Done())
	checkEqual(t, "the loss reason", leadership.LossReason(), SessionEnded)
	checkEqual(t, "the last line", must(reader.ReadString('\n')), "un"+registration)
}

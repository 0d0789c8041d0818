package agent

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

type logChannel chan string

func (c logChannel) Write(line []byte) (int, error) {
	c <- string(line)
	return len(line), nil
}

func acceptConnection(t *testing.T, listener net.Listener) (net.Conn, *bufio.Reader) {
	connection, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	_ = connection.SetDeadline(time.Now().Add(time.Minute))
	reader := bufio.NewReader(connection)
	if hello, _ := reader.ReadString('\n'); !strings.HasPrefix(hello, "hello 1 ") || !strings.HasSuffix(hello, fmt.Sprintf("] %d\n", os.Getpid())) {
		t.Fatalf("the first line is %q", hello)
	}
	return connection, reader
}

func TestRegistersWithALateAndARestartedAgent(t *testing.T) {
	path, logLines := filepath.Join(t.TempDir(), "agent"), make(logChannel, 10)
	registrar := NewRegistrar(path, slog.New(slog.NewTextHandler(logLines, nil)))
	session := &Session{"orders", 7, 12, 340, [32]byte{0xab}}
	arguments := " orders 7 12 340 ab" + strings.Repeat("00", 31) + "\n"
	registrar.Register(session)
	if line := <-logLines; !strings.Contains(line, path) {
		t.Errorf("the warning %q does not name the socket", line)
	}

	listener, err := net.Listen("unix", path)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for _, isLast := range []bool{false, true} {
		connection, reader := acceptConnection(t, listener)
		if line, _ := reader.ReadString('\n'); line != "register"+arguments {
			t.Errorf("the registration is %q", line)
		}
		if isLast {
			registrar.Unregister(session)
			if rest, err := io.ReadAll(reader); string(rest) != "unregister"+arguments || err != nil {
				t.Errorf("the connection ends with %q and error %v", rest, err)
			}
		}
		connection.Close()
	}
	if len(logLines) > 0 {
		t.Errorf("a second warning: %s", <-logLines)
	}
}

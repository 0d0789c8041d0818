package io.viewstamp.testkit.conformance.cases;

import static io.viewstamp.testkit.conformance.fixture.Checks.checkTrue;

import io.viewstamp.cli.process.Signal;
import io.viewstamp.security.TlsFiles;
import io.viewstamp.testkit.cluster.AgentProcess;
import io.viewstamp.testkit.conformance.fixture.AdapterProcess;
import io.viewstamp.testkit.conformance.fixture.CaseContext;
import io.viewstamp.testkit.conformance.fixture.Invocation;
import io.viewstamp.testkit.conformance.fixture.RecordingClient;
import io.viewstamp.testkit.conformance.fixture.RemoteCandidate;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Registration with an agent that is missing, stopped and restarted. */
final class AgentCase {
    private static final Duration TTL = Duration.ofSeconds(60);

    private AgentCase() {}

    static void checkRegistration(CaseContext context) {
        Path socket = context.getTemporaryFile("sock");
        AdapterProcess adapter = context.startAdapter(AgentProcess.buildClientPrefix(socket));
        RecordingClient client = context.connect(adapter);
        Invocation first = client.openSession(TTL);
        RemoteCandidate leader = client.startCampaign(first, "e");
        checkTrue(leader.sampleLeadership(), "a missing agent has prevented the leadership");

        Invocation second;
        try (AgentProcess agent = startAgent(context, socket)) {
            agent.waitForLog("has registered " + describeSession(context, first));
            agent.sendSignal(Signal.STOP);
            second = client.openSession(TTL);
            client.openSession(TTL).call("close");
        }
        try (AgentProcess agent = startAgent(context, socket)) {
            List<Invocation> sessions = List.of(first, second);
            sessions.forEach(session -> agent.waitForLog("has registered " + describeSession(context, session)));
            checkTrue(leader.sampleLeadership(), "the agent's restart has ended the leadership");
            RecordingClient other = context.connect();
            RemoteCandidate successor = other.startCampaign(other.openSession(), "e");

            adapter.close();

            sessions.forEach(session -> agent.waitForLog(describeSession(context, session) + " was ended"));
            checkTrue(successor.sampleLeadership(), "the successor does not lead");
        }
    }

    private static AgentProcess startAgent(CaseContext context, Path socket) {
        TlsFiles files = context.getCluster().getAgentFiles();
        return new AgentProcess(
                socket,
                context.getCluster().getLocalCluster().getEndpoints(),
                List.of(
                        "--tls-ca=" + files.caFile(),
                        "--tls-certificate=" + files.certificateFile(),
                        "--tls-key=" + files.keyFile()));
    }

    private static String describeSession(CaseContext context, Invocation session) {
        return "session " + session.awaitResult().path("session_id").asLong() + " of namespace "
                + context.getNamespaceName();
    }
}

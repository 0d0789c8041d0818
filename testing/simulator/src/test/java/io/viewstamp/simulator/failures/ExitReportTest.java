package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.viewstamp.client.Leadership;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.ReportExitRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.SessionInfo;
import io.viewstamp.protocol.SessionSecrets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The request report_exit. The reported sessions have a TTL of a minute, and are never renewed. */
class ExitReportTest extends ScriptedFailureTest {
    private static final ByteString SECRET = ByteString.copyFromUtf8("secret");
    private static final ByteString SECRET_HASH = ByteString.copyFrom(SessionSecrets.computeHash(SECRET));

    @BeforeEach
    void waitForFeatureLevel() {
        startCluster();
        cluster.waitUntil(
                "exit reports",
                () -> cluster.getStatus(primary, ScriptedClient.NAMESPACE).getFeatureLevel()
                        >= FeatureLevel.EXIT_REPORTS);
    }

    @Test
    void reportThroughABackupGrantsTheSuccessorAtOnce() {
        ReportExitRequest report = openSession(SECRET_HASH);
        Command.Builder campaign = Command.newBuilder();
        campaign.getCampaignBuilder().setElection(ScriptedClient.ELECTION).setSession(report.getSession());
        client.await(client.namespace.getRaw().execute(campaign.build()));
        CompletableFuture<Leadership> successor =
                client.openSession().campaignAsync(ScriptedClient.ELECTION, "successor");
        cluster.runForMillis(1000);
        assertThat(successor).isNotDone();
        ScriptedClient agent = new ScriptedClient(cluster, "agent");
        agent.disconnectFrom(List.of(primary), 600_000);

        assertThat(sendReport(agent, report)).isTrue();

        cluster.runForMillis(20);
        assertThat(successor).isCompleted();
        assertThat(sendReport(agent, report)).as("a repetition").isFalse();
    }

    @Test
    void reportThatIsWrongInOneFieldEndsNothing() {
        ReportExitRequest report = openSession(SECRET_HASH);
        ReportExitRequest withoutHash = openSession(ByteString.EMPTY);
        long generation = report.getSession().getGeneration();

        for (ReportExitRequest.Builder wrong : List.of(
                report.toBuilder().setSecret(SECRET_HASH),
                report.toBuilder().clearSecret(),
                report.toBuilder().setGroupId(report.getGroupId() - 1),
                report.toBuilder().setSession(report.getSession().toBuilder().setGeneration(0)),
                report.toBuilder().setSession(report.getSession().toBuilder().setGeneration(generation + 1)),
                withoutHash.toBuilder(),
                withoutHash.toBuilder().clearSecret())) {
            assertThat(sendReport(client, wrong.build())).as("%s", wrong).isFalse();
        }

        assertThat(client.await(client.namespace.listSessionsAsync())).hasSize(2);
        assertThatThrownBy(() -> openSession(SECRET)).hasMessageContaining("secret_hash has 6 bytes");
    }

    @Test
    void nextPrimaryKnowsTheHash() {
        ReportExitRequest report = openSession(SECRET_HASH);

        cluster.getNode(primary).kill();

        assertThat(sendReport(client, report)).isTrue();
    }

    private ReportExitRequest openSession(ByteString secretHash) {
        Command.Builder command = Command.newBuilder();
        command.getOpenSessionBuilder().setTtlMillis(60_000).setSecretHash(secretHash);
        SessionInfo info =
                client.await(client.namespace.getRaw().execute(command.build())).getSession();
        ReportExitRequest.Builder report = ReportExitRequest.newBuilder()
                .setNamespace(ScriptedClient.NAMESPACE)
                .setGroupId(cluster.getStatus(primary, ScriptedClient.NAMESPACE).getGroupId())
                .setSecret(SECRET);
        report.getSessionBuilder().setSessionId(info.getSessionId()).setGeneration(info.getGeneration());
        return report.build();
    }

    private static boolean sendReport(ScriptedClient agent, ReportExitRequest report) {
        return agent.await(agent.namespace
                        .getRaw()
                        .call(Request.newBuilder().setReportExit(report).build()))
                .getReportExit()
                .getEnded();
    }
}

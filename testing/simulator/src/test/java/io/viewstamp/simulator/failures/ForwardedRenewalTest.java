package io.viewstamp.simulator.failures;

import static io.viewstamp.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Leadership;
import io.viewstamp.simulator.control.Requests;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker with a TTL of 2 s reaches only one backup. */
class ForwardedRenewalTest extends ScriptedFailureTest {
    private static final Duration TTL = Duration.ofSeconds(2);
    private static final long BYTES_PER_SECOND = 100_000;

    private ScriptedClient connectThroughFirstBackup(String host) {
        ScriptedClient connected = new ScriptedClient(cluster, host);
        connected.disconnectFrom(List.of(primary, backups.getLast()), 600_000);
        connected.put("key", "");
        return connected;
    }

    private static Leadership becomeLeader(ScriptedClient worker) {
        return worker.await(
                worker.await(worker.namespace.openSessionAsync(TTL)).campaignAsync(ScriptedClient.ELECTION, ""));
    }

    /** The write stalls a connection between the backup and the primary for 10 s. */
    private void assertLargeWriteCostsNoGrant(ScriptedClient writer) {
        Leadership leadership = becomeLeader(connectThroughFirstBackup("forwarded"));
        cluster.runForMillis(10_000);

        var _ = writer.namespace.putAsync("key", "v".repeat(1_000_000));
        cluster.runForMillis(6 * TTL.toMillis());

        assertThat(leadership.isLeader()).isTrue();
    }

    @Test
    void forwardedRenewalsDoNotWaitForAForwardedWrite() {
        startCluster();
        cluster.network.limitConnectionRate(backups.getFirst(), primary, BYTES_PER_SECOND);

        assertLargeWriteCostsNoGrant(connectThroughFirstBackup("writer"));
    }

    @Test
    void responsesToForwardedRenewalsDoNotWaitForAPrepare() {
        startCluster();
        cluster.network.limitConnectionRate(primary, backups.getFirst(), BYTES_PER_SECOND);

        assertLargeWriteCostsNoGrant(client);
    }

    private void waitForRenewal(Leadership leadership) {
        long deadlineNanos = leadership.getDeadlineNanos();
        assertThat(cluster.scheduler.runUntil(() -> leadership.getDeadlineNanos() != deadlineNanos, SECOND))
                .isTrue();
    }

    /** Only the primary and the forwarding backup know of the renewals, and the third member has its opening. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void deadlineSurvivesTheFailureOfEitherMemberThatKnowsIt(boolean killsPrimary) {
        startCluster();
        ScriptedClient worker = connectThroughFirstBackup("forwarded");
        Leadership leadership = becomeLeader(worker);
        CompletableFuture<Leadership> successor = client.openSession().campaignAsync(ScriptedClient.ELECTION, "");
        cluster.runForMillis(10_000);
        waitForRenewal(leadership);
        long renewalMillis = cluster.getNowMillis();
        worker.disconnectFrom(cluster.getNodeNames(), 600_000);

        cluster.getNode(killsPrimary ? primary : backups.getFirst()).kill();
        if (!killsPrimary) {
            cluster.run(primary, Requests.transferPrimary(ScriptedClient.NAMESPACE, backups.getLast()));
        }
        client.await(successor);

        assertThat(leadership.isLeader()).isFalse();
        assertThat(cluster.getNowMillis() - renewalMillis).isBetween(TTL.toMillis() * 9 / 10, TTL.toMillis() + 500);
    }
}

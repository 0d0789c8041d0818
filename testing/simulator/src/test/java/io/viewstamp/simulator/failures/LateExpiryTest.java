package io.viewstamp.simulator.failures;

import static io.viewstamp.simulator.failures.ScriptedClient.ELECTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Leadership;
import io.viewstamp.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A leader with a long TTL falls silent, and the primary is killed later. The grant must move within 500 ms of the TTL. */
class LateExpiryTest extends ScriptedFailureTest {
    private static final Duration TTL = Duration.ofSeconds(40);

    /** Two simulated clocks differ by up to 4%. */
    private static final long MAX_DELAY_MILLIS = 500 + TTL.toMillis() / 25;

    private CompletableFuture<Long> grantMillis;
    private long silenceMillis;

    private void silenceLeader() {
        startCluster();
        ScriptedClient silent = new ScriptedClient(cluster, "silent");
        Leadership owner = silent.await(
                silent.await(silent.namespace.openSessionAsync(TTL)).campaignAsync(ELECTION, "silent"));
        grantMillis = client.await(client.namespace.openSessionAsync(TTL))
                .campaignAsync(ELECTION, "successor")
                .thenApply(_ -> cluster.getNowMillis());
        long deadlineNanos = owner.getDeadlineNanos();
        cluster.scheduler.runUntil(() -> owner.getDeadlineNanos() != deadlineNanos, 60 * Scheduler.SECOND);
        silent.disconnectFrom(cluster.getNodeNames(), 600_000);
        silenceMillis = cluster.getNowMillis();
    }

    private void killPrimaryAndAssertGrantInTime() {
        cluster.getNode(primary).kill();

        assertThat(client.await(grantMillis) - silenceMillis - TTL.toMillis())
                .as("milliseconds from the TTL to the grant")
                .isLessThan(MAX_DELAY_MILLIS);
    }

    @Test
    void earlierPauseOfABackupDelaysNoExpiry() {
        silenceLeader();
        cluster.runForMillis(1_000);
        cluster.getNode(backups.getLast()).pause(22_000);
        cluster.runForMillis(32_000);

        killPrimaryAndAssertGrantInTime();
    }
}

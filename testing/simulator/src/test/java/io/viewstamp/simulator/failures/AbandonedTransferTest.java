package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.replication.ProtocolEvent;
import io.viewstamp.server.budget.DiskSpace;
import io.viewstamp.server.budget.ResourceLimits;
import io.viewstamp.simulator.control.ScriptedNode;
import io.viewstamp.statemachine.NamespaceOptions;
import org.junit.jupiter.api.Test;

/** One side of a state transfer between nearly full nodes stops responding. */
class AbandonedTransferTest extends ScriptedFailureTest {
    private static final String VALUE = "x".repeat(20_000);

    /** Returns the number of puts. */
    private int overwriteKey(long durationMillis) {
        int putCount = 0;
        for (long endMillis = cluster.getNowMillis() + durationMillis; cluster.getNowMillis() < endMillis; putCount++) {
            client.put("key0", VALUE);
            cluster.runForMillis(10);
        }
        return putCount;
    }

    /** Returns the receiver. */
    private ScriptedNode startTransfer() {
        startCluster(createOptions(NamespaceOptions.DEFAULT, 1 << 20, 2 << 20, 16_384));
        cluster.restartWithLimits(new ResourceLimits(48 << 20, 1 << 24, 1 << 24, 1000), cluster.getNodeNames());
        for (int index = 0; index < 140; index++) {
            client.put("large" + index, VALUE.repeat(10));
        }
        ScriptedNode receiver = cluster.getNode(client.findPrimary().equals("n1") ? "n2" : "n1");
        receiver.restartEmpty();
        return receiver;
    }

    private ScriptedNode startThrottledTransfer() {
        ScriptedNode receiver = startTransfer();
        overwriteKey(7000);
        assertThat(overwriteKey(1000)).isLessThan(15);
        return receiver;
    }

    @Test
    void deadReceiverDoesNotThrottleWrites() {
        startThrottledTransfer().kill();
        overwriteKey(3000);

        assertThat(overwriteKey(1000)).isGreaterThan(25);
    }

    @Test
    void brieflyPausedReceiverKeepsItsDownload() {
        ScriptedNode receiver = startThrottledTransfer();

        receiver.pause(1000);
        overwriteKey(15_000);

        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE);
        assertThat(receiver.countEvents(ProtocolEvent.CHECKPOINT_DOWNLOAD_STARTED))
                .isOne();
    }

    @Test
    void stalledDownloadReleasesItsDiskReservation() {
        ScriptedNode receiver = startTransfer();
        ScriptedNode source = cluster.getNode(client.findPrimary());
        long fileBytes = cluster.getNodeNames().stream()
                .map(name -> cluster.getNode(name).disk)
                .flatMapToLong(disk -> disk.listFiles().stream().mapToLong(disk::getSizeBytes))
                .max()
                .orElseThrow();
        receiver.setDiskSpace(new DiskSpace(1L << 30, fileBytes + (1 << 20)));
        cluster.waitUntil(
                "the download has started", () -> receiver.countEvents(ProtocolEvent.CHECKPOINT_DOWNLOAD_STARTED) > 0);

        source.pause(5000);
        cluster.runForMillis(40_000);

        assertThat(receiver.countEvents(ProtocolEvent.CHECKPOINT_DOWNLOAD_FAILED))
                .isOne();
        assertThat(receiver.countEvents(ProtocolEvent.CHECKPOINT_INSTALLED)).isOne();
    }
}

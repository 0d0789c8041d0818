package io.viewstamp.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SyncPacerTest {
    private static final long SYNC_NANOS = 200_000;
    private static final long SECOND_NANOS = 1_000_000_000;

    private final SyncPacer pacer = new SyncPacer(0);
    private long nowNanos;

    /** Syncs for one second, and returns the delay of the last batch. */
    private long runWriters(int groupCount, int appendsPerSecond) {
        long startNanos = nowNanos;
        long delayNanos = 0;
        for (long appendCount = 0; appendCount < appendsPerSecond; ) {
            delayNanos = pacer.computeDelayNanos(nowNanos);
            nowNanos += delayNanos + SYNC_NANOS;
            for (; appendCount < (nowNanos - startNanos) * appendsPerSecond / SECOND_NANOS; appendCount++) {
                pacer.addRecord(new WalRecord.Append(appendCount % groupCount, null, 1, List.of(), 0));
            }
        }
        return delayNanos;
    }

    @Test
    void delaysSyncsOnlyWhileManyGroupsWriteAtAHighRate() {
        assertThat(runWriters(100, 5_000)).isEqualTo(SyncPacer.INTERVAL_NANOS - SYNC_NANOS);
        assertThat(runWriters(8, 50_000)).isZero();
        assertThat(runWriters(100, 1_000)).isZero();
    }

    @Test
    void doesNotDelayAfterASlowSync() {
        runWriters(100, 5_000);
        assertThat(pacer.computeDelayNanos(nowNanos + SyncPacer.INTERVAL_NANOS)).isZero();
    }

    @Test
    void doesNotDelayAViewChange() {
        runWriters(100, 5_000);
        pacer.addRecord(new WalRecord.Append(1, new byte[1], 1, List.of(), 0));
        for (int count = 0; count < 100; count++) {
            assertThat(pacer.computeDelayNanos(nowNanos + count * SYNC_NANOS)).isZero();
        }
    }
}

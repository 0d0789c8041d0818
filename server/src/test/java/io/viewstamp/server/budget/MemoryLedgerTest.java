package io.viewstamp.server.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.viewstamp.statemachine.DeletionStep;
import java.lang.ref.Reference;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryLedgerTest {
    private static final long MEBIBYTE = 1 << 20;
    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

    private static final long POOL_BYTES = 5 * MEBIBYTE;

    private final AtomicLong liveHeapBytes = new AtomicLong(HeapCorrection.NO_MEASUREMENT);
    private final MemoryLedger ledger = new MemoryLedger(
            "n1",
            new NodeBudget(
                    "n1",
                    ResourceLimits.deriveLimits(512 * MEBIBYTE, 512 * MEBIBYTE, 10_000),
                    () -> DiskSpace.UNLIMITED,
                    () -> liveHeapBytes.getAndSet(HeapCorrection.NO_MEASUREMENT),
                    () -> POOL_BYTES));

    private CapacityReport reportUsage(long stateMebibytes, long logMebibytes, long transientMebibytes) {
        ledger.openAccount(1)
                .update(
                        new ReplicaUsage(
                                stateMebibytes * MEBIBYTE, 0, logMebibytes * MEBIBYTE, transientMebibytes * MEBIBYTE),
                        "n1",
                        0);
        ledger.update(0);
        return ledger.getReport();
    }

    @ParameterizedTest
    @CsvSource({"256, 60", "512, 75", "1024, 75", "16384, 75"})
    void stateMayFillThreeQuartersOfALargeHeap(long heapMebibytes, double expectedPercent) {
        ResourceLimits limits = ResourceLimits.deriveLimits(heapMebibytes * MEBIBYTE, MEBIBYTE, 10_000);
        long limitBytes =
                new MemoryLedger("n1", new NodeBudget("n1", limits)).getReport().getLimitBytes();

        assertThat(100.0 * limitBytes / ((heapMebibytes - 24) * MEBIBYTE)).isCloseTo(expectedPercent, within(0.01));
    }

    /** 391 MiB are just above the 80% up to which primaries admit sessions. */
    @ParameterizedTest
    @CsvSource({"370, true, true", "380, false, true", "391, false, true", "397, false, false"})
    void resumedStreamFitsBeyondTheReserve(long stateMebibytes, boolean admitsNew, boolean admitsResumed) {
        reportUsage(stateMebibytes, 0, 0);

        assertThat(ledger.findStreamShortage(false) == null).isEqualTo(admitsNew);
        assertThat(ledger.findStreamShortage(true) == null).isEqualTo(admitsResumed);
    }

    @Test
    void heapBytesIncludeThePoolOfUnusedChunks() {
        reportUsage(100, 0, 0);

        assertThat(ledger.describeResources())
                .filteredOn(usage -> usage.getResource().equals(MemoryLedger.HEAP))
                .map(usage -> usage.getUsed() - ledger.getReport().getUsedBytes())
                .containsExactly(POOL_BYTES);
    }

    @Test
    void overcommittedNodeAdmitsLimitedDeletionsOnlyIfItLacksDiskSpace() {
        MemberCapacity member = ledger.getMember("n1");
        reportUsage(350, 100, 0);
        assertThat(member.admitsDeletion(DeletionStep.SMALL_DELETION, 1)).isFalse();

        ledger.openAccount(1).setLacksDiskSpace(true);
        reportUsage(350, 100, 0);
        assertThat(member.admitsDeletion(DeletionStep.SMALL_DELETION, MemberCapacity.DELETION_ALLOWANCE_BYTES))
                .isTrue();

        member.chargeDeletion(DeletionStep.SMALL_DELETION, MemberCapacity.DELETION_ALLOWANCE_BYTES);
        reportUsage(350, 100, 0);
        assertThat(member.admitsDeletion(DeletionStep.SMALL_DELETION, 1)).isFalse();

        reportUsage(350, 0, 0);
        reportUsage(350, 100, 0);
        assertThat(member.admitsDeletion(DeletionStep.SMALL_DELETION, 1)).isTrue();
    }

    @Test
    void walQueueAndSnapshotsDelayWritesAndRefuseNone() {
        assertThat(reportUsage(250, 50, 60).getWindowBytes()).isPositive();
        ledger.setStorageQueueBytes(80 * MEBIBYTE);
        CapacityReport report = reportUsage(250, 50, 60);

        assertThat(report.getWindowBytes()).isZero();
        assertThat(report.getUsedBytes()).isLessThan(report.getLimitBytes());
    }

    @Test
    void exhaustedNodeAdmitsNoSmallWriteEvenWithoutANewReport() {
        reportUsage(250, 50, 150);

        assertThat(ledger.getMember("n1").isWindowOpen(true, 0)).isFalse();
        assertThat(ledger.getMember("n1").isWindowOpen(true, 10 * SECOND)).isFalse();
    }

    @Test
    void undecodedCheckpointsKeepANodeFromCatchingUp() {
        long windowBytes = reportUsage(140, 0, 0).getWindowBytes();
        assertThat(ledger.canEnlargeState(0) && ledger.canReceiveEntries(0)).isTrue();
        ledger.openAccount(1).setUnmeasuredBytes(300 * MEBIBYTE);

        assertThat(reportUsage(140, 0, 0).getWindowBytes()).isBetween(1L, windowBytes / 10);
        assertThat(ledger.canEnlargeState(0) || ledger.canReceiveEntries(0)).isFalse();
        assertThat(ledger.isWaitingForLoads()).isTrue();
        assertThat(ledger.tryReserveCheckpoint(2, 10 * MEBIBYTE, 0, 0)).isFalse();
    }

    @Test
    void pausedMemberDelaysWritesOnlyBriefly() {
        MemberCapacity member = ledger.getMember("n2");
        member.decodeReport(reportUsage(250, 50, 150).toByteString());

        assertThat(member.isWindowOpen(false, 0)).isFalse();
        assertThat(member.isWindowOpen(false, SECOND / 2)).isTrue();
    }

    @Test
    void logIsLimitedToWhatTheDiskHoldsBesideTheNextCheckpoint() {
        ledger.setDiskSpace(new DiskSpace(600 * MEBIBYTE, 330 * MEBIBYTE));

        assertThat(reportUsage(200, 10, 0).getWindowBytes()).isPositive();
        assertThat(ledger.getLogLimits().checkpointBytes()).isLessThanOrEqualTo(10 * MEBIBYTE);
        assertThat(reportUsage(200, 20, 0).getWindowBytes()).isZero();
    }

    private long measureUsedMebibytes(long liveMebibytes, long nowNanos) {
        liveHeapBytes.set(liveMebibytes * MEBIBYTE);
        ledger.update(nowNanos);
        return ledger.getReport().getUsedBytes() / MEBIBYTE;
    }

    @Test
    void twoFullCollectionsCorrectALowEstimateForAMinute() {
        reportUsage(60, 0, 0);

        assertThat(measureUsedMebibytes(450, 0)).isEqualTo(60);
        assertThat(measureUsedMebibytes(450, SECOND)).isBetween(440L, 450L);
        ledger.update(61 * SECOND);
        assertThat(ledger.getReport().getUsedBytes() / MEBIBYTE).isEqualTo(60);
    }

    @Test
    void probeMeasuresOncePerFullCollection() {
        LongSupplier probe = HeapCorrection.createProbe(ResourceLimits.measureProcess(1));
        byte[] live = new byte[64 << 20];
        try {
            System.gc();

            assertThat(probe.getAsLong()).isGreaterThan(live.length - ResourceLimits.EMPTY_NODE_HEAP_BYTES);
            assertThat(probe.getAsLong()).isEqualTo(HeapCorrection.NO_MEASUREMENT);
        } finally {
            Reference.reachabilityFence(live);
        }
    }
}

package io.viewstamp.server.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.viewstamp.replication.ReceiveWindow;
import io.viewstamp.statemachine.MemoryReserver.Demand;
import io.viewstamp.statemachine.MemoryReserver.Reservation;
import java.lang.ref.Reference;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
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
                    () -> POOL_BYTES),
            40 * MEBIBYTE,
            4 * MEBIBYTE);
    private final ReplicaAccount account = ledger.openAccount(1);

    private CapacityReport reportUsage(long stateMebibytes, long logMebibytes, long transientMebibytes) {
        ledger.setUsage(
                account,
                new ReplicaUsage(
                        stateMebibytes * MEBIBYTE, 0, 0, logMebibytes * MEBIBYTE, transientMebibytes * MEBIBYTE));
        ledger.update(0);
        return ledger.getReport();
    }

    @ParameterizedTest
    @CsvSource({"256, 60", "512, 75", "1024, 75", "16384, 75"})
    void stateMayFillThreeQuartersOfALargeHeap(long heapMebibytes, double expectedPercent) {
        ResourceLimits limits = ResourceLimits.deriveLimits(heapMebibytes * MEBIBYTE, MEBIBYTE, 10_000);
        long limitBytes = new MemoryLedger("n1", new NodeBudget("n1", limits), MEBIBYTE, MEBIBYTE)
                .getReport()
                .getLimitBytes();

        assertThat(100.0 * limitBytes / ((heapMebibytes - 24) * MEBIBYTE)).isCloseTo(expectedPercent, within(0.01));
    }

    /** 391 MiB are just above the 80% up to which primaries admit sessions. */
    @ParameterizedTest
    @CsvSource({"370, true, true", "381, false, true", "391, false, true", "397, false, false"})
    void resumedStreamFitsBeyondTheReserve(long stateMebibytes, boolean admitsNew, boolean admitsResumed) {
        reportUsage(stateMebibytes, 0, 0);

        assertThat(ledger.findStreamShortage(false, 0) == null).isEqualTo(admitsNew);
        assertThat(ledger.findStreamShortage(true, 0) == null).isEqualTo(admitsResumed);
    }

    @Test
    void heapBytesIncludeThePoolOfUnusedChunks() {
        reportUsage(100, 0, 0);

        assertThat(ledger.describeResources())
                .filteredOn(usage -> usage.getResource().equals(MemoryLedger.HEAP))
                .map(usage -> usage.getUsed() - ledger.getReport().getUsedBytes())
                .containsExactly(POOL_BYTES);
    }

    @ParameterizedTest
    @CsvSource({"60, OPEN", "70, RESTRICTED", "85, CRITICAL", "100, CLOSED"})
    void windowNarrowsAsTheLogGrowsWithoutAnUpdate(long logMebibytes, ReceiveWindow expectedWindow) {
        ledger.setUsage(account, new ReplicaUsage(350 * MEBIBYTE, 0, 0, logMebibytes * MEBIBYTE, 0));

        assertThat(ledger.getReceiveWindow()).isEqualTo(expectedWindow);
    }

    @ParameterizedTest
    @CsvSource({"32, OPEN", "31, RESTRICTED", "15, CRITICAL", "7, CLOSED"})
    void windowKeepsTheLastSegmentsOfTheDiskForDeletions(long freeMebibytes, ReceiveWindow expectedWindow) {
        ledger.setDiskSpace(new DiskSpace(10_000 * MEBIBYTE, freeMebibytes * MEBIBYTE));
        ledger.update(0);

        assertThat(ledger.getReceiveWindow()).isEqualTo(expectedWindow);
    }

    @Test
    void historyAloneNeverKeepsACompactionOutOfTheLog() {
        ledger.setUsage(account, new ReplicaUsage(300 * MEBIBYTE, 180 * MEBIBYTE, 0, 0, 0));

        assertThat(ledger.getReceiveWindow()).isEqualTo(ReceiveWindow.RESTRICTED);
    }

    @Test
    void groupsNeverReserveTheSameRoom() {
        long limitBytes = ledger.getReport().getLimitBytes();
        Demand demand = new Demand(0, 100 * MEBIBYTE, 110 * MEBIBYTE, false);

        List<Reservation> reservations = LongStream.range(2, 6)
                .mapToObj(groupId -> ledger.reserveState(ledger.openAccount(groupId), demand))
                .toList();

        assertThat(reservations.stream().mapToLong(Reservation::bytes).sum()).isBetween(300 * MEBIBYTE, limitBytes);
        assertThat(reservations.getLast().bytes()).isZero();
        assertThat(reservations.getLast().shortage()).contains("n1", "memory_bytes");
    }

    @Test
    void onlyCoordinationUsesTheReserve() {
        long stateBytes = reportUsage(370, 0, 0).getUsedBytes();

        assertThat(ledger.reserveState(account, new Demand(stateBytes, stateBytes + 1, stateBytes + 1, false))
                        .bytes())
                .isZero();
        assertThat(ledger.reserveState(account, new Demand(stateBytes, stateBytes + 1, stateBytes + 1, true))
                        .bytes())
                .isEqualTo(stateBytes + 1);
        assertThat(ledger.reserveState(account, new Demand(stateBytes, 400 * MEBIBYTE, 400 * MEBIBYTE, true))
                        .bytes())
                .isZero();
    }

    @Test
    void closedAccountLeavesNothingBehind() {
        long initialBytes = reportUsage(0, 0, 0).getUsedBytes();
        ReplicaAccount other = ledger.openAccount(2);
        HeapReservation reservation = ledger.createReservation(other);
        assertThat(reservation.tryGrow(100 * MEBIBYTE)).isTrue();
        assertThat(reservation.tryGrow(500 * MEBIBYTE)).isFalse();

        ledger.closeAccount(2);
        reservation.release();
        ledger.setUsage(other, ReplicaUsage.ofState(MEBIBYTE));

        assertThat(reportUsage(0, 0, 0).getUsedBytes()).isEqualTo(initialBytes);
    }

    @Test
    void largeHistoriesShareWhatTheSmallOnesLeave() {
        for (long groupId = 2; groupId < 14; groupId++) {
            ledger.setUsage(
                    ledger.openAccount(groupId), new ReplicaUsage(0, (groupId < 4 ? 100 : 1) * MEBIBYTE, 0, 0, 0));
        }
        ledger.update(0);

        long budgetBytes = ledger.describeResources().stream()
                .filter(usage -> usage.getResource().equals("history_bytes"))
                .findFirst()
                .orElseThrow()
                .getLimit();
        assertThat(ledger.getHistoryLimits().pinnedBytes()).isEqualTo((budgetBytes - 10 * MEBIBYTE) / 2);
        assertThat(ledger.getHistoryLimits().recentBytes()).isEqualTo(15 * MEBIBYTE);
        assertThat(ledger.getExcessGroupIds()).containsExactly(2L, 3L);
    }

    @ParameterizedTest
    @CsvSource({"2, 5120", "10, 1024"})
    void fewGroupsKeepMoreOldHistory(int groupCount, long expectedKibibytes) {
        LongStream.rangeClosed(2, groupCount).forEach(ledger::openAccount);
        ledger.update(0);

        assertThat(ledger.getHistoryLimits().oldBytes()).isEqualTo(expectedKibibytes * 1024);
    }

    @Test
    void transferLosesItsLogOnlyAfterTheWindowHasBeenNarrowForAWhile() {
        ledger.update(SECOND);
        ledger.setUsage(account, new ReplicaUsage(350 * MEBIBYTE, 0, 0, 70 * MEBIBYTE, 0));

        ledger.update(2 * SECOND);
        assertThat(ledger.getLogLimits().retainedBytes()).isPositive();

        ledger.update(3 * SECOND);
        assertThat(ledger.getLogLimits().retainedBytes()).isZero();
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
    void logIsLimitedToWhatTheDiskHoldsBesideTheNextCheckpoint() {
        ledger.setDiskSpace(new DiskSpace(600 * MEBIBYTE, 330 * MEBIBYTE));

        assertThat(reportUsage(200, 10, 0).getWindowBytes()).isPositive();
        assertThat(ledger.getLogLimits().checkpointBytes()).isLessThanOrEqualTo(10 * MEBIBYTE);
        assertThat(reportUsage(200, 20, 0).getWindowBytes()).isZero();
    }

    @Test
    void overlongLogDoesNotRaiseTheCheckpointThreshold() {
        reportUsage(366, 60, 0);
        long logLimitBytes = ledger.describeResources().stream()
                .filter(usage -> usage.getResource().equals("log_bytes"))
                .findFirst()
                .orElseThrow()
                .getLimit();

        assertThat(logLimitBytes).isLessThan(30 * MEBIBYTE);
        assertThat(ledger.getLogLimits().checkpointBytes()).isEqualTo(logLimitBytes / 2);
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

package io.viewstamp.server.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.statemachine.HistoryLimits;
import io.viewstamp.statemachine.NamespaceOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HistoryBudgetTest {
    private static final long MEGABYTE = 1 << 20;

    private final HistoryBudget budget =
            new HistoryBudget(40 * MEGABYTE, 1, new AtomicLong(), NamespaceOptions.DEFAULT);

    private HistoryLimits computeLimits(int busyGroupCount, long busyBytes, int idleGroupCount, long availableBytes) {
        List<HistoryBudget.Share> shares = new ArrayList<>();
        for (int i = 0; i < busyGroupCount + idleGroupCount; i++) {
            shares.add(budget.createShare());
            shares.getLast().setHistoryBytes(i < busyGroupCount ? busyBytes : MEGABYTE);
        }
        budget.updateLimits(availableBytes);
        shares.forEach(HistoryBudget.Share::clear);
        return budget.getLimits();
    }

    private HistoryLimits computeLimits(int busyGroupCount, int idleGroupCount) {
        return computeLimits(busyGroupCount, 2 * MEGABYTE, idleGroupCount, 1000 * MEGABYTE);
    }

    @Test
    void dividesTheBudgetAmongBusyGroupsWithinTheBoundsOfANamespace() {
        assertThat(computeLimits(10, 300).recentBytes()).isEqualTo(4 * MEGABYTE);
        assertThat(computeLimits(300, 0).recentBytes()).isEqualTo(MEGABYTE);
        assertThat(computeLimits(1, 300).recentBytes()).isEqualTo(16 * MEGABYTE);
    }

    @Test
    void loopBorrowsWhatTheOthersDoNotUse() {
        AtomicLong nodeBytes = new AtomicLong();
        HistoryBudget first = new HistoryBudget(2 * MEGABYTE, 2, nodeBytes, NamespaceOptions.DEFAULT);
        HistoryBudget second = new HistoryBudget(2 * MEGABYTE, 2, nodeBytes, NamespaceOptions.DEFAULT);
        HistoryBudget.Share share = first.createShare();
        share.setHistoryBytes(90 * MEGABYTE);
        first.updateLimits(100 * MEGABYTE);
        assertThat(first.getLimits().pinnedBytes()).isEqualTo(100 * MEGABYTE);

        second.createShare().setHistoryBytes(30 * MEGABYTE);
        second.updateLimits(100 * MEGABYTE);
        share.setHistoryBytes(90 * MEGABYTE);
        first.updateLimits(100 * MEGABYTE);
        assertThat(second.getLimits().pinnedBytes()).isEqualTo(50 * MEGABYTE);
        assertThat(first.getLimits().pinnedBytes()).isEqualTo(70 * MEGABYTE);
    }

    @Test
    void fewGroupsKeepMoreOldHistory() {
        assertThat(computeLimits(0, 2).oldBytes()).isEqualTo(5 * MEGABYTE);
        assertThat(computeLimits(0, 300).oldBytes()).isEqualTo(MEGABYTE);
    }

    @Test
    void groupsWithPinsShareTheAvailableMemory() {
        assertThat(computeLimits(2, 100 * MEGABYTE, 100, 1000 * MEGABYTE).pinnedBytes())
                .isEqualTo(450 * MEGABYTE);
        assertThat(computeLimits(2, 100 * MEGABYTE, 100, 0)).isEqualTo(new HistoryLimits(MEGABYTE, MEGABYTE, MEGABYTE));
    }
}

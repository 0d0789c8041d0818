package io.viewstamp.server.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.statemachine.NamespaceOptions;
import org.junit.jupiter.api.Test;

class HistoryBudgetTest {
    private static final long MEGABYTE = 1 << 20;

    private final HistoryBudget budget = new HistoryBudget(40 * MEGABYTE, NamespaceOptions.DEFAULT);

    private long computeLimitBytes(int busyGroupCount, int idleGroupCount) {
        for (int i = 0; i < busyGroupCount + idleGroupCount; i++) {
            budget.addGroup(i < busyGroupCount ? 2 * MEGABYTE : MEGABYTE);
        }
        budget.updateLimit();
        return budget.getLimitBytes();
    }

    @Test
    void dividesTheBudgetAmongBusyGroupsWithinTheBoundsOfANamespace() {
        assertThat(computeLimitBytes(10, 300)).isEqualTo(4 * MEGABYTE);
        assertThat(computeLimitBytes(300, 0)).isEqualTo(MEGABYTE);
        assertThat(computeLimitBytes(1, 300)).isEqualTo(16 * MEGABYTE);
    }
}

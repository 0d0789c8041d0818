package io.viewstamp.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConnectionBudgetTest {
    private final ConnectionBudget budget = new ConnectionBudget(new ResourceBudget("connections", "n1", 320));

    @Test
    void otherHostsGetAReserveWhileOneHoldsMostConnections() {
        assertThat(acquireAll("/10.0.0.1", 1)).isEqualTo(320);
        assertThat(acquireAll("/10.0.0.2", 0.9)).isEqualTo(10);
        assertThat(acquireAll("/10.0.0.3", 1)).isZero();

        for (int port = 0; port < 160; port++) {
            budget.release("/10.0.0.1:" + port);
        }
        assertThat(acquireAll("/10.0.0.3", 0.9)).isEqualTo(288 - 170);
        assertThat(acquireAll("/10.0.0.4", 1)).isEqualTo(32);
        assertThat(budget.getTotal().getUsed()).isEqualTo(320);
    }

    private int acquireAll(String host, double maxUtilization) {
        int count = 0;
        while (budget.tryAcquire(host + ":" + count, maxUtilization)) {
            count++;
        }
        return count;
    }
}

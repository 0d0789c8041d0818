package io.viewstamp.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.ConnectionBudget.Permit;
import io.viewstamp.testsupport.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ConnectionBudgetTest {
    private final ConnectionBudget budget = new ConnectionBudget(new ResourceBudget("connections", "n1", 320));
    private final List<Permit> permits = new ArrayList<>();
    private final List<String> evictedAddresses = new ArrayList<>();

    @Test
    void otherHostsGetAReserveWhileOneHoldsMostConnections() {
        assertThat(acquireAll("/10.0.0.1", 1)).isEqualTo(320);
        assertThat(acquireAll("/10.0.0.2", 0.9)).isEqualTo(10);
        assertThat(acquireAll("/10.0.0.3", 1)).isZero();

        permits.subList(0, 160).forEach(Permit::release);
        assertThat(acquireAll("/10.0.0.3", 0.9)).isEqualTo(288 - 170);
        assertThat(acquireAll("/10.0.0.4", 1)).isEqualTo(32);
        assertThat(budget.getTotal().getUsed()).isEqualTo(320);
    }

    @Test
    void evictionEndsAtEqualShares() {
        acquireAll("/10.0.0.1", 1);

        assertThat(acquireAllByEviction("/10.0.0.1")).isZero();
        assertThat(acquireAllByEviction("/10.0.0.2")).isEqualTo(160);
        assertThat(acquireAllByEviction("/10.0.0.1")).isZero();
        assertThat(evictedAddresses).hasSize(160).startsWith("/10.0.0.1:319").endsWith("/10.0.0.1:160");

        permits.subList(160, 320).forEach(Permit::release);
        assertThat(budget.getTotal().getUsed()).isEqualTo(320);
    }

    @Test
    void evictionLeavesAQuarterOfTheLimit() {
        acquireAll("/10.0.0.1", 1);
        for (int index = 0; index < 320; index++) {
            budget.tryAcquireByEviction("/10.1.0." + index + ":1", () -> {});
        }
        assertThat(evictedAddresses).hasSize(240);
    }

    @Test
    void pinnedConnectionIsNotEvicted() {
        acquireAll("/10.0.0.1", 1);
        permits.subList(2, 320).forEach(Permit::pin);

        assertThat(acquireAllByEviction("/10.0.0.2")).isEqualTo(2);
        assertThat(evictedAddresses).containsExactly("/10.0.0.1:1", "/10.0.0.1:0");
    }

    @Test
    @ExpectedFailure("no connection with a session is evicted, so the other hosts have only the reserve")
    void otherHostsGetAShareBesideAHostThatLeaksSessions() {
        acquireAll("/10.0.0.1", 1);
        permits.forEach(Permit::pin);

        assertThat(acquireAll("/10.0.0.2", 1) + acquireAllByEviction("/10.0.0.2"))
                .isGreaterThanOrEqualTo(80);
    }

    private int acquireAll(String host, double maxUtilization) {
        return acquireUntilRefused(
                host, (address, closeAction) -> budget.tryAcquire(address, maxUtilization, closeAction));
    }

    private int acquireAllByEviction(String host) {
        return acquireUntilRefused(host, budget::tryAcquireByEviction);
    }

    private int acquireUntilRefused(String host, BiFunction<String, Runnable, @Nullable Permit> tryAcquire) {
        for (int port = 0; ; port++) {
            String address = host + ":" + port;
            Permit permit = tryAcquire.apply(address, () -> evictedAddresses.add(address));
            if (permit == null) {
                return port;
            }
            permits.add(permit);
        }
    }
}

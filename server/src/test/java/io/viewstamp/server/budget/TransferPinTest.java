package io.viewstamp.server.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TransferPinTest {
    private static final long MEBIBYTE = 1 << 20;

    @Test
    void logOfATransferIsReleasedWhileWritesAreOnlyDelayed() {
        MemoryLedger ledger = new MemoryLedger(
                "n1", new NodeBudget("n1", ResourceLimits.deriveLimits(512 * MEBIBYTE, 512 * MEBIBYTE, 10_000)));
        long logBytes = 0;
        do {
            logBytes += MEBIBYTE;
            ledger.openAccount(1).update(new ReplicaUsage(200 * MEBIBYTE, 0, logBytes, 0), "n1", 0);
            ledger.update(0);
            assertThat(ledger.getLogLimits().retainedBytes()).isPositive();
        } while (ledger.getReport().getWindowBytes() > 0);

        ledger.update(TimeUnit.SECONDS.toNanos(2));

        assertThat(ledger.getLogLimits().retainedBytes()).isZero();
        assertThat(ledger.getReport().getUsedBytes())
                .isLessThan(ledger.getReport().getLimitBytes());
    }
}

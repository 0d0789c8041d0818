package io.viewstamp.cli.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import org.junit.jupiter.api.Test;

class WatchdogTest {
    /** The time between the watchdog's deadline and the end of a TTL of 3 s. */
    private static final long MAX_LATENCY_NANOS = MILLISECONDS.toNanos(450);

    /** A delay in the script is in every sample, and a stall of the machine is not. */
    @Test
    void scriptAddsNoDelayToTheDeadline() throws IOException, InterruptedException {
        long endNanos = System.nanoTime() + SECONDS.toNanos(60);
        long latencyNanos = measureLatencyNanos();
        while (latencyNanos >= MAX_LATENCY_NANOS && System.nanoTime() - endNanos < 0) {
            latencyNanos = measureLatencyNanos();
        }
        assertThat(latencyNanos).isLessThan(MAX_LATENCY_NANOS);
    }

    /** Returns the time from a deadline until the command's parent has seen its end. */
    private static long measureLatencyNanos() throws IOException, InterruptedException {
        Process parent = new ProcessBuilder("sh", "-c", "setsid sh -c 'echo $$; exec sleep 60'; true").start();
        long sessionId =
                Long.parseLong(parent.inputReader(StandardCharsets.UTF_8).readLine());
        long unusedMarker = new SecureRandom().nextLong(1L << 61, 1L << 62);
        Watchdog watchdog = new Watchdog(sessionId, unusedMarker, parent.pid());
        try {
            long deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(300);
            watchdog.setDeadline(deadlineNanos);

            assertThat(parent.waitFor(30, SECONDS)).as("the command was killed").isTrue();
            return System.nanoTime() - deadlineNanos;
        } finally {
            watchdog.stop();
        }
    }
}

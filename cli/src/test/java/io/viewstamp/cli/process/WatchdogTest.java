package io.viewstamp.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class WatchdogTest {
    /** The time from the kill deadline to the expiry of a session with a TTL of 3 s. */
    private static final Duration MAX_KILL_LATENCY = Duration.ofMillis(450);

    private static final Duration DEADLINE_DELAY = Duration.ofMillis(300);

    /** A longer interval between two polls is a stall of the machine, and its excess is no latency of the watchdog. */
    private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(15);

    private static final int SAMPLE_COUNT = 30;

    /** A stall of only the watchdog's CPU is invisible to the polls. Samples are sequential, so it delays one of them. */
    private static final int MAX_LATE_SAMPLE_COUNT = 3;

    /** The tree of ElectTest. $0 is the marker. */
    private static final String PROCESS_TREE = """
            ulimit -S -x "$0"
            trap '' TERM
            orphan=$(bash -c 'ulimit -S -x hard; set -m; sleep 600 >/dev/null & echo $!')
            daemon=$(setsid env -i sh -c 'sleep 600 >/dev/null & echo $!')
            sleep 600 & child=$!
            setsid sleep 600 & echo $$ $child $! $orphan $daemon
            wait
            """;

    @Test
    void treeEndsWithinTheMarginOfAShortTtl() throws Exception {
        List<Duration> latencies = new ArrayList<>();
        for (int index = 0; index < SAMPLE_COUNT; index++) {
            latencies.add(measureKillLatency());
        }

        assertThat(latencies)
                .filteredOn(latency -> latency.compareTo(MAX_KILL_LATENCY) >= 0)
                .as("late samples of latencies=%s", latencies)
                .hasSizeLessThanOrEqualTo(MAX_LATE_SAMPLE_COUNT);
    }

    private static Duration measureKillLatency() throws IOException, InterruptedException {
        long marker = ThreadLocalRandom.current().nextLong(1L << 61, 1L << 62);
        Process leader = new ProcessBuilder("setsid", "bash", "-c", PROCESS_TREE, Long.toString(marker)).start();
        List<ProcessHandle> tree = Stream.of(leader.inputReader().readLine().split(" ", -1))
                .map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow())
                .toList();
        Watchdog watchdog = new Watchdog(leader.pid(), marker, leader.pid());
        try {
            long deadlineNanos = System.nanoTime() + DEADLINE_DELAY.toNanos();
            watchdog.setDeadline(deadlineNanos);
            Thread.sleep(Duration.ofNanos(deadlineNanos - System.nanoTime()));
            return measureTimeUntilExit(tree, deadlineNanos);
        } finally {
            tree.forEach(ProcessHandle::destroyForcibly);
            watchdog.stop();
        }
    }

    private static Duration measureTimeUntilExit(List<ProcessHandle> tree, long startNanos)
            throws IOException, InterruptedException {
        long elapsedNanos = 0;
        long lastPollNanos = startNanos;
        while (tree.stream().anyMatch(WatchdogTest::isRunning)) {
            // Unlike a sleeping thread, a new process waits for a busy CPU as the watchdog's subprocesses do.
            new ProcessBuilder("sleep", "0.01").start().waitFor();
            long nowNanos = System.nanoTime();
            elapsedNanos += Math.min(nowNanos - lastPollNanos, MAX_POLL_INTERVAL.toNanos());
            lastPollNanos = nowNanos;
        }
        return Duration.ofNanos(elapsedNanos);
    }

    /** Unlike ProcessHandle.isAlive(), counts a zombie as ended. */
    private static boolean isRunning(ProcessHandle process) {
        try {
            return !Files.readString(Path.of("/proc/" + process.pid() + "/status"))
                    .contains("State:\tZ");
        } catch (IOException e) {
            return false;
        }
    }
}

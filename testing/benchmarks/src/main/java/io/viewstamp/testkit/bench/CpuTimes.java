package io.viewstamp.testkit.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Cumulative CPU times at one moment.
 *
 * @param steal how long this machine's cores have waited for those of its host
 */
record CpuTimes(long timeNanos, Duration servers, Duration generators, Duration steal) {
    private static final int STEAL_COLUMN = 8;
    private static final Duration CLOCK_TICK = Duration.ofMillis(10);

    /** Mean numbers of cores. */
    record Usage(double serverCores, double generatorCores, double stealCores) {
        void addTo(Report report) {
            report.addDecimal("server_cpu_cores", serverCores)
                    .addDecimal("generator_cpu_cores", generatorCores)
                    .addDecimal("steal_cores", stealCores);
        }
    }

    /** {@code servers} is zero if they run elsewhere. */
    static CpuTimes read(Duration servers, Duration generators) {
        try {
            String[] totals =
                    Files.readAllLines(Path.of("/proc/stat")).getFirst().split(" +", -1);
            return new CpuTimes(
                    System.nanoTime(),
                    servers,
                    generators,
                    CLOCK_TICK.multipliedBy(Long.parseLong(totals[STEAL_COLUMN])));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The servers' figure is too low if one has restarted, and NaN if they run elsewhere or it would be negative. */
    Usage getUsageSince(CpuTimes start) {
        double elapsedNanos = (double) (timeNanos - start.timeNanos);
        return new Usage(
                servers.compareTo(start.servers) <= 0
                        ? Double.NaN
                        : servers.minus(start.servers).toNanos() / elapsedNanos,
                generators.minus(start.generators).toNanos() / elapsedNanos,
                steal.minus(start.steal).toNanos() / elapsedNanos);
    }
}

package io.viewstamp.testkit.bench;

import io.viewstamp.testkit.load.LatencyTimeline;
import io.viewstamp.testkit.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bench} that apply only to a fixed rate. */
final class RateOptions {
    @Option(
            names = "--start-at",
            paramLabel = "TIME",
            description = "When the measured time begins, such as 2030-01-01T12:00:00Z. The warm-up ends then.")
    @Nullable
    Instant startTime;

    @Option(
            names = "--rate-factors",
            paramLabel = "LIST",
            split = ",",
            description = "Divides the measured time into equal steps at these multiples of the rate. Default: 1.")
    List<Double> rateFactors = List.of(1.0);

    @Option(
            names = "--deploy-at-step",
            paramLabel = "N",
            description = "Starts a deploy of all workers with step N of --rate-factors, from 1.")
    @Nullable
    Integer deployStep;

    @Option(
            names = "--latency-log",
            paramLabel = "FILE",
            description =
                    "Writes an HdrHistogram log of the measured time, by namespace and interval; compressed if FILE ends with .gz.")
    @Nullable
    Path latencyLog;

    @Option(names = "--latency-interval", paramLabel = "D", description = "The log's interval. Default: 500ms.")
    Duration latencyInterval = LatencyTimeline.STEP;

    /** Throws {@link IllegalArgumentException} for invalid options. */
    void checkOptions(Workload workload) {
        if (!rateFactors.stream().allMatch(factor -> factor > 0 && Double.isFinite(factor))) {
            throw new IllegalArgumentException("--rate-factors=" + rateFactors + " must all be positive");
        }
        if (workload.capacitySearch()
                && (startTime != null || latencyLog != null || !rateFactors.equals(List.of(1.0)))) {
            throw new IllegalArgumentException(
                    "--start-at, --rate-factors and --latency-log need --rate with workload=" + workload.name());
        }
        if (deployStep != null && (deployStep < 1 || deployStep > rateFactors.size() || workload.capacitySearch())) {
            throw new IllegalArgumentException("--deploy-at-step=" + deployStep + " must be a step of --rate-factors="
                    + rateFactors + " at a fixed rate");
        }
        if (latencyInterval.toMillis() < 50) {
            throw new IllegalArgumentException(
                    "--latency-interval=" + latencyInterval.toMillis() + "ms must be at least 50ms");
        }
    }
}

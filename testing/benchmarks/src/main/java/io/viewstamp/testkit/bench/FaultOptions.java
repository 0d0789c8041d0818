package io.viewstamp.testkit.bench;

import io.viewstamp.testkit.load.LatencyTimeline;
import io.viewstamp.testkit.workload.Workload;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;

/** The options of {@code bench} that concern faults. */
final class FaultOptions {
    @Option(
            names = "--faults",
            paramLabel = "LIST",
            split = ",",
            description =
                    "Follows the measured time with these, in order: kill, pause, partition, rolling-restart, restart-all,"
                            + " deploy, sick-node, overload, lossy-link, one-way-link. 'all' is the first five.")
    private List<String> names = List.of();

    @Option(
            names = "--outage",
            paramLabel = "D",
            description = "How long a node's fault or an overload lasts. Default: 12s, which exceeds the TTL.")
    Duration outage = Duration.ofSeconds(12);

    @Option(
            names = "--recovery",
            paramLabel = "D",
            description = "How long to measure once all groups are healthy again. Default: 20s.")
    Duration recovery = Duration.ofSeconds(20);

    @Option(names = "--overload-factor", paramLabel = "F", description = "The multiple of the rate. Default: 3.")
    double overloadFactor = 3;

    @Option(names = "--short-timeouts", description = "Makes ZooKeeper or etcd suspect its leader after 200 ms.")
    boolean shortTimeouts;

    /** Throws {@link IllegalArgumentException} for invalid options. */
    List<Fault> listFaults() {
        if (outage.compareTo(LatencyTimeline.WINDOW) < 0) {
            throw new IllegalArgumentException(
                    "--outage=" + outage.toMillis() + "ms must cover the failover window of 5s");
        }
        Workload.checkRange("--overload-factor", overloadFactor, 1, 1000);
        return Fault.parseNames(names);
    }
}

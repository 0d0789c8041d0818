package io.viewstamp.testkit.bench;

import io.viewstamp.protocol.Limits;
import io.viewstamp.testkit.worker.OwnershipWorkload;
import io.viewstamp.testkit.workload.Workload;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The sizes, times and phases of {@code bench ownership}. */
final class OwnershipOptions {
    @Option(names = "--small", description = "Changes the defaults to those of a quick check of correctness.")
    boolean small;

    @Option(names = "--nodes", paramLabel = "N", description = "Default: 5.")
    private @Nullable Integer nodeCount;

    @Option(names = "--workers", paramLabel = "N", description = "Default: 100.")
    private @Nullable Integer workerCount;

    @Option(names = "--shards", paramLabel = "N", description = "Default: 10000.")
    private @Nullable Integer shardCount;

    @Option(names = "--routers", paramLabel = "N", description = "Default: 100.")
    private @Nullable Integer routerCount;

    @Option(names = "--ttl", paramLabel = "D", description = "The timeout of the workers' sessions. Default: 2s.")
    Duration ttl = Duration.ofSeconds(2);

    @Option(names = "--shard-warm-up", paramLabel = "D", description = "The time to load a shard. Default: 2s.")
    private @Nullable Duration shardWarmUp;

    @Option(names = "--standbys", paramLabel = "N", description = "The standbys of each shard. Default: 1.")
    int standbyCount = 1;

    @Option(
            names = "--checkpoint-interval",
            paramLabel = "D",
            description = "The mean time between the checkpoints of an average shard. Default: 5s.")
    private Duration checkpointInterval = Duration.ofSeconds(5);

    @Option(names = "--zipf", paramLabel = "S", description = "The exponent of the shards' loads. Default: 0.55.")
    private double zipfExponent = 0.55;

    @Option(names = "--no-loads", description = "The workers report no loads. Implied by --release-from.")
    private boolean noLoads;

    @Option(names = "--seed", paramLabel = "S", description = "Decides which shards are busy. Default: 1.")
    private long seed = 1;

    @Option(
            names = "--phases",
            paramLabel = "LIST",
            split = ",",
            description = "deploy, scale-out, kill, kill-all, crash or silent, each optionally followed by +node-kill,"
                    + " +node-pause or +node-partition; or 'all'. Default: ${DEFAULT-VALUE}.")
    private List<String> phaseNames = List.of(
            "deploy",
            "scale-out",
            "kill",
            "silent",
            "deploy+node-kill",
            "scale-out+node-pause",
            "kill+node-kill",
            "silent+node-pause");

    @Option(
            names = "--deploy-percent",
            paramLabel = "P",
            description = "The workers that one step of a deploy replaces, or a scale-out adds. Default: 10.")
    private @Nullable Integer deployPercent;

    @Option(names = "--failure-percent", paramLabel = "P", description = "The workers that fail at once. Default: 5.")
    private int failurePercent = 5;

    @Option(names = "--outage", paramLabel = "D", description = "How long a node's fault lasts. Default: 5s.")
    private @Nullable Duration outage;

    @Option(
            names = "--quiet-time",
            paramLabel = "D",
            description = "A phase ends once all shards are served and none has moved for this long. Default: 25s.")
    private @Nullable Duration quietTime;

    @Option(
            names = "--settle-timeout",
            paramLabel = "D",
            description = "A phase ends anyway if shards move or are unserved for this long. Default: 90s.")
    Duration settleTimeout = Duration.ofSeconds(90);

    /** Throws {@link IllegalArgumentException} for invalid options. */
    void checkOptions() {
        Workload.checkRange("--nodes", getNodeCount(), 3, 100);
        Workload.checkRange("--workers", getWorkerCount(), 2, 10_000);
        Workload.checkRange("--shards", getShardCount(), 1, Limits.MAX_SHARD_COUNT);
        Workload.checkRange("--routers", getRouterCount(), 0, 20_000);
        Workload.checkRange("--ttl in milliseconds", (double) ttl.toMillis(), 500, 60_000);
        Workload.checkRange(
                "--shard-warm-up in milliseconds", (double) getShardWarmUp().toMillis(), 0, 600_000);
        Workload.checkRange("--checkpoint-interval in milliseconds", (double) checkpointInterval.toMillis(), 1, 1e9);
        Workload.checkRange("--standbys", standbyCount, 0, 2);
        Workload.checkRange("--zipf", zipfExponent, 0, 5);
        Workload.checkRange("--deploy-percent", getDeployPercent(), 1, 100);
        Workload.checkRange("--failure-percent", failurePercent, 1, 33);
        Workload.checkRange(
                "--quiet-time in milliseconds", (double) getQuietTime().toMillis(), 500, 1e9);
        listPhases();
    }

    OwnershipWorkload createWorkload(boolean supportsLoads) {
        return new OwnershipWorkload(
                getShardCount(),
                (int) ttl.toMillis(),
                (int) getShardWarmUp().toMillis(),
                (int) checkpointInterval.toMillis(),
                zipfExponent,
                seed,
                supportsLoads && !noLoads);
    }

    List<Phase> listPhases() {
        return Phase.parseNames(phaseNames);
    }

    int getNodeCount() {
        return choose(nodeCount, 5, 3);
    }

    int getWorkerCount() {
        return choose(workerCount, 100, 4);
    }

    int getRouterCount() {
        return choose(routerCount, 100, 3);
    }

    int getDeployBatchSize() {
        return Math.ceilDiv(getWorkerCount() * getDeployPercent(), 100);
    }

    int getFailureCount() {
        return Math.ceilDiv(getWorkerCount() * failurePercent, 100);
    }

    Duration getOutage() {
        return choose(outage, Duration.ofSeconds(5), Duration.ofSeconds(1));
    }

    Duration getQuietTime() {
        return Objects.requireNonNullElseGet(quietTime, this::getDefaultQuietTime);
    }

    /** The start always outlasts the wait of balancing, or its last moves would count for the next phase. */
    Duration getStartQuietTime() {
        return Collections.max(List.of(getQuietTime(), getDefaultQuietTime()));
    }

    private Duration getDefaultQuietTime() {
        return choose(null, Duration.ofSeconds(25), Duration.ofSeconds(1));
    }

    private int getShardCount() {
        return choose(shardCount, 10_000, 100);
    }

    private int getDeployPercent() {
        return choose(deployPercent, 10, 50);
    }

    private Duration getShardWarmUp() {
        return choose(shardWarmUp, Duration.ofSeconds(2), Duration.ofMillis(200));
    }

    private <T> T choose(@Nullable T given, T fullDefault, T smallDefault) {
        return given != null ? given : small ? smallDefault : fullDefault;
    }
}

package io.viewstamp.cli.shards;

import static io.viewstamp.cli.shards.ShardsCommands.checkRange;

import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.Durations;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.protocol.Limits;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The options of "shards join". */
final class JoinOptions {
    /** Keeps the set from reporting a shard as stuck while the COMMAND that did not release it is being killed. */
    private static final Duration KILL_DURATION = Duration.ofSeconds(1);

    /** Unlike the default converter, accepts 0. */
    static final class LeaveTimeoutConverter implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            return Durations.parseInRange(text, Duration.ZERO, Duration.ofMillis(Limits.MAX_SHARD_TIMEOUT_MILLIS));
        }
    }

    @Option(names = "--shards", required = true, paramLabel = "N", description = "The set's shard count.")
    int shardCount;

    @Option(names = "--worker", required = true, paramLabel = "NAME", description = "The name that observers see.")
    String workerName = "";

    @Option(
            names = "--instance-id",
            paramLabel = "ID",
            description = "Stable across restarts. Takes over the shards of the worker that has this id.")
    @Nullable
    String instanceId;

    @Option(
            names = "--rejoin-timeout",
            paramLabel = "DURATION",
            description =
                    "How long the shards stay reserved for --instance-id after it has left. Default: they move at once.")
    Duration rejoinTimeout = Duration.ZERO;

    @Option(names = "--weight", paramLabel = "W", description = "Shards are spread in proportion to it. Default: 1.")
    int weight = 1;

    @Option(names = "--max-shards", paramLabel = "M", description = "The most shards to own. Default: no limit.")
    @Nullable
    Integer maxShards;

    @Option(
            names = "--key-hashing",
            description = "COMMAND maps keys to shards with --shards. The set then refuses any other count.")
    boolean keyHashing;

    @Option(
            names = "--no-key-hashing",
            description = "COMMAND maps no keys to shards with --shards. Only such workers may have different counts.")
    boolean noKeyHashing;

    @Option(
            names = "--ttl",
            paramLabel = "DURATION",
            description = "How long after this process fails its shards move. Default: 10s.")
    Duration ttl = Duration.ofSeconds(10);

    @Option(
            names = "--release-timeout",
            paramLabel = "DURATION",
            description = "How long COMMAND may take to answer a release, and to exit. Default: 30s.")
    Duration releaseTimeout = Duration.ofMillis(Limits.DEFAULT_RELEASE_TIMEOUT_MILLIS);

    @Option(names = "--wait-ready", description = "Start COMMAND first, and join once it prints the event \"ready\".")
    boolean waitReady;

    @Option(
            names = "--heartbeat-timeout",
            paramLabel = "DURATION",
            description = "Send heartbeats, and kill COMMAND if it answers none for this long. Default: no heartbeats.")
    @Nullable
    Duration heartbeatTimeout;

    @Option(names = "--prepare", description = "COMMAND loads a shard before it gets it, and can be a standby.")
    boolean prepare;

    @Option(
            names = "--prepare-timeout",
            paramLabel = "DURATION",
            description = "How long COMMAND may take to complete its next preparation. Default: 60s.")
    @Nullable
    Duration prepareTimeout;

    @Option(
            names = "--leave-timeout",
            converter = LeaveTimeoutConverter.class,
            paramLabel = "DURATION",
            description = "How long COMMAND goes on serving after SIGTERM while successors prepare. Default: 20s with"
                    + " --prepare, and otherwise 0s.")
    @Nullable
    Duration leaveTimeout;

    @Option(names = "--zone", paramLabel = "ZONE", description = "The standbys of its shards are in another zone.")
    @Nullable
    String zone;

    @Option(
            names = "--worker-version",
            paramLabel = "V",
            description = "While versions differ, a new worker waits up to 30s for the shards of one that leaves.")
    @Nullable
    String workerVersion;

    /** Throws a usage error that names the first invalid option. */
    ShardOptions toShardOptions() {
        checkRange("--shards", shardCount, 1, Limits.MAX_SHARD_COUNT);
        Durations.checkRange("--ttl", ttl, Limits.MIN_SESSION_TTL_MILLIS, Limits.MAX_CANDIDATE_TTL_MILLIS);
        Durations.checkRange("--rejoin-timeout", rejoinTimeout, 0, Limits.MAX_SHARD_TIMEOUT_MILLIS);
        Durations.checkRange(
                "--release-timeout", releaseTimeout, 1, Limits.MAX_SHARD_TIMEOUT_MILLIS - KILL_DURATION.toMillis());
        if (heartbeatTimeout != null) {
            Durations.checkRange(
                    "--heartbeat-timeout",
                    heartbeatTimeout,
                    Heartbeats.MIN_TIMEOUT_MILLIS,
                    Limits.MAX_SHARD_TIMEOUT_MILLIS);
        }
        if (workerName.isEmpty()) {
            throw CommandException.ofUsage("--worker is empty");
        }
        if (keyHashing && noKeyHashing) {
            throw CommandException.ofUsage("--key-hashing excludes --no-key-hashing");
        }
        ShardOptions options = createHandoffOptions()
                .withWeight(checkRange("--weight", weight, 1, Limits.MAX_WORKER_WEIGHT))
                .withRejoinTimeout(rejoinTimeout)
                .withKeyHashing(keyHashing)
                .withNoKeyHashing(noKeyHashing)
                // A shard moves only once COMMAND has answered or ended. After a pause, any timer could precede that.
                .withForcedRelease(false)
                .withReleaseTimeout(releaseTimeout.plus(KILL_DURATION));
        if (instanceId != null) {
            checkRange("--instance-id length", instanceId.length(), 1, Limits.MAX_INSTANCE_ID_CHARS);
            options = options.withInstanceId(instanceId);
        } else if (!rejoinTimeout.isZero()) {
            throw CommandException.ofUsage("--rejoin-timeout needs --instance-id");
        }
        return maxShards == null
                ? options
                : options.withMaxShards(checkRange("--max-shards", maxShards, 1, Limits.MAX_SHARD_COUNT));
    }

    private ShardOptions createHandoffOptions() {
        ShardOptions options = ShardOptions.defaults().withPreparation(prepare);
        if (prepareTimeout != null) {
            if (!prepare) {
                throw CommandException.ofUsage("--prepare-timeout needs --prepare");
            }
            Durations.checkRange("--prepare-timeout", prepareTimeout, 1, Limits.MAX_SHARD_TIMEOUT_MILLIS);
            options = options.withPreparationTimeout(prepareTimeout);
        }
        if (leaveTimeout != null) {
            options = options.withLeaveTimeout(leaveTimeout);
        }
        if (zone != null) {
            checkRange("--zone length", zone.length(), 1, Limits.MAX_WORKER_LABEL_CHARS);
            options = options.withZone(zone);
        }
        if (workerVersion != null) {
            checkRange("--worker-version length", workerVersion.length(), 1, Limits.MAX_WORKER_LABEL_CHARS);
            options = options.withVersion(workerVersion);
        }
        return options;
    }
}

package io.viewstamp.client;

import io.viewstamp.protocol.Limits;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;

/**
 * How a worker takes part in a shard set. Immutable: a {@code with} method returns a copy, or throws an {@link
 * IllegalArgumentException} that names the option.
 */
public final class ShardOptions {
    private Optional<String> instanceId = Optional.empty();
    private Duration rejoinTimeout = Duration.ZERO;
    private int weight = 1;
    private OptionalInt maxShards = OptionalInt.empty();
    private Duration releaseTimeout = Duration.ofMillis(Limits.DEFAULT_RELEASE_TIMEOUT_MILLIS);
    private boolean parallelCallbacks = true;
    private boolean resizeAccepted = true;
    private boolean forcedRelease = true;
    private boolean keyHashing;
    private boolean noKeyHashing;
    private Optional<Boolean> preparation = Optional.empty();
    private Duration preparationTimeout = Duration.ofMillis(Limits.DEFAULT_PREPARATION_TIMEOUT_MILLIS);
    private Optional<Duration> leaveTimeout = Optional.empty();
    private Optional<String> zone = Optional.empty();
    private Optional<String> version = Optional.empty();

    private ShardOptions() {}

    public static ShardOptions defaults() {
        return new ShardOptions();
    }

    /**
     * Sets an id that is stable across restarts, such as a StatefulSet's pod name. The first join of a client with this
     * id takes over the shards of the member that holds it, which gets {@link ShardListener#onReplaced}.
     */
    public ShardOptions withInstanceId(String id) {
        checkRange("instanceId.length", id.length(), Limits.MAX_INSTANCE_ID_CHARS);
        return copyWith(copy -> copy.instanceId = Optional.of(id));
    }

    /**
     * Sets how long the shards stay reserved, and unowned, after this worker has left or failed. Needs an instance id.
     * Default: zero, which moves them at once. In both cases they return when the worker does.
     */
    public ShardOptions withRejoinTimeout(Duration timeout) {
        checkTimeout("rejoinTimeout", timeout, Duration.ZERO);
        return copyWith(copy -> copy.rejoinTimeout = timeout);
    }

    /** Shards are spread in proportion to the workers' weights. Default: 1. */
    public ShardOptions withWeight(int newWeight) {
        checkRange("weight", newWeight, Limits.MAX_WORKER_WEIGHT);
        return copyWith(copy -> copy.weight = newWeight);
    }

    /** Limits this worker's shards. Shards for which no worker has capacity stay unowned. Default: no limit. */
    public ShardOptions withMaxShards(int shardCount) {
        checkRange("maxShards", shardCount, Limits.MAX_SHARD_COUNT);
        return copyWith(copy -> copy.maxShards = OptionalInt.of(shardCount));
    }

    /** Sets how long the release of one shard may take, counted from the start of its callback. Default: 30 s. */
    public ShardOptions withReleaseTimeout(Duration timeout) {
        checkTimeout("releaseTimeout", timeout, Duration.ofMillis(1));
        return copyWith(copy -> copy.releaseTimeout = timeout);
    }

    /**
     * Sets whether a shard moves at the release timeout although its own callback still runs. Otherwise it stays, and the
     * set reports it as stuck. A shard whose release has not started always stays. Default: true.
     */
    public ShardOptions withForcedRelease(boolean forced) {
        return copyWith(copy -> copy.forcedRelease = forced);
    }

    /** Sets whether callbacks for different shards may run at the same time. Default: true. */
    public ShardOptions withParallelCallbacks(boolean parallel) {
        return copyWith(copy -> copy.parallelCallbacks = parallel);
    }

    /** Sets whether the listener handles indexes beyond the join's shard count once the set has grown. Default: true. */
    public ShardOptions withResizeAccepted(boolean accepted) {
        return copyWith(copy -> copy.resizeAccepted = accepted);
    }

    /**
     * Declares that the worker maps keys to shards with the join's shard count, as {@link Shards#getShardIndex} does. While
     * the set has workers or grants, it then refuses a resize and any join with another count. Default: false.
     */
    public ShardOptions withKeyHashing(boolean hashing) {
        return copyWith(copy -> copy.keyHashing = hashing);
    }

    public boolean hasKeyHashing() {
        return keyHashing;
    }

    /**
     * Declares that the worker maps no keys to shards with the join's shard count. Workers with different counts can be in
     * a set together only if all declare this. Default: false.
     */
    public ShardOptions withNoKeyHashing(boolean declared) {
        return copyWith(copy -> copy.noKeyHashing = declared);
    }

    public boolean hasNoKeyHashing() {
        return noKeyHashing;
    }

    /**
     * Sets whether this worker prepares shards before it gets them, and can be a standby. Default: true if the listener
     * implements {@link ShardListener#onPrepare} or {@link ShardListener#onPrepareAsync}.
     */
    public ShardOptions withPreparation(boolean prepares) {
        return copyWith(copy -> copy.preparation = Optional.of(prepares));
    }

    /** Sets how long this worker may take to complete its next preparation. Those in progress then fail. Default: 60 s. */
    public ShardOptions withPreparationTimeout(Duration timeout) {
        checkTimeout("preparationTimeout", timeout, Duration.ofMillis(1));
        return copyWith(copy -> copy.preparationTimeout = timeout);
    }

    /**
     * Sets how long a leave or a close goes on serving the shards whose successors are still preparing. Default: 20 s if
     * this worker prepares, and otherwise zero.
     */
    public ShardOptions withLeaveTimeout(Duration timeout) {
        checkTimeout("leaveTimeout", timeout, Duration.ZERO);
        return copyWith(copy -> copy.leaveTimeout = Optional.of(timeout));
    }

    /** Sets the failure domain of this worker. The standbys of its shards are in another one, if there is one. */
    public ShardOptions withZone(String newZone) {
        checkRange("zone.length", newZone.length(), Limits.MAX_WORKER_LABEL_CHARS);
        return copyWith(copy -> copy.zone = Optional.of(newZone));
    }

    /**
     * Sets the application's version. While the versions in a set differ, a new worker waits up to 30 s for the shards of
     * one that leaves before balancing gives it any, so that a deploy moves each shard once. Versions need no order.
     */
    public ShardOptions withVersion(String newVersion) {
        checkRange("version.length", newVersion.length(), Limits.MAX_WORKER_LABEL_CHARS);
        return copyWith(copy -> copy.version = Optional.of(newVersion));
    }

    /** Empty unless {@link #withPreparation} was called. */
    public Optional<Boolean> getPreparation() {
        return preparation;
    }

    public Duration getPreparationTimeout() {
        return preparationTimeout;
    }

    /** Empty unless {@link #withLeaveTimeout} was called. */
    public Optional<Duration> getLeaveTimeout() {
        return leaveTimeout;
    }

    public Optional<String> getZone() {
        return zone;
    }

    public Optional<String> getVersion() {
        return version;
    }

    public Optional<String> getInstanceId() {
        return instanceId;
    }

    public Duration getRejoinTimeout() {
        return rejoinTimeout;
    }

    public int getWeight() {
        return weight;
    }

    public OptionalInt getMaxShards() {
        return maxShards;
    }

    public Duration getReleaseTimeout() {
        return releaseTimeout;
    }

    public boolean hasForcedRelease() {
        return forcedRelease;
    }

    public boolean hasParallelCallbacks() {
        return parallelCallbacks;
    }

    public boolean isResizeAccepted() {
        return resizeAccepted;
    }

    private ShardOptions copyWith(Consumer<ShardOptions> change) {
        ShardOptions copy = new ShardOptions();
        copy.instanceId = instanceId;
        copy.rejoinTimeout = rejoinTimeout;
        copy.weight = weight;
        copy.maxShards = maxShards;
        copy.releaseTimeout = releaseTimeout;
        copy.parallelCallbacks = parallelCallbacks;
        copy.resizeAccepted = resizeAccepted;
        copy.forcedRelease = forcedRelease;
        copy.keyHashing = keyHashing;
        copy.noKeyHashing = noKeyHashing;
        copy.preparation = preparation;
        copy.preparationTimeout = preparationTimeout;
        copy.leaveTimeout = leaveTimeout;
        copy.zone = zone;
        copy.version = version;
        change.accept(copy);
        return copy;
    }

    private static void checkRange(String name, int value, int maximum) {
        if (value < 1 || value > maximum) {
            throw new IllegalArgumentException(name + "=" + value + " is not between 1 and " + maximum);
        }
    }

    private static void checkTimeout(String name, Duration timeout, Duration minimum) {
        Duration maximum = Duration.ofMillis(Limits.MAX_SHARD_TIMEOUT_MILLIS);
        if (timeout.compareTo(minimum) < 0 || timeout.compareTo(maximum) > 0) {
            throw new IllegalArgumentException(name + "=" + timeout + " is not between " + minimum + " and " + maximum);
        }
    }
}

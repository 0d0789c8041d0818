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

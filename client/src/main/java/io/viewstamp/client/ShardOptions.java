package io.viewstamp.client;

import io.viewstamp.client.core.Durations;
import java.time.Duration;

/** How a worker takes part in a shard set. Immutable; a {@code with} method returns a copy. */
public final class ShardOptions {
    private Duration releaseTimeout = Duration.ofSeconds(30);
    private boolean parallelCallbacks = true;

    private ShardOptions() {}

    public static ShardOptions defaults() {
        return new ShardOptions();
    }

    /** Sets how long a callback may delay the release of its shard before the shard moves anyway. Default: 30 s. */
    public ShardOptions withReleaseTimeout(Duration timeout) {
        ShardOptions copy = copyOptions();
        copy.releaseTimeout = Duration.ofNanos(Durations.toPositiveNanos("releaseTimeout", timeout));
        return copy;
    }

    /** Sets whether callbacks for different shards may run at the same time. Default: true. */
    public ShardOptions withParallelCallbacks(boolean parallel) {
        ShardOptions copy = copyOptions();
        copy.parallelCallbacks = parallel;
        return copy;
    }

    public Duration getReleaseTimeout() {
        return releaseTimeout;
    }

    public boolean hasParallelCallbacks() {
        return parallelCallbacks;
    }

    private ShardOptions copyOptions() {
        ShardOptions copy = new ShardOptions();
        copy.releaseTimeout = releaseTimeout;
        copy.parallelCallbacks = parallelCallbacks;
        return copy;
    }
}

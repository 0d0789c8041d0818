package io.viewstamp.client.core.connection;

import static io.viewstamp.client.core.runtime.Durations.MILLISECOND_NANOS;
import static io.viewstamp.client.core.runtime.Durations.SECOND_NANOS;

import io.viewstamp.client.core.runtime.ClientRuntime;
import io.viewstamp.timing.ExponentialBackoff;
import java.util.HashSet;
import java.util.Set;

/**
 * Spaces all connection attempts of a client while several nodes accept its connections and complete no handshake. Those nodes
 * are overloaded, usually by the handshakes of all other clients. The interval doubles with each such node, so one paused node
 * delays nothing. See journal/experiments/where-the-time-goes.md.
 */
final class HandshakeBackoff {
    private static final int MIN_SLOW_NODE_COUNT = 2;
    private static final ExponentialBackoff INTERVAL_NANOS =
            new ExponentialBackoff(500 * MILLISECOND_NANOS, 8 * SECOND_NANOS);

    private final ClientRuntime runtime;

    /** Since the last completed handshake. */
    private final Set<String> slowAddresses = new HashSet<>(0);

    private long nextAttemptNanos = Long.MIN_VALUE;

    HandshakeBackoff(ClientRuntime runtime) {
        this.runtime = runtime;
    }

    boolean isActive() {
        return slowAddresses.size() >= MIN_SLOW_NODE_COUNT;
    }

    void recordSlowHandshake(String address) {
        slowAddresses.add(address);
    }

    void recordCompletedHandshake() {
        if (isActive()) {
            runtime.wakeAt(0);
        }
        slowAddresses.clear();
        nextAttemptNanos = Long.MIN_VALUE;
    }

    /** Returns the time of an attempt, which applies while {@link #isActive}. No attempt waits for more than one interval. */
    long reserveAttempt(long nowNanos) {
        if (!isActive()) {
            return nowNanos;
        }
        long intervalNanos =
                INTERVAL_NANOS.getJitteredDelay(slowAddresses.size() - MIN_SLOW_NODE_COUNT, runtime.getRandom());
        long attemptNanos = Math.min(Math.max(nowNanos, nextAttemptNanos), nowNanos + intervalNanos);
        nextAttemptNanos = attemptNanos + intervalNanos;
        return attemptNanos;
    }
}

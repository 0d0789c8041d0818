package io.viewstamp.client.core.call;

import static io.viewstamp.client.core.runtime.Durations.NEVER;

import io.viewstamp.client.ConnectionState;
import io.viewstamp.client.core.runtime.ClientRuntime;
import io.viewstamp.client.core.runtime.Durations;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Derives the {@link ConnectionState} of one namespace from the time for which its calls go unserved. */
final class OutageDetector {
    private static final long OUTAGE_NANOS = 2 * Durations.SECOND_NANOS;

    private final ClientRuntime runtime;
    private final String namespace;
    private final Supplier<String> errorMessage;
    private @Nullable ConnectionState state;

    /** The first timer since the last served call that found calls waiting. */
    private long waitingSinceNanos = NEVER;

    private long lastTimerNanos;

    OutageDetector(ClientRuntime runtime, String namespace, Supplier<String> errorMessage) {
        this.runtime = runtime;
        this.namespace = namespace;
        this.errorMessage = errorMessage;
    }

    /** Called on each timer while calls wait. Calls with short timeouts add up, unless they are far apart. */
    void onTimer(long nowNanos) {
        waitingSinceNanos =
                nowNanos - lastTimerNanos > 2 * OUTAGE_NANOS ? nowNanos : Math.min(waitingSinceNanos, nowNanos);
        lastTimerNanos = nowNanos;
        if (nowNanos < waitingSinceNanos + OUTAGE_NANOS) {
            runtime.wakeAt(waitingSinceNanos + OUTAGE_NANOS);
        } else if (state != ConnectionState.DISCONNECTED) {
            state = ConnectionState.DISCONNECTED;
            runtime.getMonitor().onDisconnected(namespace, errorMessage.get());
        }
    }

    void onServed() {
        waitingSinceNanos = NEVER;
        if (state != ConnectionState.CONNECTED) {
            state = ConnectionState.CONNECTED;
            runtime.getMonitor().onConnected(namespace);
        }
    }
}

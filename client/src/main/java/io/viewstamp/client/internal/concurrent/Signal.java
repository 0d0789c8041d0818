package io.viewstamp.client.internal.concurrent;

import io.viewstamp.protocol.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A one-time event on the client loop, with a failure if it ended badly. */
public final class Signal {
    private final List<Consumer<@Nullable Failure>> listeners = new ArrayList<>(0);
    private boolean fired;
    private @Nullable Failure failure;

    /** Returns a signal that fires, without a failure, once all of {@code signals} have fired. */
    public static Signal allOf(List<Signal> signals) {
        Signal all = new Signal();
        AtomicInteger remainingCount = new AtomicInteger(signals.size() + 1);
        Consumer<@Nullable Failure> countDown = failure -> {
            if (remainingCount.decrementAndGet() == 0) {
                all.fire(null);
            }
        };
        signals.forEach(signal -> signal.addListener(countDown));
        countDown.accept(null);
        return all;
    }

    /** Runs {@code listener} when the signal fires, or now if it has. Listeners run in the order of addition. */
    public void addListener(Consumer<@Nullable Failure> listener) {
        if (fired) {
            listener.accept(failure);
        } else {
            listeners.add(listener);
        }
    }

    public boolean hasFired() {
        return fired;
    }

    /** Only the first call has an effect. */
    public void fire(@Nullable Failure cause) {
        if (!fired) {
            fired = true;
            failure = cause;
            listeners.forEach(listener -> listener.accept(cause));
            listeners.clear();
        }
    }
}

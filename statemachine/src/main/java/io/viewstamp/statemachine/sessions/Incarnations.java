package io.viewstamp.statemachine.sessions;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.statemachine.FeatureLevelSource;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the sessions and joins of a namespace, which orders the processes that use one instance id. From feature level 3
 * the numbers also grow from one group of the namespace to the next, whose op-numbers start again.
 */
public final class Incarnations {
    private final FeatureLevelSource features;

    /** 0 below feature level 3. */
    public long lastNumber;

    public Incarnations(FeatureLevelSource features) {
        this.features = features;
    }

    /** Passes the number of the entry at {@code opNumber} to {@code command}. A command that throws uses up no number. */
    public <T extends @Nullable Object> T executeWithNextNumber(long opNumber, long revision, LongFunction<T> command) {
        if (!features.hasFeatureLevel(FeatureLevel.MONOTONIC_INCARNATIONS)) {
            return command.apply(opNumber);
        }
        long number = Math.max(lastNumber + 1, Math.max(opNumber, revision));
        T result = command.apply(number);
        lastNumber = number;
        return result;
    }
}

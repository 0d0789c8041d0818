package io.viewstamp.statemachine.work;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Work that grows with the state, and therefore runs in bounded steps. See journal/experiments/loop-stalls.md. */
@FunctionalInterface
public interface ResumableTask<T> {
    /** Returns the result, or null if {@code budget} was exhausted first. Not called again after a result. */
    @Nullable
    T advance(WorkBudget budget);

    default <R> ResumableTask<R> mapResult(Function<T, R> mapper) {
        return budget -> {
            T result = advance(budget);
            return result == null ? null : mapper.apply(result);
        };
    }
}

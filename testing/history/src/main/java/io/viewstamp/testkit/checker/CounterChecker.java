package io.viewstamp.testkit.checker;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** Checks the results of concurrent increments by 1 of a key that starts absent and has no other writer. Thread-safe. */
public final class CounterChecker {
    private final Set<Long> acknowledgedValues = new HashSet<>();
    private long maxAcknowledgedValue;

    /** The increments that have started and are not known to have failed. */
    private long possibleCount;

    /** Records an increment before it is sent, and returns the value that its result must exceed. */
    public synchronized long recordStart() {
        possibleCount++;
        return maxAcknowledgedValue;
    }

    /** Records that an increment was reported as not applied. */
    public synchronized void recordRefusal() {
        possibleCount--;
    }

    /** Records the result of the increment for which {@link #recordStart} returned {@code lowerBound}. */
    public synchronized Optional<String> checkResult(long lowerBound, long value) {
        maxAcknowledgedValue = Math.max(maxAcknowledgedValue, value);
        if (!acknowledgedValues.add(value)) {
            return Optional.of("two increments returned value=" + value);
        }
        if (value <= lowerBound) {
            return Optional.of("an increment returned value=" + value + " after one had returned " + lowerBound);
        }
        return value > possibleCount
                ? Optional.of(
                        "an increment returned value=" + value + " after at most " + possibleCount + " increments")
                : Optional.empty();
    }
}

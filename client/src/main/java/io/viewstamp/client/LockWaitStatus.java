package io.viewstamp.client;

import io.viewstamp.protocol.LockWaitInfo;
import io.viewstamp.protocol.LockWaits;
import java.time.Duration;
import java.util.Optional;

/**
 * A namespace's unfinished wait for the locks from before its replacement.
 *
 * @param duration the whole wait; empty until an operator states a {@link LockWait}
 * @param knownTtl the longest TTL that the backup, the survivor or the deleted namespace knew
 * @param description continues a sentence after the namespace's name, and includes the remedy
 */
public record LockWaitStatus(Optional<Duration> duration, Duration knownTtl, String description) {
    /** Returns empty unless {@code wait} is unstated or running. */
    public static Optional<LockWaitStatus> from(LockWaitInfo wait) {
        if (wait.getState() == LockWaitInfo.State.NONE) {
            return Optional.empty();
        }
        return Optional.of(new LockWaitStatus(
                wait.getState() == LockWaitInfo.State.RUNNING
                        ? Optional.of(Duration.ofMillis(wait.getWaitMillis()))
                        : Optional.empty(),
                Duration.ofMillis(wait.getKnownTtlMillis()),
                LockWaits.describeWait(wait)));
    }
}

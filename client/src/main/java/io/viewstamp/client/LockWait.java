package io.viewstamp.client;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.LockWaitStatement;
import java.time.Duration;

/**
 * An operator's statement that no client acts on a lock from before the replacement of a namespace later than
 * {@code duration} from now. The namespace refuses etcd leases and ephemeral keys until then.
 *
 * @param duration from 0 to 100 years; usually the longest TTL that any client uses for a lock
 * @param overridesKnownTtl otherwise a duration below the longest TTL that the cluster or the backup knows fails with
 *     FAILED_PRECONDITION
 */
public record LockWait(Duration duration, boolean overridesKnownTtl) {
    /** For earlier lock holders that have all stopped, or never existed. */
    public static final LockWait ZERO = new LockWait(Duration.ZERO, true);

    public LockWait {
        if (duration.isNegative() || duration.compareTo(Duration.ofMillis(Limits.MAX_LOCK_WAIT_MILLIS)) > 0) {
            throw ViewstampException.of(
                    FailureCode.INVALID_ARGUMENT, "duration=" + duration + " is not between 0 and 100 years");
        }
    }

    public static LockWait of(Duration duration) {
        return new LockWait(duration, false);
    }

    /** Returns the wire message, whose duration is rounded up to milliseconds. */
    public LockWaitStatement toStatement() {
        return LockWaitStatement.newBuilder()
                .setWaitMillis(duration.plusNanos(999_999).toMillis())
                .setOverridesKnownTtl(overridesKnownTtl)
                .build();
    }
}

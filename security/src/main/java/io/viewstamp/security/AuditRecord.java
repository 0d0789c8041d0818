package io.viewstamp.security;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;

/**
 * A request that has ended, without any value.
 *
 * @param namespace empty for an administrative request, whose details name it
 */
public record AuditRecord(Caller caller, String namespace, Action action, Outcome outcome) {
    /** Who has sent a request; {@code api} is native or etcd. */
    public record Caller(String principal, String address, String api) {}

    /**
     * What a request asks for.
     *
     * @param changes of all branches of a transaction
     */
    public record Action(String operation, String details, List<KeyChange> changes, boolean isAdministrative) {
        /** Returns true if every log records this action. */
        public boolean isSignificant() {
            return isAdministrative
                    || changes.stream().anyMatch(change -> change.rangeEnd().hasRemaining());
        }
    }

    /** A put or a deletion. {@code rangeEnd} is empty for a single key. */
    public record KeyChange(boolean isDeletion, ByteBuffer key, ByteBuffer rangeEnd) {}

    /**
     * How a request has ended.
     *
     * @param result ok, condition_failed, outcome_unknown, or the code of a failure
     * @param revision 0 unless a write has succeeded
     */
    public record Outcome(String result, long revision) {
        public static final Outcome UNKNOWN = new Outcome("outcome_unknown", 0);

        public static Outcome ofResult(boolean isConditionMet, long revision) {
            return new Outcome(isConditionMet ? "ok" : "condition_failed", revision);
        }

        public static Outcome ofFailure(Enum<?> code) {
            return new Outcome(code.name().toLowerCase(Locale.ROOT), 0);
        }
    }
}

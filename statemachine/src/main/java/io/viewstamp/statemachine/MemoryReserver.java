package io.viewstamp.statemachine;

import org.jspecify.annotations.Nullable;

/** Reserves heap for a group's state on its members. Only the primary's decisions may depend on it, never an execution. */
public interface MemoryReserver {
    /** For a context without limits. */
    MemoryReserver UNLIMITED = new MemoryReserver() {
        @Override
        public void requestReservation(Demand demand) {}

        @Override
        public Reservation pollReservation() {
            return new Reservation(Long.MAX_VALUE, "");
        }

        @Override
        public boolean isMemoryShort(long addedBytes) {
            return false;
        }
    };

    /**
     * Sizes of the whole state.
     *
     * @param currentBytes what the members hold already
     * @param minBytes a member refuses unless it has room for this
     * @param mayUseReserve true for sessions, elections and locks
     */
    record Demand(long currentBytes, long minBytes, long preferredBytes, boolean mayUseReserve) {}

    /**
     * The answer of the members.
     *
     * @param bytes 0 for a refusal
     * @param shortage names a member that has refused, or has used its reserve; otherwise empty
     */
    record Reservation(long bytes, String shortage) {
        public Reservation combineWith(Reservation other) {
            boolean usesOtherShortage = shortage.isEmpty() || (other.bytes == 0 && bytes != 0);
            return new Reservation(Math.min(bytes, other.bytes), usesOtherShortage ? other.shortage : shortage);
        }
    }

    /** Returns the size of the unapplied writes that the members have room for. */
    default long getMaxBacklogBytes() {
        return Long.MAX_VALUE;
    }

    /** Replaces any earlier request. */
    void requestReservation(Demand demand);

    /** Returns the answer to the last request, or null until the members have answered. */
    @Nullable
    Reservation pollReservation();

    /** Returns true if a member would exceed its limit with {@code addedBytes} more. */
    boolean isMemoryShort(long addedBytes);
}

package io.viewstamp.statemachine;

/**
 * Whether the members of a group have the memory and disk space for a write.
 *
 * @param shortage names a member that lacks them, with its use and its limit; empty if {@code hasCapacity}
 */
public record CapacityResult(boolean hasCapacity, String shortage) {
    public static final CapacityResult AVAILABLE = new CapacityResult(true, "");

    public static CapacityResult fromShortage(String shortage) {
        return new CapacityResult(false, shortage);
    }
}

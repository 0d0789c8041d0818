package io.viewstamp.replication;

/**
 * Which entries a member has memory and disk space for, from the widest window to the narrowest. The host defines the
 * classes of commands. See journal/decisions/memory-allocations.md.
 */
public enum ReceiveWindow {
    OPEN,
    /** Bulk writes must wait. */
    RESTRICTED,
    /** Only commands that free resources may be submitted. */
    CRITICAL,
    /** A backup accepts no entry. */
    CLOSED;

    public boolean isNarrowerThan(ReceiveWindow other) {
        return compareTo(other) > 0;
    }

    /** Returns the narrower of this window and {@code other}. */
    public ReceiveWindow narrowTo(ReceiveWindow other) {
        return other.isNarrowerThan(this) ? other : this;
    }
}

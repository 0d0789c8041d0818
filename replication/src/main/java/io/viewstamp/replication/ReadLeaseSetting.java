package io.viewstamp.replication;

/** The duration of a group's read lease, which commands of its log set. 0 turns the lease off. See {@link ReadLease}. */
public interface ReadLeaseSetting {
    /** Returns the duration at the commit number, or 0 while the host has not executed the log up to there. */
    long getMinMillis();

    /** Returns the duration at the commit number, or the highest valid one while the host has not executed the log up to there. */
    long getMaxMillis();

    /** Returns the duration that {@code command} may set, or 0. */
    long findMillis(byte[] command);
}

package io.viewstamp.statemachine;

/** Which writes proceed while the members are short of memory or disk space for their logs, from the lowest priority. */
public enum WritePriority {
    BULK,
    /** Sessions, elections, locks and deletions. */
    COORDINATION,
    /** Ends a grant or a session, frees more than it logs, or is a precondition for that. */
    RELEASE
}

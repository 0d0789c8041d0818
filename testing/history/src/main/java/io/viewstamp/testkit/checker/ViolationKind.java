package io.viewstamp.testkit.checker;

/** The guarantee that a violation breaks. */
public enum ViolationKind {
    /** An operation is ordered before one that completed before it was invoked. */
    REAL_TIME_ORDER,
    /** A read did not return the latest write at its revision: the read is stale or the write is lost. */
    WRONG_READ,
    /** Two different writes have one revision. */
    DUPLICATE_REVISION,
    /** One write took effect at two revisions. */
    DUPLICATED_WRITE,
    /** A write that was reported as not applied took effect. */
    REJECTED_WRITE_APPLIED,
    /** A value or deletion was observed that no client wrote. */
    UNKNOWN_VALUE,
    /** The result of a compare-and-set or delete contradicts the key's state. */
    WRONG_WRITE_RESULT,
    /** The writes of one client took effect out of submission order. */
    CLIENT_ORDER,
    /** A fenced write succeeded, or a leader query answered, with a token that was not current. */
    STALE_TOKEN,
    /** A fenced write was rejected although its token was current. */
    CURRENT_TOKEN_REJECTED,
    /** A later grant has a token that is not greater than an earlier one. */
    TOKEN_ORDER,
    /** Two clients considered themselves the leader of one election at the same time. */
    LEADERSHIP_OVERLAP,
    /** A watch skipped a change. */
    WATCH_GAP,
    /** A watch delivered an event twice or out of order. */
    WATCH_ORDER,
    /** A watch delivered an event outside its prefix, or was never started. */
    WATCH_UNEXPECTED_EVENT
}

package io.viewstamp.testkit.history;

/** What the client learned about an operation. */
public enum Outcome {
    /** Acknowledged. Includes a compare-and-set whose comparison was false. */
    OK,
    /** Reported as not applied. */
    FAIL,
    /** May take effect once, at any time after its invocation. */
    UNKNOWN
}

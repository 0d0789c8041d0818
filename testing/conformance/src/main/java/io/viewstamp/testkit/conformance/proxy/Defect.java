package io.viewstamp.testkit.conformance.proxy;

/** A planted defect. The suite emulates it outside the client, in {@link DefectEmulator}, to show that a case detects it. */
public enum Defect {
    NONE,
    /** Each attempt of a write has a new request number. */
    RETRY_WITH_NEW_NUMBER,
    /** The leadership deadline counts from the arrival of a renewal's response. */
    DEADLINE_FROM_RESPONSE,
    /** A watch resumes one revision late. */
    LATE_WATCH_RESUMPTION
}

package io.viewstamp.client;

/** The events that a client counts from its creation, for a metrics library. See {@link ViewstampClient#getCount}. */
public enum ClientCounter {
    /** Reads, writes, renewals and streams that were started. */
    CALLS,
    /** Calls that ended with an error. */
    FAILED_CALLS,
    /** Requests that were sent for calls. The excess over {@link #CALLS} is retries and reopened streams. */
    ATTEMPTS,
    /** Completed handshakes. */
    CONNECTIONS,
    /** Connections that were refused, lost or timed out. */
    CONNECTION_FAILURES,
    /** Changes of a namespace to {@link ConnectionState#DISCONNECTED}. */
    OUTAGES
}

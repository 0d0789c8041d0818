package io.viewstamp.server.api;

/** The classes of requests whose latency and errors are measured. */
public enum RequestOperation {
    GET,
    RANGE,
    /** Includes compare-and-sets and fenced puts. */
    PUT,
    DELETE,
    TXN,
    RENEW,
    SESSION,
    ELECTION,
    SHARDS,
    /** The opening of any stream, until its first response. */
    WATCH,
    ADMIN,
    OTHER
}

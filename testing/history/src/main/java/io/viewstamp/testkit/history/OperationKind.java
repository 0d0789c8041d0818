package io.viewstamp.testkit.history;

/** The compact format stores ordinals, so new constants go last. */
public enum OperationKind {
    GET,
    PUT,
    CAS,
    DELETE,
    GET_LEADER,
    LEAD,
    RESIGN,
    WATCH,
    WATCH_EVENT,
    WATCH_PROGRESS,
    RECREATE_NAMESPACE;

    public boolean isKeyAccess() {
        return this == GET || isWrite();
    }

    public boolean isWrite() {
        return this == PUT || this == CAS || this == DELETE;
    }
}

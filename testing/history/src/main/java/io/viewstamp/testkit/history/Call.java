package io.viewstamp.testkit.history;

/**
 * The arguments of an operation. Unused strings are empty and unused numbers are 0. The checker is most precise when
 * no value is written twice to one key.
 *
 * @param key the key, or the prefix of a watch
 * @param election the election addressed, or the one that fences a write
 * @param watchId distinguishes the watches of one client in one namespace
 */
public record Call(
        OperationKind kind,
        String key,
        String value,
        long expectedRevision,
        String election,
        long token,
        long watchId) {

    public static Call get(String key) {
        return new Call(OperationKind.GET, key, "", 0, "", 0, 0);
    }

    public static Call put(String key, String value) {
        return new Call(OperationKind.PUT, key, value, 0, "", 0, 0);
    }

    /** Writes if the key's modification revision is {@code expectedRevision}, which is 0 for an absent key. */
    public static Call compareAndSet(String key, String value, long expectedRevision) {
        return new Call(OperationKind.CAS, key, value, expectedRevision, "", 0, 0);
    }

    public static Call delete(String key) {
        return new Call(OperationKind.DELETE, key, "", 0, "", 0, 0);
    }

    public static Call getLeader(String election) {
        return new Call(OperationKind.GET_LEADER, "", "", 0, election, 0, 0);
    }

    /** An interval, from invocation to completion, in which the client considered itself the leader. */
    public static Call lead(String election, long token) {
        return new Call(OperationKind.LEAD, "", "", 0, election, token, 0);
    }

    public static Call resign(String election, long token) {
        return new Call(OperationKind.RESIGN, "", "", 0, election, token, 0);
    }

    /** Starts a watch, which must deliver every change after the result's revision. */
    public static Call watch(long watchId, String prefix) {
        return new Call(OperationKind.WATCH, prefix, "", 0, "", 0, watchId);
    }

    /** One delivered event; see {@link Result#event}. Events must be recorded in delivery order. */
    public static Call watchEvent(long watchId, String key) {
        return new Call(OperationKind.WATCH_EVENT, key, "", 0, "", 0, watchId);
    }

    /** The watch has reported that it delivered every event up to the result's revision. */
    public static Call watchProgress(long watchId) {
        return new Call(OperationKind.WATCH_PROGRESS, "", "", 0, "", 0, watchId);
    }

    /** The namespace was deleted and created again; it is empty at the result's revision, its first. */
    public static Call recreateNamespace() {
        return new Call(OperationKind.RECREATE_NAMESPACE, "", "", 0, "", 0, 0);
    }

    /** Returns this write, conditional on {@code fenceToken} being the current token of {@code fenceElection}. */
    public Call withFence(String fenceElection, long fenceToken) {
        return new Call(kind, key, value, expectedRevision, fenceElection, fenceToken, watchId);
    }

    public boolean isFencedWrite() {
        return kind.isWrite() && !election.isEmpty();
    }
}

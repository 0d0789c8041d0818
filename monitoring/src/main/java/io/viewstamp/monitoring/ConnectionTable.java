package io.viewstamp.monitoring;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Bounds the connections of one listener. Only its event loop may use it. */
final class ConnectionTable {
    static final int MAX_WAITING_COUNT = 128;
    private static final int MAX_ACTIVE_COUNT = 128;

    /** Connections that have not sent a request, oldest first. */
    private final SequencedSet<HttpConnection> waiting = new LinkedHashSet<>();

    private int activeCount;

    /** At the bound the oldest connection is closed, so that silent ones cannot make a liveness probe fail. */
    void addWaiting(HttpConnection connection) {
        waiting.add(connection);
        if (waiting.size() > MAX_WAITING_COUNT) {
            waiting.removeFirst().abortConnection();
        }
    }

    void removeWaiting(HttpConnection connection) {
        waiting.remove(connection);
    }

    /** Returns false at the bound, where the connection continues to count as waiting. */
    boolean tryActivate(HttpConnection connection) {
        if (activeCount == MAX_ACTIVE_COUNT) {
            return false;
        }
        waiting.remove(connection);
        activeCount++;
        return true;
    }

    void releaseActive() {
        activeCount--;
    }
}

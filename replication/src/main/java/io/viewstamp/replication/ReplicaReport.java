package io.viewstamp.replication;

import java.util.List;

/**
 * An immutable description of a replica, for routing, placement and status.
 *
 * @param primary the primary of {@code view}, whether or not that view has started
 * @param serving true on a primary that has committed an entry of its own view
 * @param stateLost true while recovering from an empty, corrupt or provably old disk
 * @param caughtUpBackups on a primary: the backups that could take over without a long state transfer or execution
 */
public record ReplicaReport(
        Configuration configuration,
        ReplicaStatus status,
        long view,
        long lastNormalView,
        String primary,
        boolean serving,
        long opNumber,
        long commitNumber,
        boolean stateLost,
        List<String> declaredLost,
        List<String> caughtUpBackups) {}

package io.viewstamp.client.core.routing;

import static io.viewstamp.client.core.runtime.Durations.SECOND_NANOS;

import io.viewstamp.client.core.connection.NodeConnection;
import io.viewstamp.client.core.connection.OpenRequest;
import io.viewstamp.client.core.runtime.ClientRuntime;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Request;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a namespace in use connected to a second member, which reports new views and takes the calls of a failed primary.
 * Without it, all clients of that primary would connect during the failover. See journal/experiments/failover.md.
 */
final class StandbyConnection {
    /** Spares short-lived clients the connection, and keeps it out of the failover that has just changed the route. */
    private static final long MIN_DELAY_NANOS = 5 * SECOND_NANOS;

    private static final long MAX_DELAY_NANOS = 20 * SECOND_NANOS;

    /** For a client that waits for grants. It leaves a deposed primary only once another member reports the new view. */
    private static final long MAX_URGENT_DELAY_NANOS = SECOND_NANOS;

    /** After a failed attempt to connect. The next attempt prefers a member that is not suspected. */
    private static final long RETRY_DELAY_NANOS = 3 * SECOND_NANOS;

    /** A firewall may drop an idle connection silently. */
    private static final long CHECK_INTERVAL_NANOS = 45 * SECOND_NANOS;

    private final ClientRuntime runtime;
    private final MemberSelector selector;
    private final OpenRequest.Receiver routeReceiver;
    private @Nullable NodeConnection connection;
    private boolean checkPending;
    private long nextCheckNanos;
    private boolean isUrgent;

    /** The end of the delay that follows the latest change of the primary or loss of a connection. */
    private long failureDelayEndNanos = Long.MIN_VALUE;

    StandbyConnection(ClientRuntime runtime, MemberSelector selector, OpenRequest.Receiver routeReceiver) {
        this.selector = selector;
        this.runtime = runtime;
        this.routeReceiver = routeReceiver;
    }

    void restart(long nowNanos) {
        connection = null;
        nextCheckNanos = isUrgent ? drawUrgentCheckNanos(nowNanos) : drawCheckNanos(nowNanos);
    }

    void restartAfterFailure(long nowNanos) {
        connection = null;
        nextCheckNanos = 0;
        postponeAfterFailure(nowNanos);
    }

    /** All clients of a failed node, or of a group that serves again, call this together, so the delay spreads their handshakes. */
    void postponeAfterFailure(long nowNanos) {
        if (connection == null) {
            failureDelayEndNanos = selector.drawRecoveryEndNanos(nowNanos);
            nextCheckNanos = Math.max(nextCheckNanos, isUrgent ? failureDelayEndNanos : drawCheckNanos(nowNanos));
        }
    }

    /** Shortens each delay. */
    void markUrgent(long nowNanos) {
        if (!isUrgent) {
            isUrgent = true;
            nextCheckNanos = Math.min(nextCheckNanos, drawUrgentCheckNanos(nowNanos));
        }
    }

    private long drawCheckNanos(long nowNanos) {
        return nowNanos + runtime.getRandom().nextLong(MIN_DELAY_NANOS, MAX_DELAY_NANOS);
    }

    private long drawUrgentCheckNanos(long nowNanos) {
        long delayNanos = runtime.getRandom().nextLong(MAX_URGENT_DELAY_NANOS / 2, MAX_URGENT_DELAY_NANOS);
        return Math.max(failureDelayEndNanos, nowNanos + delayNanos);
    }

    void checkIfDue(long groupId, long nowNanos) {
        List<Member> members = selector.getCandidates();
        Member memberInUse = selector.getSelectedMember();
        if (memberInUse != null && memberInUse.connection == connection) {
            restartAfterFailure(nowNanos);
        }
        if (nowNanos < nextCheckNanos
                || members.size() < 2
                || !runtime.getSettings().standbyConnections()) {
            return;
        }
        nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
        connection = members.stream()
                .filter(member -> member != memberInUse)
                .min(Comparator.comparing(member -> member.isSick || member.connection.isSuspected()))
                .orElseThrow()
                .connection;
        connection.keepOpenUntil(nowNanos + 2 * CHECK_INTERVAL_NANOS);
        checkPending = true;
        if (connection.ensureConnected(nowNanos)) {
            onConnectionChanged(connection, groupId, nowNanos);
        }
    }

    void onConnectionChanged(NodeConnection changed, long groupId, long nowNanos) {
        if (changed != connection) {
            return;
        }
        if (!changed.isReady() && checkPending) {
            connection = null;
            nextCheckNanos = nowNanos + RETRY_DELAY_NANOS;
        } else if (!changed.isReady()) {
            restartAfterFailure(nowNanos);
        } else if (checkPending) {
            checkPending = false;
            changed.sendRequest(
                    Request.newBuilder().setGroupId(groupId).setLocatePrimary(Empty.getDefaultInstance()),
                    OpenRequest.create(OpenRequest.Kind.PROMPT, routeReceiver),
                    nowNanos);
        }
    }
}

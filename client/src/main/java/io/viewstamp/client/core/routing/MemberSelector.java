package io.viewstamp.client.core.routing;

import static io.viewstamp.client.core.runtime.Durations.MILLISECOND_NANOS;
import static io.viewstamp.client.core.runtime.Durations.NEVER;
import static io.viewstamp.client.core.runtime.Durations.SECOND_NANOS;

import io.viewstamp.client.core.connection.ConnectionPool;
import io.viewstamp.client.core.connection.NodeConnection;
import io.viewstamp.client.core.runtime.ClientRuntime;
import io.viewstamp.protocol.FeatureLevel;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the member that gets a namespace's calls. Any member serves, but a backup adds a hop, so the primary is preferred.
 * While the primary is late, refuses or is not connected yet, calls go to another member, over an open connection if
 * there is one. journal/serving-path.md compares this with other policies.
 */
public final class MemberSelector {
    /** For a member that answers pings but not calls. It may be cut off, or only wait for a disk or a view change. */
    private static final long MIN_LATE_NANOS = 500 * MILLISECOND_NANOS;

    private static final int MAX_DOUBLING_COUNT = 3;

    /** Spreads the handshakes of all clients that another member serves meanwhile. */
    private static final long MIN_DIAL_DELAY_NANOS = 500 * MILLISECOND_NANOS;

    private static final long MAX_DIAL_DELAY_NANOS = 4 * SECOND_NANOS;

    private final ClientRuntime runtime;
    private final ConnectionPool connections;

    /** The primary, and then the primaries of the following views. */
    private List<Member> members = List.of();

    private boolean served;
    private long primaryDialNanos;

    /** Members that were late since the last success. Each doubles the timeout, which bounds the duplicates of a call. */
    private int lateCount;

    public MemberSelector(ClientRuntime runtime, ConnectionPool connections) {
        this.connections = connections;
        this.runtime = runtime;
    }

    public List<Member> getMembers() {
        return members;
    }

    @Nullable
    public Member getPrimary() {
        return members.isEmpty() ? null : members.get(0);
    }

    void setAddresses(List<String> addresses) {
        List<Member> previous = members;
        members = addresses.stream()
                .distinct()
                .map(connections::getConnection)
                .map(connection -> previous.stream()
                        .filter(member -> member.connection == connection)
                        .findFirst()
                        .orElseGet(() -> new Member(connection)))
                .toList();
        previous.stream().filter(member -> !members.contains(member)).forEach(member -> member.markLateUntil(NEVER));
        served &= !members.isEmpty();
    }

    void onViewChanged(long nowNanos) {
        members.forEach(Member::clearRefusals);
        lateCount = 0;
        delayPrimaryDial(nowNanos);
    }

    void delayPrimaryDial(long nowNanos) {
        primaryDialNanos = nowNanos + runtime.getRandom().nextLong(MIN_DIAL_DELAY_NANOS, MAX_DIAL_DELAY_NANOS);
    }

    public void recordServing(Member member) {
        member.clearRefusals();
        served = true;
        lateCount = 0;
    }

    /** Returns false if every member has failed, refused or been late. */
    boolean hasHealthyMember(long nowNanos) {
        for (Member member : members) {
            if (isHealthy(member, nowNanos)) {
                return true;
            }
        }
        return false;
    }

    private static boolean isHealthy(Member member, long nowNanos) {
        return !member.isLate(nowNanos) && !member.isRefusing(nowNanos);
    }

    /** Returns a member with a ready connection. If there is none, a connection event or the timer follows. */
    @Nullable
    Member selectMember(long nowNanos) {
        Member unconnected = null;
        for (int index = 0; index < members.size(); index++) {
            Member member = members.get(index);
            if (!isHealthy(member, nowNanos)) {
                continue;
            }
            if (member.connection.isReady()
                    && (unconnected != members.get(0)
                            || (served && member.connection.getFeatureLevel() > FeatureLevel.INITIAL))) {
                if (index > 0 && nowNanos >= primaryDialNanos) {
                    delayPrimaryDial(nowNanos);
                    members.get(0).connection.ensureConnected(nowNanos);
                }
                return member;
            }
            unconnected = unconnected == null ? member : unconnected;
        }
        if (unconnected != null) {
            unconnected.connection.ensureConnected(nowNanos);
            return null;
        }
        return selectUnhealthyMember(nowNanos);
    }

    private @Nullable Member selectUnhealthyMember(long nowNanos) {
        Member selected = null;
        for (Member member : members) {
            if (member.connection.isReady()
                    && !member.connection.isSuspected()
                    && (selected == null || member.getRetryNanos() < selected.getRetryNanos())) {
                selected = member;
            }
        }
        // One handshake at a time, because all clients are here together after a restart of the whole cluster.
        if (members.stream().noneMatch(member -> member.connection.isConnecting(nowNanos))) {
            members.stream()
                    .map(member -> member.connection)
                    .filter(NodeConnection::isInactive)
                    .min(Comparator.comparingLong(NodeConnection::getReconnectNanos))
                    .ifPresent(connection -> connection.ensureConnected(nowNanos));
        }
        if (selected != null && nowNanos < selected.getRetryNanos()) {
            runtime.wakeAt(selected.getRetryNanos());
            return null;
        }
        return selected;
    }

    /** Marks the members whose calls have had no response for too long, and requests a wake-up for the others. */
    public void markLateMembers(long nowNanos) {
        for (Member member : members) {
            if (member.hasCalls()) {
                long timeoutNanos = Math.max(
                                MIN_LATE_NANOS,
                                2 * member.connection.getRoundTrips().getTimeoutNanos(nowNanos))
                        << Math.min(lateCount, MAX_DOUBLING_COUNT);
                if (nowNanos - member.getWaitingSinceNanos() >= timeoutNanos) {
                    lateCount++;
                    member.markLateUntil(nowNanos + 4 * timeoutNanos);
                }
                runtime.wakeAt(member.getWaitingSinceNanos() + timeoutNanos);
            }
        }
    }

    public boolean hasLateCalls(long nowNanos) {
        for (int index = 0; index < members.size(); index++) {
            if (members.get(index).hasCalls() && members.get(index).isLate(nowNanos)) {
                return true;
            }
        }
        return false;
    }
}

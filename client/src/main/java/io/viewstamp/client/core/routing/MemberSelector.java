package io.viewstamp.client.core.routing;

import static io.viewstamp.client.core.runtime.Durations.MILLISECOND_NANOS;
import static io.viewstamp.client.core.runtime.Durations.NEVER;
import static io.viewstamp.client.core.runtime.Durations.SECOND_NANOS;

import io.viewstamp.client.core.connection.ConnectionPool;
import io.viewstamp.client.core.connection.NodeConnection;
import io.viewstamp.client.core.runtime.ClientRuntime;
import io.viewstamp.protocol.Failure;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the member that gets a namespace's calls. Any member serves, but a backup adds a hop, so the primary is preferred.
 * While the primary is late, refuses or is not connected yet, calls go to another member, over an open connection if
 * there is one.
 *
 * <p>A group with many clients asks them to <em>spread</em>. Each then prefers the members in its own random order of the nodes, which no view
 * changes, so a failure moves only a part of the clients. An overloaded member loses its rank. See journal/decisions/client-policy.md.
 */
public final class MemberSelector {
    /** The penalty of a member that must not be selected. */
    public static final int EXCLUDED = Integer.MAX_VALUE;

    /** For a member that answers pings but not calls. It may be cut off, or only wait for a disk or a view change. */
    private static final long MIN_LATE_NANOS = 500 * MILLISECOND_NANOS;

    private static final int MAX_DOUBLING_COUNT = 3;

    /** Spreads the handshakes of all clients that another member serves meanwhile. */
    private static final long MIN_DIAL_DELAY_NANOS = 500 * MILLISECOND_NANOS;

    private static final long MAX_DIAL_DELAY_NANOS = 4 * SECOND_NANOS;

    /** Spread clients gain nothing by hurrying to their member, which may have just started. */
    private static final int SPREAD_DIAL_DELAY_FACTOR = 4;

    /** A member is slow for this long after it has received the clients of a failed one. Their handshakes with a third would prolong that. */
    private static final long SETTLING_NANOS = SECOND_NANOS;

    private static final long MAX_RECOVERY_NANOS = 4 * SECOND_NANOS;

    /** A group with spread clients has thousands of them. */
    private static final long MAX_SPREAD_RECOVERY_NANOS = 10 * SECOND_NANOS;

    /** Bounds the delay between two handshakes in an outage, which is half of the outage so far. */
    private static final long MAX_OUTAGE_DIAL_DELAY_NANOS = 4 * SECOND_NANOS;

    /** In an outage, all refusing members together get one call per this part of the outage so far. A new view ends the delay. */
    private static final int OUTAGE_RETRY_DIVISOR = 5;

    private static final long MAX_OUTAGE_RETRY_DELAY_NANOS = 2 * SECOND_NANOS;

    /** Exceeds a failover. */
    private static final long LONG_OUTAGE_NANOS = SECOND_NANOS;

    /** So many late members without a result between them are no longer explained by slowness. */
    private static final int FAILED_LATE_COUNT = 2;

    /** A connection that a failure has required stays this long, so that a recurring failure causes one handshake. */
    private static final long RETENTION_NANOS = 60 * SECOND_NANOS;

    private final ClientRuntime runtime;
    private final ConnectionPool connections;
    private final SlowMemberTimer slowMemberTimer;

    /** The primary, and then the primaries of the following views. */
    private List<Member> members = List.of();

    /** The same members in the order of preference. */
    private List<Member> candidates = List.of();

    private @Nullable Member formerPrimary;
    private @Nullable Member selectedMember;
    private long settledNanos;

    /** The end of the random delay after the latest failure, until which a slow member justifies no further connection. */
    private long recoveryEndNanos = Long.MIN_VALUE;

    private long outageStartNanos = NEVER;
    private long outageDialNanos;
    private boolean spreading;
    private boolean served;
    private long preferredDialNanos;

    /** Members that were late since the last success. Each doubles the timeout, which bounds the duplicates of a call. */
    private int lateCount;

    public MemberSelector(ClientRuntime runtime, ConnectionPool connections) {
        this.connections = connections;
        this.runtime = runtime;
        this.slowMemberTimer = new SlowMemberTimer(runtime.getRandom());
    }

    public List<Member> getMembers() {
        return members;
    }

    @Nullable
    public Member getPrimary() {
        return members.isEmpty() ? null : members.get(0);
    }

    List<Member> getCandidates() {
        return candidates;
    }

    @Nullable
    Member getSelectedMember() {
        return selectedMember;
    }

    public boolean isPreferred(Member member) {
        return !candidates.isEmpty() && candidates.get(0) == member;
    }

    public boolean isSpreading() {
        return spreading;
    }

    /**
     * Reopening a stream costs more than a call, so streams stay with a suspected member in use until its failure is confirmed. They
     * also stay while the other connected members are silent too.
     */
    public boolean mustMoveStreams(Member member) {
        long nowNanos = runtime.getNowNanos();
        NodeConnection connection = member.connection;
        boolean inUse = member == getPrimary() || (isPreferred(member) && member != formerPrimary);
        boolean hasFailed = connection.isUnresponsive()
                || (connection.isSuspected() && !inUse && !connection.isDownloading(nowNanos));
        return (hasFailed && !isSilenceShared()) || (member.isSick && hasConnectedMember(nowNanos));
    }

    private boolean isSilenceShared() {
        return countConnectedMembers() > 1 && areAllConnectedMembersSuspected();
    }

    private boolean areAllConnectedMembersSuspected() {
        return members.stream().allMatch(member -> !member.connection.isReady() || member.connection.isSuspected());
    }

    long countConnectedMembers() {
        return members.stream().filter(member -> member.connection.isReady()).count();
    }

    void startSpreading(long nowNanos) {
        spreading = true;
        candidates.forEach(member -> member.connection.release());
        candidates = List.of();
        updateCandidates();
        delayPreferredDial(nowNanos);
    }

    private void updateCandidates() {
        if (!spreading) {
            candidates = members;
            return;
        }
        if (candidates.size() != members.size() || !candidates.containsAll(members)) {
            candidates = members.stream()
                    .sorted(Comparator.comparingLong(member -> member.connection.getRank()))
                    .toList();
        }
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
        if (!previous.isEmpty() && previous.get(0) != getPrimary()) {
            formerPrimary = previous.get(0);
        }
        updateCandidates();
    }

    /**
     * Returns true if a member has become sick. The timeouts of a member grow with its own response times, so its calls would
     * otherwise wait for seconds. The notices of a sick {@code sender} may be seconds old, and are ignored.
     */
    boolean setSickMembers(List<String> addresses, NodeConnection sender, long nowNanos) {
        if (members.stream().anyMatch(member -> member.connection == sender && member.isSick)) {
            return false;
        }
        boolean hasNewSickMember = false;
        for (Member member : members) {
            boolean wasSick = member.isSick;
            member.isSick = addresses.contains(member.connection.getAddress());
            if (member.isSick && !wasSick) {
                hasNewSickMember = true;
                member.markLateUntil(nowNanos + SECOND_NANOS);
            }
        }
        return hasNewSickMember;
    }

    void onViewChanged(long nowNanos) {
        members.forEach(Member::clearRefusals);
        lateCount = 0;
        if (!spreading) {
            delayPreferredDial(nowNanos);
        }
    }

    void onConnectionChanged(NodeConnection connection, long nowNanos) {
        for (Member member : members) {
            if (member.connection == connection && member.pollDisconnected()) {
                settledNanos = nowNanos + SETTLING_NANOS;
                recoveryEndNanos = drawRecoveryEndNanos(nowNanos);
            } else if (member.connection == connection && connection.isReady() && outageStartNanos != NEVER) {
                outageDialNanos = getOutageDialNanos(nowNanos);
            }
        }
        if (!candidates.isEmpty() && candidates.get(0).connection == connection) {
            delayPreferredDial(nowNanos);
            if (connection.isReady()) {
                connection.retain();
            }
        }
    }

    /** Returns when the next handshake may follow one at {@code handshakeNanos}. */
    private long getOutageDialNanos(long handshakeNanos) {
        return handshakeNanos + Math.min(MAX_OUTAGE_DIAL_DELAY_NANOS, getOutageNanos(handshakeNanos) / 2);
    }

    /** Returns when this client replaces a connection after a failure, which all clients of the failed node have noticed together. */
    long drawRecoveryEndNanos(long nowNanos) {
        long maxDelayNanos = spreading ? MAX_SPREAD_RECOVERY_NANOS : MAX_RECOVERY_NANOS;
        return nowNanos + runtime.getRandom().nextLong(SETTLING_NANOS, maxDelayNanos);
    }

    private void delayPreferredDial(long nowNanos) {
        preferredDialNanos = nowNanos
                + runtime.getRandom().nextLong(MIN_DIAL_DELAY_NANOS, MAX_DIAL_DELAY_NANOS)
                        * (spreading ? SPREAD_DIAL_DELAY_FACTOR : 1);
    }

    /** Makes a spread client prefer another member if {@code serving} has been slow for long: a connected one that is not slow, or else an untried one. */
    void leaveSlowMember(Member serving, long nowNanos) {
        if (spreading && isPreferred(serving) && slowMemberTimer.pollExpiry(serving.connection, nowNanos)) {
            candidates.stream()
                    .filter(member -> member != serving
                            && member.isUsable(nowNanos)
                            && !SlowMemberTimer.isSlow(member.connection))
                    .findFirst()
                    .or(() -> candidates.stream()
                            .filter(member -> !member.connection.isReady() && !member.isSick)
                            .findFirst())
                    .ifPresent(successor -> candidates = candidates.stream()
                            .sorted(Comparator.comparing(member -> member != successor))
                            .toList());
        }
    }

    /** True if a member has served, and since then a call has found no healthy one with a connection. */
    boolean isInOutage() {
        return served && outageStartNanos != NEVER;
    }

    void recordServing(Member member) {
        member.clearRefusals();
        served = true;
        outageStartNanos = NEVER;
        outageDialNanos = 0;
        formerPrimary = member == formerPrimary ? null : formerPrimary;
        lateCount = 0;
    }

    private long getOutageNanos(long nowNanos) {
        return outageStartNanos == NEVER ? 0 : nowNanos - outageStartNanos;
    }

    void recordRefusal(Member refusing, Failure failure, long nowNanos) {
        refusing.recordRefusal(runtime, failure, nowNanos);
        if (getOutageNanos(nowNanos) >= LONG_OUTAGE_NANOS) {
            long delayNanos = Math.min(MAX_OUTAGE_RETRY_DELAY_NANOS, getOutageNanos(nowNanos) / OUTAGE_RETRY_DIVISOR);
            long retryNanos = nowNanos + runtime.getRandom().nextLong(delayNanos / 2, delayNanos);
            members.forEach(member -> member.extendRefusal(retryNanos, nowNanos));
        }
    }

    /**
     * Returns true if one call is finding out whether {@code member} serves, after an outage or its repeated refusals. Then requests a
     * wake-up for the end of that condition.
     */
    public boolean isBeingProbed(Member member, long nowNanos) {
        long endNanos = member.getProbeEndNanos(getOutageNanos(nowNanos) >= LONG_OUTAGE_NANOS);
        if (nowNanos < endNanos) {
            runtime.wakeAt(endNanos);
        }
        return nowNanos < endNanos;
    }

    /** Returns false if every member is sick, or has failed, refused or been late. */
    boolean hasHealthyMember(long nowNanos) {
        for (Member member : members) {
            if (member.isHealthy(nowNanos)) {
                return true;
            }
        }
        return false;
    }

    /** Returns true if a member works and none refuses repeatedly. Then neither a further member nor a newer route would help. */
    boolean isMerelySlow(long nowNanos) {
        return lateCount < FAILED_LATE_COUNT
                && members.stream().noneMatch(member -> member.isRefusingRepeatedly(nowNanos))
                && members.stream().anyMatch(member -> member.isWorking(nowNanos));
    }

    /** Returns true if a healthy member that is not stopping has a ready connection. */
    public boolean hasConnectedMember(long nowNanos) {
        return members.stream().anyMatch(member -> member.isUsable(nowNanos));
    }

    /** Returns true if a member is stopping, and another can take its streams. Connects to one if necessary. */
    public boolean prepareToLeaveStoppingMembers(long nowNanos) {
        if (!hasStoppingMember()) {
            return false;
        } else if (hasConnectedMember(nowNanos)) {
            return true;
        }
        dialOneMember(candidates, nowNanos);
        return false;
    }

    private boolean hasStoppingMember() {
        for (int index = 0; index < members.size(); index++) {
            if (members.get(index).connection.isStopping()) {
                return true;
            }
        }
        return false;
    }

    /** Returns the preferred member of a spread client if it is usable. Otherwise connects to it when that is due. */
    @Nullable
    public Member acquireSpreadMember(long nowNanos) {
        if (!spreading || candidates.isEmpty()) {
            return null;
        } else if (candidates.get(0).isUsable(nowNanos)) {
            return candidates.get(0);
        }
        dialPreferredIfDue(nowNanos);
        return null;
    }

    private void dialPreferredIfDue(long nowNanos) {
        if (nowNanos >= preferredDialNanos) {
            delayPreferredDial(nowNanos);
            candidates.get(0).connection.ensureConnected(nowNanos);
        }
    }

    /** Returns a member with a ready connection. If there is none, a connection event or the timer follows. */
    @Nullable
    Member selectMember(long nowNanos) {
        Member unconnected = null;
        for (int index = 0; index < candidates.size(); index++) {
            Member member = candidates.get(index);
            if (!member.isHealthy(nowNanos) || (member.connection.isStopping() && hasConnectedMember(nowNanos))) {
                continue;
            }
            if (!member.connection.isReady()) {
                unconnected = unconnected == null ? member : unconnected;
            } else if (unconnected == candidates.get(0) && !served && outageDialNanos <= nowNanos) {
                unconnected.connection.ensureConnected(nowNanos);
                return null;
            } else {
                if (index > 0) {
                    dialPreferredIfDue(nowNanos);
                }
                selectedMember = member;
                return member;
            }
        }
        outageStartNanos = Math.min(outageStartNanos, nowNanos);
        long dialNanos = getDialNanos(nowNanos);
        if (nowNanos < dialNanos) {
            runtime.wakeAt(dialNanos);
            if (dialNanos == NEVER) {
                dialPreferredIfDue(nowNanos);
            }
        } else if (unconnected != null) {
            unconnected.connection.keepOpenUntil(served ? nowNanos + RETENTION_NANOS : 0);
            unconnected.connection.ensureConnected(nowNanos);
            return null;
        } else {
            dialOneMember(members, nowNanos);
        }
        return selectUnhealthyMember(nowNanos);
    }

    /**
     * Returns when a further member may be dialed while no connected one is healthy. Slowness justifies a second connection, but no
     * third. After a restart of all nodes each member refuses at first, and all clients are here together.
     */
    private long getDialNanos(long nowNanos) {
        long connectedCount = countConnectedMembers();
        if (connectedCount == 0) {
            return members.stream()
                    .filter(member -> member.connection.isAwaitingHandshake())
                    .mapToLong(member -> getOutageDialNanos(member.connection.getHandshakeStartNanos()))
                    .max()
                    .orElse(0);
        } else if (!isMerelySlow(nowNanos)) {
            return outageDialNanos;
        } else if (connectedCount > 1) {
            return NEVER;
        }
        return Math.max(outageDialNanos, areAllConnectedMembersSuspected() ? settledNanos : recoveryEndNanos);
    }

    /** Returns the member with a ready connection and the least penalty, or null if each is {@link #EXCLUDED}. */
    @Nullable
    public Member selectConnectedMember(ToIntFunction<Member> penaltyFunction) {
        Member selected = null;
        int minPenalty = EXCLUDED;
        for (Member member : candidates) {
            int penalty = member.connection.isReady() ? penaltyFunction.applyAsInt(member) : EXCLUDED;
            if (penalty < minPenalty) {
                selected = member;
                minPenalty = penalty;
            }
        }
        return selected;
    }

    /** Connects to a further member as for any call, except that a renewal cannot wait until a silence is confirmed. */
    public void dialForLateRenewal(long nowNanos) {
        long dialNanos = isSilenceShared() ? outageDialNanos : getDialNanos(nowNanos);
        if (nowNanos < dialNanos) {
            runtime.wakeAt(dialNanos);
        } else {
            dialOneMember(candidates, nowNanos);
        }
    }

    /**
     * Returns a member whose connection carries only renewals, is ready and is {@code suitable}. If there is none, opens one,
     * preferably to a node that is known to be reachable.
     */
    @Nullable
    public Member selectRenewalMember(Predicate<NodeConnection> suitable, long nowNanos) {
        List<NodeConnection> choices = candidates.stream()
                .sorted(Comparator.comparing(member -> !member.connection.isReady()))
                .map(member -> connections.getRenewalConnection(member.connection.getAddress()))
                .filter(suitable)
                .toList();
        for (NodeConnection connection : choices) {
            if (connection.isReady() && !connection.isSuspected()) {
                return new Member(connection);
            }
        }
        dialOneConnection(choices, nowNanos);
        return null;
    }

    private static void dialOneMember(List<Member> choices, long nowNanos) {
        NodeConnection dialed = dialOneConnection(
                choices.stream().map(member -> member.connection).toList(), nowNanos);
        if (dialed != null) {
            dialed.keepOpenUntil(nowNanos + RETENTION_NANOS);
        }
    }

    /** One handshake at a time, because all clients are here together after a restart of the whole cluster. */
    private static @Nullable NodeConnection dialOneConnection(List<NodeConnection> choices, long nowNanos) {
        if (choices.stream().anyMatch(connection -> connection.isConnecting(nowNanos))) {
            return null;
        }
        Optional<NodeConnection> dialed = choices.stream()
                .filter(NodeConnection::isInactive)
                .min(Comparator.comparingLong(NodeConnection::getReconnectNanos));
        dialed.ifPresent(connection -> connection.ensureConnected(nowNanos));
        return dialed.orElse(null);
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
                if (nowNanos >= member.getLateNanos(timeoutNanos)) {
                    lateCount++;
                    member.markLateUntil(nowNanos + 4 * timeoutNanos);
                }
                runtime.wakeAt(member.getLateNanos(timeoutNanos));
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

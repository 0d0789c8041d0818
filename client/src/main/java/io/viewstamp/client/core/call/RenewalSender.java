package io.viewstamp.client.core.call;

import static io.viewstamp.client.core.runtime.Durations.MILLISECOND_NANOS;
import static io.viewstamp.client.core.runtime.Durations.NEVER;
import static io.viewstamp.client.core.runtime.Durations.SECOND_NANOS;

import io.viewstamp.client.ClientCounter;
import io.viewstamp.client.core.connection.NodeConnection;
import io.viewstamp.client.core.connection.OpenRequest;
import io.viewstamp.client.core.routing.Member;
import io.viewstamp.client.core.routing.MemberSelector;
import io.viewstamp.client.core.routing.RouteTracker;
import io.viewstamp.client.core.runtime.ClientRuntime;
import io.viewstamp.client.core.runtime.DeadlineTimer;
import io.viewstamp.client.core.runtime.Durations;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.Response;
import io.viewstamp.timing.ExponentialBackoff;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends the renewals of one namespace, outside every queue and window. A renewal is sent whenever it has no open attempt, and
 * hedged on another connection when its only attempt is late. A connection with a late attempt is <em>stalled</em> until it answers
 * a renewal, and later renewals avoid it. See journal/decisions/fixed-rate-renewals.md.
 */
final class RenewalSender {
    /** At a TTL of 2 s, one retransmission causes no hedge, and a hedge has time for two. */
    private static final int HEDGE_TTL_DIVISOR = 8;

    /** A gateway does not know the TTL, so it hedges as for the shortest lease of the etcd API. */
    private static final long GATEWAY_HEDGE_TTL_NANOS = 2 * SECOND_NANOS;

    private static final ExponentialBackoff RETRY_DELAY_NANOS =
            new ExponentialBackoff(20 * MILLISECOND_NANOS, SECOND_NANOS);

    /** Bounds the scans of a gateway's many renewals. */
    private static final long MIN_SCAN_INTERVAL_NANOS = 2 * MILLISECOND_NANOS;

    private final NamespaceChannel channel;
    private final ClientRuntime runtime;
    private final MemberSelector selector;
    private final RouteTracker routes;
    private final PendingCalls calls;
    private final DeadlineTimer timer;
    private final Set<Renewal> renewals = new LinkedHashSet<>(0);
    private final Set<NodeConnection> stalledConnections = new HashSet<>(0);

    /** Of the attempt that has last acknowledged a renewal first. */
    private long lastRoundTripNanos;

    /** The shorter of the last two, since a slow group delays each renewal, and a lost packet one. */
    private long roundTripNanos;

    /** The start of the first renewal since the last acknowledgement. */
    private long waitingSinceNanos = NEVER;

    private long nextDeadlineNanos = NEVER;

    RenewalSender(
            NamespaceChannel channel,
            ClientRuntime runtime,
            MemberSelector selector,
            RouteTracker routes,
            PendingCalls calls) {
        this.channel = channel;
        this.runtime = runtime;
        this.selector = selector;
        this.routes = routes;
        this.calls = calls;
        this.timer = new DeadlineTimer(runtime, this::runTimer);
    }

    private static final class Renewal {
        final Call call;
        final long ttlNanos;
        final long hedgeDelayNanos;
        final List<RenewalAttempt> openAttempts = new ArrayList<>(2);

        @Nullable
        RenewalAttempt refusedAttempt;

        int refusalCount;
        long retryNanos;
        boolean isAcknowledged;

        /** Except for the hedge, a gateway assumes a TTL of twice the call's timeout. */
        Renewal(Call call, long nowNanos) {
            this.call = call;
            this.ttlNanos =
                    call.ttlNanos != 0 ? call.ttlNanos : 2 * Math.min(call.deadlineNanos - nowNanos, 60 * SECOND_NANOS);
            this.hedgeDelayNanos =
                    (call.ttlNanos != 0 ? ttlNanos : Math.min(ttlNanos, GATEWAY_HEDGE_TTL_NANOS)) / HEDGE_TTL_DIVISOR;
        }

        boolean wasRefusedBy(NodeConnection connection) {
            return refusedAttempt != null && refusedAttempt.member.connection == connection;
        }
    }

    private final class RenewalAttempt extends OpenRequest {
        final Renewal renewal;
        final Member member;
        final long groupId = routes.getGroupId();
        final int viewCount = routes.getViewCount();
        boolean isLate;

        RenewalAttempt(Renewal renewal, Member member) {
            super(Kind.RENEWAL);
            this.renewal = renewal;
            this.member = member;
        }

        @Override
        protected void onResponse(Response response, long nowNanos) {
            stalledConnections.remove(member.connection);
            boolean isAwaited = renewal.openAttempts.remove(this) && renewals.contains(renewal);
            if (groupId != routes.getGroupId()) {
                return;
            }
            if (!response.hasFailure()) {
                handleAcknowledgement(this, response, nowNanos);
            } else if (isAwaited) {
                handleFailure(this, response.getFailure(), nowNanos);
            } else {
                routes.offerRoute(response.getFailure().getRoute(), member.connection);
            }
        }
    }

    boolean hasRenewals() {
        return !renewals.isEmpty();
    }

    void startRenewal(Call call, long nowNanos) {
        // The previous renewal ends at this time, and its connection must count as stalled first.
        failExpiredRenewals(nowNanos);
        Renewal renewal = new Renewal(call, nowNanos);
        renewals.add(renewal);
        waitingSinceNanos = Math.min(waitingSinceNanos, nowNanos);
        nextDeadlineNanos = Math.min(nextDeadlineNanos, call.deadlineNanos);
        timer.wakeAt(Math.min(sendIfDue(renewal, nowNanos), nextDeadlineNanos));
    }

    /** Call this when the members or their connections have changed. Runs no completion. */
    void sendRenewals(long nowNanos) {
        if (renewals.isEmpty() || runtime.isClosed()) {
            return;
        }
        long wakeNanos = nextDeadlineNanos;
        for (Renewal renewal : renewals) {
            wakeNanos = Math.min(wakeNanos, sendIfDue(renewal, nowNanos));
        }
        timer.wakeAt(Math.max(wakeNanos, nowNanos + MIN_SCAN_INTERVAL_NANOS));
    }

    void onConnectionLost(NodeConnection connection) {
        stalledConnections.remove(connection);
        renewals.forEach(renewal -> renewal.openAttempts.removeIf(attempt -> attempt.member.connection == connection));
    }

    /** Ends all attempts on the current group. Removes and returns the renewals that must not reach another. */
    List<Call> detachFromGroup() {
        renewals.forEach(renewal -> renewal.openAttempts.clear());
        return removeRenewals(renewals.stream()
                .filter(renewal -> renewal.call.pinnedGroupId != 0)
                .toList());
    }

    void failRenewals(Failure failure) {
        calls.failCalls(removeRenewals(List.copyOf(renewals)), failure);
    }

    private void runTimer() {
        failExpiredRenewals(runtime.getNowNanos());
        // The channel's timer sends the renewals, and also notices an outage.
        channel.onTimer(runtime.getNowNanos());
    }

    private void failExpiredRenewals(long nowNanos) {
        if (nowNanos < nextDeadlineNanos) {
            return;
        }
        nextDeadlineNanos = NEVER;
        List<Renewal> expiredRenewals = new ArrayList<>();
        for (Renewal renewal : renewals) {
            if (renewal.call.deadlineNanos <= nowNanos) {
                renewal.openAttempts.forEach(attempt -> markLate(attempt, nowNanos));
                expiredRenewals.add(renewal);
            } else {
                nextDeadlineNanos = Math.min(nextDeadlineNanos, renewal.call.deadlineNanos);
            }
        }
        if (!expiredRenewals.isEmpty()) {
            calls.failCalls(removeRenewals(expiredRenewals), channel.createTimeoutFailure());
        }
    }

    private List<Call> removeRenewals(List<Renewal> removedRenewals) {
        removedRenewals.forEach(this::removeRenewal);
        return removedRenewals.stream().map(renewal -> renewal.call).toList();
    }

    private boolean removeRenewal(Renewal renewal) {
        boolean wasPending = renewals.remove(renewal);
        if (renewals.isEmpty()) {
            nextDeadlineNanos = NEVER;
            timer.cancel();
        }
        return wasPending;
    }

    /** Returns the time of the next check. A renewal that lacks a connection is checked when one changes. */
    private long sendIfDue(Renewal renewal, long nowNanos) {
        if (nowNanos >= renewal.call.deadlineNanos) {
            return NEVER;
        }
        for (RenewalAttempt attempt : renewal.openAttempts) {
            long lateNanos = getLateNanos(attempt, nowNanos);
            if (nowNanos < lateNanos) {
                return lateNanos;
            }
            markLate(attempt, nowNanos);
        }
        RenewalAttempt refused = renewal.refusedAttempt;
        if (refused != null && refused.viewCount == routes.getViewCount() && nowNanos < renewal.retryNanos) {
            return renewal.retryNanos;
        }
        Member member = renewal.openAttempts.isEmpty()
                ? selectFirstMember(renewal, nowNanos)
                : selectHedgeMember(renewal, nowNanos);
        return member == null ? NEVER : getLateNanos(sendAttempt(renewal, member, nowNanos), nowNanos);
    }

    /** A hedge gains nothing while the whole group is slow. It does if the attempt waits behind the client's own bytes. */
    private long getLateNanos(RenewalAttempt attempt, long nowNanos) {
        long earliestNanos = attempt.sentNanos + attempt.renewal.hedgeDelayNanos;
        return nowNanos < earliestNanos || attempt.member.connection.hasTransferredBulkSince(attempt.sentNanos)
                ? earliestNanos
                : Math.max(earliestNanos, attempt.sentNanos + 2 * roundTripNanos);
    }

    private void markLate(RenewalAttempt attempt, long nowNanos) {
        if (!attempt.isLate) {
            attempt.isLate = true;
            stalledConnections.add(attempt.member.connection);
            attempt.member.connection.pingIfSilentSince(attempt.sentNanos, nowNanos);
        }
    }

    private @Nullable Member selectFirstMember(Renewal renewal, long nowNanos) {
        // This also connects and looks up the route, as for any call.
        Member memberInUse = routes.acquireMember(nowNanos);
        return memberInUse != null && getPenalty(renewal, memberInUse, nowNanos) == 0
                ? memberInUse
                : selector.selectConnectedMember(member -> getPenalty(renewal, member, nowNanos));
    }

    /** Each bit outweighs all lower ones. */
    private int getPenalty(Renewal renewal, Member member, long nowNanos) {
        return (member.connection.isSuspected() ? 8 : 0)
                | (renewal.wasRefusedBy(member.connection) ? 4 : 0)
                | (stalledConnections.contains(member.connection) ? 2 : 0)
                | (member.isUsable(nowNanos) ? 0 : 1);
    }

    /** Returns null if the renewal has its hedge, or no connection is suitable. Then connects if that could help. */
    private @Nullable Member selectHedgeMember(Renewal renewal, long nowNanos) {
        RenewalAttempt first = renewal.openAttempts.get(0);
        NodeConnection busy = first.member.connection;
        Member member = null;
        if (renewal.openAttempts.size() == 1) {
            Predicate<NodeConnection> isAlternative = connection ->
                    connection != busy && !connection.isSuspected() && !stalledConnections.contains(connection);
            member = selector.selectConnectedMember(other ->
                    isAlternative.test(other.connection) && !other.connection.hasTransferredBulkSince(first.sentNanos)
                            ? getPenalty(renewal, other, nowNanos)
                            : MemberSelector.EXCLUDED);
            boolean isBehindBulk = busy.hasTransferredBulkSince(first.sentNanos);
            if (member == null
                    && (isBehindBulk
                            || selector.selectConnectedMember(
                                            other -> isAlternative.test(other.connection) ? 0 : MemberSelector.EXCLUDED)
                                    != null)) {
                // Bulk transfers occupy all connections. Unless they explain the delay, the first node may have failed.
                return selector.selectRenewalMember(
                        connection -> !stalledConnections.contains(connection)
                                && !renewal.wasRefusedBy(connection)
                                && (isBehindBulk || !connection.getAddress().equals(busy.getAddress())),
                        nowNanos);
            }
        }
        if (member == null || !member.isUsable(nowNanos)) {
            selector.dialForLateRenewal(nowNanos);
        }
        return member;
    }

    private RenewalAttempt sendAttempt(Renewal renewal, Member member, long nowNanos) {
        runtime.getMonitor().incrementCount(ClientCounter.ATTEMPTS);
        RenewalAttempt attempt = new RenewalAttempt(renewal, member);
        renewal.openAttempts.add(attempt);
        if (selector.isPreferred(member)) {
            member.connection.retain();
        }
        member.connection.keepOpenUntil(nowNanos + renewal.ttlNanos);
        Call call = renewal.call;
        // An acknowledgement after the call's deadline still counts for a session.
        int timeoutMillis = call.ttlNanos != 0
                ? Durations.toTimeoutMillis(nowNanos + call.ttlNanos, nowNanos)
                : Durations.toTimeoutMillis(call.deadlineNanos, nowNanos);
        member.connection.sendRequest(
                Objects.requireNonNull(call.requestFactory)
                        .get()
                        .setGroupId(attempt.groupId)
                        .setTimeoutMillis(timeoutMillis),
                attempt,
                nowNanos);
        return attempt;
    }

    private void handleAcknowledgement(RenewalAttempt attempt, Response response, long nowNanos) {
        Renewal renewal = attempt.renewal;
        attempt.member.recordResponse(nowNanos);
        channel.recordServing(attempt.member, nowNanos);
        if (renewal.isAcknowledged) {
            return;
        }
        renewal.isAcknowledged = true;
        roundTripNanos = Math.min(lastRoundTripNanos, nowNanos - attempt.sentNanos);
        lastRoundTripNanos = nowNanos - attempt.sentNanos;
        waitingSinceNanos = NEVER;
        if (removeRenewal(renewal)) {
            calls.removeCall(renewal.call);
            renewal.call.completion.onSuccess(response);
        } else if (renewal.call.onLateResult != null) {
            renewal.call.onLateResult.accept(response);
        }
    }

    private void handleFailure(RenewalAttempt attempt, Failure failure, long nowNanos) {
        Renewal renewal = attempt.renewal;
        renewal.refusedAttempt = attempt;
        renewal.retryNanos = nowNanos + getRetryDelayNanos(renewal, nowNanos);
        renewal.refusalCount++;
        switch (failure.getCode()) {
            case NOT_PRIMARY, UNAVAILABLE, OUTCOME_UNKNOWN ->
                routes.recordRefusal(attempt.member, attempt.viewCount, failure, nowNanos);
            case OVERLOADED -> routes.setLastError(failure);
            case NAMESPACE_NOT_FOUND -> routes.retireGroup();
            default -> calls.failCalls(removeRenewals(List.of(renewal)), failure);
        }
        if (renewals.contains(renewal)) {
            timer.wakeAt(sendIfDue(renewal, nowNanos));
        }
    }

    /** After a TTL without an acknowledgement no grant is left to save, and the nodes need their time to recover. */
    private long getRetryDelayNanos(Renewal renewal, long nowNanos) {
        if (nowNanos - waitingSinceNanos >= renewal.ttlNanos) {
            return RETRY_DELAY_NANOS.maxDelay();
        }
        return renewal.refusalCount == 0
                ? 0
                : Math.min(RETRY_DELAY_NANOS.getDelay(renewal.refusalCount - 1), renewal.hedgeDelayNanos);
    }
}

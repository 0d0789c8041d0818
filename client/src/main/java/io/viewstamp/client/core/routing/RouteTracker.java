package io.viewstamp.client.core.routing;

import static io.viewstamp.client.core.runtime.Durations.MILLISECOND_NANOS;
import static io.viewstamp.client.core.runtime.Durations.NEVER;
import static io.viewstamp.client.core.runtime.Durations.SECOND_NANOS;

import io.viewstamp.client.core.connection.NodeConnection;
import io.viewstamp.client.core.runtime.ClientRuntime;
import io.viewstamp.client.core.runtime.Completion;
import io.viewstamp.client.core.runtime.Failures;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.RouteMember;
import io.viewstamp.timing.ExponentialBackoff;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The latest known route of one namespace. Routes come from look-ups, from refusals and from the notices of members. */
public final class RouteTracker {
    private static final ExponentialBackoff RESOLVE_DELAY_NANOS =
            new ExponentialBackoff(500 * MILLISECOND_NANOS, 4 * SECOND_NANOS);

    /** A connected member sends the route with each refusal, so its namespace looks up less often in a long outage. */
    private static final ExponentialBackoff CONNECTED_RESOLVE_DELAY_NANOS =
            new ExponentialBackoff(500 * MILLISECOND_NANOS, 8 * SECOND_NANOS);

    /** Of so many look-ups in an outage, one ignores the connected nodes, which may all be cut off from the namespace's present group. */
    private static final int RESOLVE_CYCLE_LENGTH = 4;

    /** The calls of the namespace. */
    public interface Listener {
        /** Detaches all calls from the current group. Returns a task to run once the route has changed. */
        Runnable detachFromGroup();

        /** The members, their order or their condition may have changed. */
        void onMembersChanged();

        /**
         * Another member has reported the successor of {@code formerPrimary}. If that one is cut off from its backups, it
         * still answers pings, and needs seconds to end its streams. A call of {@link #onMembersChanged} follows.
         */
        void onPrimaryDeposed(Member formerPrimary);

        /** No route is known, and none can be found. */
        void onResolveFailed(Failure failure);
    }

    private final ClientRuntime runtime;
    private final AnyNodeCalls anyNodeCalls;
    private final String namespace;
    private final MemberSelector selector;
    private final Listener listener;
    private final StandbyConnection standby;
    private @Nullable Route route;
    private @Nullable ResolveCall resolveCall;

    /** Group ids increase, so no group with an id up to this one can have the namespace's name any more. */
    private long retiredGroupId;

    /** Lets a client without the read right resolve the name; 0 in any other client than an agent. */
    private long knownGroupId;

    private int viewCount;
    private long nextResolveNanos = NEVER;
    private int resolveCount;

    /** The look-ups since a member has last served or become connected. */
    private int refreshCount;

    private @Nullable Failure lastError;

    public RouteTracker(
            ClientRuntime runtime,
            AnyNodeCalls anyNodeCalls,
            String namespace,
            MemberSelector selector,
            Listener listener) {
        this.runtime = runtime;
        this.anyNodeCalls = anyNodeCalls;
        this.namespace = namespace;
        this.selector = selector;
        this.listener = listener;
        this.standby = new StandbyConnection(
                runtime,
                selector,
                (response, nowNanos) -> offerRoute(
                        response.hasFailure() ? response.getFailure().getRoute() : response.getRoute(), null));
    }

    public long getGroupId() {
        return route == null ? 0 : route.getGroupId();
    }

    /** Returns a number that increases with each later view. */
    public int getViewCount() {
        return viewCount;
    }

    public void setKnownGroupId(long groupId) {
        knownGroupId = groupId;
    }

    public void setLastError(Failure failure) {
        lastError = failure;
    }

    public Failure getProblem() {
        if (route == null && resolveCall != null) {
            return resolveCall.getProblem();
        }
        Member primary = selector.getPrimary();
        Failure failure = primary == null ? null : primary.connection.getLastFailure();
        if (failure != null) {
            return failure;
        }
        if (lastError != null) {
            return lastError;
        }
        return Failures.create(
                FailureCode.UNAVAILABLE,
                primary == null ? "no primary is known" : "no response from node " + primary.connection.getAddress());
    }

    /** Returns the member for the next attempts. Asks any node for the route at first use, and while no member works. */
    @Nullable
    public Member acquireMember(long nowNanos) {
        if (route == null) {
            startResolve();
            return null;
        }
        if (!selector.hasHealthyMember(nowNanos) && !selector.isMerelySlow(nowNanos)) {
            if (nowNanos >= nextResolveNanos) {
                startResolve();
                nextResolveNanos = NEVER;
            }
            if (nextResolveNanos == NEVER) {
                ExponentialBackoff delay =
                        selector.countConnectedMembers() > 0 ? CONNECTED_RESOLVE_DELAY_NANOS : RESOLVE_DELAY_NANOS;
                nextResolveNanos = nowNanos + delay.getJitteredDelay(resolveCount++, runtime.getRandom());
            }
            runtime.wakeAt(nextResolveNanos);
        }
        return selector.selectMember(nowNanos);
    }

    /** Notes a response that only a serving member gives. */
    public void recordServing(Member member, long nowNanos) {
        if (selector.isInOutage()) {
            standby.postponeAfterFailure(nowNanos);
        }
        selector.recordServing(member);
        selector.leaveSlowMember(member, nowNanos);
        nextResolveNanos = NEVER;
        resolveCount = 0;
        refreshCount = 0;
        lastError = null;
        cancelResolve();
        checkStandby(nowNanos);
    }

    /** Notes that {@code member} cannot serve an attempt that was sent at {@code attemptViewCount}. */
    public void recordRefusal(Member member, int attemptViewCount, Failure failure, long nowNanos) {
        lastError = failure;
        // A view change since the attempt explains the refusal, and the member may serve again.
        if (attemptViewCount == viewCount) {
            selector.recordRefusal(member, failure, nowNanos);
        }
        offerRoute(failure.getRoute(), member.connection);
    }

    /** Call this when a stream of grants is established. */
    public void markStandbyUrgent(long nowNanos) {
        standby.markUrgent(nowNanos);
    }

    /** Called regularly while the namespace is in use. */
    public void checkStandby(long nowNanos) {
        standby.checkIfDue(getGroupId(), nowNanos);
    }

    public void onConnectionChanged(NodeConnection connection, long nowNanos) {
        standby.onConnectionChanged(connection, getGroupId(), nowNanos);
        selector.onConnectionChanged(connection, nowNanos);
        if (connection.isReady()
                && selector.getMembers().stream().anyMatch(member -> member.connection == connection)) {
            refreshCount = 0;
        }
    }

    /** Adopts {@code offered} if it is newer than the known route. {@code sender} is null unless a member has sent it. */
    public void offerRoute(Route offered, @Nullable NodeConnection sender) {
        if (offered.getGroupId() <= retiredGroupId
                || offered.getGroupId() < getGroupId()
                || !(offered.getNamespace().equals(namespace) || offered.getGroupId() == getGroupId())) {
            return;
        }
        long nowNanos = runtime.getNowNanos();
        if (route != null && offered.getGroupId() > route.getGroupId()) {
            retireGroup();
            offerRoute(offered, sender);
        } else if (route == null || compareViews(offered, route) > 0) {
            adoptView(offered, sender, nowNanos);
        } else if (compareViews(offered, route) == 0 && !isPrimaryConnected()) {
            // Addresses change without a new view. Members may disagree about them, so one that works is kept.
            installRoute(
                    offered.getPrimary().isEmpty()
                            ? offered.toBuilder().setPrimary(route.getPrimary()).build()
                            : offered);
            listener.onMembersChanged();
        }
        if (offered.getSpreadClients() && !selector.isSpreading()) {
            selector.startSpreading(nowNanos);
            standby.restart(nowNanos);
        }
    }

    /** As {@link #offerRoute}, for a route_change notice. */
    public void offerNotice(Route notice, NodeConnection sender) {
        offerRoute(notice, sender);
        Route current = route;
        if (current != null && notice.getGroupId() == current.getGroupId() && compareViews(notice, current) == 0) {
            List<String> addresses = notice.getSickNodesList().stream()
                    .map(node -> findAddress(current, node))
                    .toList();
            if (selector.setSickMembers(addresses, sender, runtime.getNowNanos())) {
                listener.onMembersChanged();
            }
        }
    }

    private boolean isPrimaryConnected() {
        Member primary = selector.getPrimary();
        return route != null
                && primary != null
                && primary.connection.isReady()
                && !primary.connection.isSuspected()
                && primary.connection.getAddress().equals(findAddress(route, route.getPrimary()))
                && !primary.isRefusing(runtime.getNowNanos());
    }

    private static int compareViews(Route first, Route second) {
        return first.getEpoch() != second.getEpoch()
                ? Long.compare(first.getEpoch(), second.getEpoch())
                : Long.compare(first.getView(), second.getView());
    }

    private void adoptView(Route newRoute, @Nullable NodeConnection sender, long nowNanos) {
        Member formerPrimary = selector.getPrimary();
        List<Member> formerCandidates = selector.getCandidates();
        installRoute(newRoute);
        viewCount++;
        selector.onViewChanged(nowNanos);
        if (formerCandidates.isEmpty()) {
            standby.restart(nowNanos);
        } else if (!selector.getCandidates().equals(formerCandidates)) {
            standby.restartAfterFailure(nowNanos);
        }
        cancelResolve();
        if (formerPrimary != null
                && formerPrimary != selector.getPrimary()
                && formerPrimary.connection != sender
                && (formerPrimary == formerCandidates.get(0) || formerPrimary.connection.hasOpenRequests())) {
            // It may have failed with this client's calls or streams.
            formerPrimary.connection.sendPing(nowNanos);
            if ((formerPrimary.hasCalls() || selector.isPreferred(formerPrimary)) && !formerPrimary.isLate(nowNanos)) {
                formerPrimary.markLateUntil(nowNanos + SECOND_NANOS);
            }
            listener.onPrimaryDeposed(formerPrimary);
        }
        listener.onMembersChanged();
    }

    public void updateAddress(RouteMember moved) {
        if (route != null) {
            installRoute(route.toBuilder()
                    .clearMembers()
                    .addAllMembers(route.getMembersList().stream()
                            .map(member -> member.getNode().equals(moved.getNode()) ? moved : member)
                            .toList())
                    .build());
            listener.onMembersChanged();
        }
    }

    /** Releases the connections of an idle namespace, or takes them again. */
    public void setAttached(boolean attached) {
        standby.restart(runtime.getNowNanos());
        cancelResolve();
        if (attached && route != null) {
            installRoute(route);
        } else {
            selector.setAddresses(List.of());
        }
    }

    /** Forgets the current group, which is sealed, deleted or replaced. */
    public void retireGroup() {
        Runnable failDetachedCalls = listener.detachFromGroup();
        retiredGroupId = getGroupId();
        route = null;
        setAttached(false);
        failDetachedCalls.run();
    }

    private void installRoute(Route newRoute) {
        Route.Builder merged = newRoute.toBuilder();
        for (RouteMember.Builder member : merged.getMembersBuilderList()) {
            if (member.getAddress().isEmpty() && route != null) {
                member.setAddress(findAddress(route, member.getNode()));
            }
        }
        route = merged.build();
        List<String> addresses = new ArrayList<>();
        route.getMembersList().stream()
                .map(RouteMember::getAddress)
                .filter(address -> !address.isEmpty())
                .forEach(addresses::add);
        Collections.rotate(addresses, -Math.max(0, addresses.indexOf(findAddress(route, route.getPrimary()))));
        selector.setAddresses(addresses);
    }

    private static String findAddress(Route route, String node) {
        return route.getMembersList().stream()
                .filter(member -> member.getNode().equals(node))
                .map(RouteMember::getAddress)
                .findFirst()
                .orElse("");
    }

    private void startResolve() {
        if (resolveCall != null) {
            return;
        }
        Completion completion = Completion.of(
                response -> {
                    resolveCall = null;
                    offerRoute(response.getRoute(), null);
                    listener.onMembersChanged();
                },
                failure -> {
                    resolveCall = null;
                    lastError = failure;
                    if (route == null && failure.getCode() != FailureCode.UNAVAILABLE) {
                        listener.onResolveFailed(failure);
                    }
                    listener.onMembersChanged();
                });
        List<String> addresses = route == null
                ? anyNodeCalls.listCandidateAddresses(true)
                : anyNodeCalls.listRefreshAddresses(++refreshCount % RESOLVE_CYCLE_LENGTH != 0);
        if (addresses.isEmpty()) {
            return;
        }
        resolveCall = new ResolveCall(anyNodeCalls, namespace, retiredGroupId, knownGroupId, route != null, completion);
        resolveCall.start(addresses);
    }

    private void cancelResolve() {
        if (resolveCall != null) {
            resolveCall.cancel();
            resolveCall = null;
        }
    }
}

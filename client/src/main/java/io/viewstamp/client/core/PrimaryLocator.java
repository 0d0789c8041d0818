package io.viewstamp.client.core;

import static io.viewstamp.client.core.Durations.MILLISECOND_NANOS;
import static io.viewstamp.client.core.Durations.NEVER;
import static io.viewstamp.client.core.Durations.SECOND_NANOS;

import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.KnownView;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.RouteMember;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which node is the primary of one namespace.
 *
 * <p>A <em>search</em> starts when the primary is unknown, disconnected or silent, or rejects a call without naming a
 * newer route. It asks the other members in rounds, with one open probe per member, and ends when a newer route
 * arrives or the primary answers. Attempts on a silent primary stay open meanwhile, as it may only be slow.
 */
final class PrimaryLocator {
    private static final long INITIAL_RETRY_DELAY_NANOS = 5 * MILLISECOND_NANOS;
    private static final long MAX_RETRY_DELAY_NANOS = 500 * MILLISECOND_NANOS;

    /** The longest delay between rounds during the time that a failover normally takes. */
    private static final long FAILOVER_ROUND_DELAY_NANOS = 60 * MILLISECOND_NANOS;

    /** A search that is this old has outlasted a normal failover, and doubts the route itself. */
    private static final long LONG_SEARCH_NANOS = SECOND_NANOS;

    private static final long SILENT_RESOLVE_DELAY_NANOS = 4 * SECOND_NANOS;
    private static final long PROBE_TIMEOUT_NANOS = 2 * SECOND_NANOS;

    /** A refused connection costs the client as much as the one to the next primary, which it would delay. */
    private static final long REDIAL_INTERVAL_NANOS = 500 * MILLISECOND_NANOS;

    private final ClientCore core;
    private final NamespaceChannel channel;
    private final List<Probe> probes = new ArrayList<>(0);
    private final LookupBackoff lookupBackoff = new LookupBackoff();
    private final StandbySchedule standbySchedule = new StandbySchedule();
    private @Nullable Route route;
    private @Nullable NodeConnection primary;
    private @Nullable ResolveCall resolveCall;

    /** Group ids increase, so no group with an id up to this one can have the namespace's name any more. */
    private long retiredGroupId;

    /** Since when calls have waited for the primary without any answer. */
    private long waitingSinceNanos = NEVER;

    private long searchStartNanos = NEVER;
    private boolean searchCausedBySilence;
    private long nextRoundNanos;
    private int roundCount;
    private long nextResolveNanos;
    private long retryNanos;
    private int rejectionCount;
    private @Nullable String lastProblem;

    PrimaryLocator(ClientCore core, NamespaceChannel channel) {
        this.core = core;
        this.channel = channel;
    }

    long getGroupId() {
        return route == null ? 0 : route.getGroupId();
    }

    @Nullable
    NodeConnection getPrimary() {
        return primary;
    }

    List<String> listMemberAddresses() {
        return route == null
                ? List.of()
                : route.getMembersList().stream()
                        .map(RouteMember::getAddress)
                        .filter(address -> !address.isEmpty())
                        .toList();
    }

    void setLastProblem(String problem) {
        lastProblem = problem;
    }

    String describeProblem() {
        if (route == null && resolveCall != null) {
            return resolveCall.describeProblem();
        }
        if (lastProblem != null) {
            return lastProblem;
        }
        return primary == null ? "no primary is known" : "no response from node " + primary.getAddress();
    }

    /** Returns the minimum time between batches of calls to the primary; see {@link SendPacer}. */
    private long getBatchIntervalNanos() {
        return primary == null ? 0 : primary.getPacer().getIntervalNanos();
    }

    boolean mayPacerHaveDelayed(Call call, long nowNanos) {
        return primary != null && primary.getPacer().mayHaveDelayed(call, nowNanos);
    }

    /** Returns true if {@code call} must wait for the primary's next batch, and then requests a wake-up for it. */
    boolean isWaitingForBatch(Call call, long nowNanos) {
        if (primary == null || !primary.isReady()) {
            return false;
        }
        long sendNanos = primary.getPacer().getNextSendNanos(call, nowNanos);
        if (sendNanos > nowNanos) {
            core.wakeAt(sendNanos);
        }
        return sendNanos > nowNanos;
    }

    /** Returns the connection on which to send now. If there is none, arranges for the channel to try again. */
    @Nullable
    NodeConnection acquirePrimary(long nowNanos) {
        if (route == null) {
            startResolve(nowNanos);
            return null;
        }
        if (waitingSinceNanos == NEVER) {
            waitingSinceNanos = nowNanos;
        }
        if (primary == null || primary.isSuspected()) {
            startSearch(nowNanos);
        }
        core.wakeAt(getNextTimerNanos(nowNanos));
        if (primary == null) {
            return null;
        }
        if (nowNanos < retryNanos) {
            core.wakeAt(retryNanos);
            return null;
        }
        primary.retain();
        long redialNanos = primary.getLastConnectNanos() + REDIAL_INTERVAL_NANOS;
        if (primary.isRefusingConnections() && route.getMembersCount() > 1 && nowNanos < redialNanos) {
            core.wakeAt(redialNanos);
            return null;
        }
        return primary.ensureConnected(nowNanos) ? primary : null;
    }

    /** Notes an answer that only a serving primary gives. */
    void onPrimaryServing(boolean attemptsInFlight, long nowNanos) {
        long silenceNanos = nowNanos - Math.min(waitingSinceNanos, nowNanos);
        waitingSinceNanos = attemptsInFlight ? nowNanos : NEVER;
        rejectionCount = 0;
        if (standbySchedule.tryStartCheck(nowNanos)
                && primary != null
                && core.getSettings().standbyConnections()
                && listMemberAddresses().size() > 1) {
            core.getConnection(getSuccessorAddress(primary)).keepOpen(StandbySchedule.KEEP_OPEN_NANOS, nowNanos);
        }
        if (searchStartNanos == NEVER || searchCausedBySilence) {
            core.recordSilence(silenceNanos, nowNanos);
            if (primary != null) {
                primary.getPacer().recordAnswer(silenceNanos, nowNanos);
            }
        }
        if (searchStartNanos != NEVER) {
            endSearch();
            lastProblem = null;
            core.wakeAt(getNextTimerNanos(nowNanos));
        }
    }

    void onRejected(Failure failure, long nowNanos) {
        lastProblem = failure.getMessage();
        // All rejections during one delay count as one. A newer route cancels the delay and the search.
        if (nowNanos >= retryNanos) {
            retryNanos = nowNanos
                    + Integer.toUnsignedLong(failure.getRetryDelayMillis()) * MILLISECOND_NANOS
                    + core.computeBackoffNanos(INITIAL_RETRY_DELAY_NANOS, rejectionCount++, MAX_RETRY_DELAY_NANOS);
        }
        startSearch(nowNanos);
        if (failure.hasRoute()) {
            offerRoute(failure.getRoute(), nowNanos);
        }
    }

    void onConnectionChanged(NodeConnection connection) {
        long nowNanos = core.getNowNanos();
        Failure failure = connection.getLastFailure();
        if (failure == null) {
            probes.forEach(probe -> probe.sendIfConnected(nowNanos));
            return;
        }
        probes.removeIf(probe -> probe.connection == connection);
        if (connection == primary) {
            lastProblem = failure.getMessage();
            // A timeout only confirms the silence, so the search keeps its round delay.
            if (searchCausedBySilence && !connection.hasTimedOut()) {
                endSearch();
            }
            channel.abandonAttempts();
        }
    }

    /** Runs only while the channel has pending calls. */
    void onTimer(long nowNanos) {
        if (route == null) {
            return;
        }
        if (searchStartNanos == NEVER && nowNanos >= getNextTimerNanos(nowNanos)) {
            // Set first, because the delay that startSearch gives the look-up depends on it.
            searchCausedBySilence = true;
            startSearch(nowNanos);
        }
        if (searchStartNanos != NEVER && nowNanos >= nextRoundNanos) {
            runSearchRound(nowNanos);
        }
        core.wakeAt(getNextTimerNanos(nowNanos));
    }

    void offerRoute(Route offered, long nowNanos) {
        Route current = route;
        if (offered.getGroupId() <= retiredGroupId
                || offered.getGroupId() < getGroupId()
                || !(offered.getNamespace().equals(channel.getName()) || offered.getGroupId() == getGroupId())) {
            return;
        }
        if (current == null) {
            adoptRoute(offered, nowNanos);
        } else if (offered.getGroupId() > current.getGroupId()) {
            retireGroup();
            offerRoute(offered, nowNanos);
        } else {
            int order = offered.getEpoch() != current.getEpoch()
                    ? Long.compare(offered.getEpoch(), current.getEpoch())
                    : Long.compare(offered.getView(), current.getView());
            if (order > 0) {
                adoptRoute(offered, nowNanos);
            } else if (order == 0 && searchStartNanos != NEVER) {
                // Addresses change without a new view. The search keeps its pace, as members may disagree about them.
                installRoute(
                        offered.getPrimary().isEmpty()
                                ? offered.toBuilder()
                                        .setPrimary(current.getPrimary())
                                        .build()
                                : offered);
            }
        }
    }

    void updateAddress(RouteMember moved) {
        if (route != null) {
            installRoute(route.toBuilder()
                    .clearMembers()
                    .addAllMembers(route.getMembersList().stream()
                            .map(member -> member.getNode().equals(moved.getNode()) ? moved : member)
                            .toList())
                    .build());
        }
    }

    /** Releases all connections of an idle channel. Its next call searches among the known members. */
    void forgetPrimary() {
        primary = null;
        waitingSinceNanos = NEVER;
        endSearch();
    }

    /** Forgets the current group, which is sealed, deleted or replaced. */
    void retireGroup() {
        Runnable failDetachedCalls = channel.detachFromGroup();
        retiredGroupId = getGroupId();
        route = null;
        primary = null;
        endSearch();
        failDetachedCalls.run();
    }

    private void adoptRoute(Route newRoute, long nowNanos) {
        if (primary != null && searchCausedBySilence) {
            primary.suspectIfSilentSince(searchStartNanos);
        }
        installRoute(newRoute);
        lookupBackoff.reset();
        standbySchedule.restart(core.getRandom(), nowNanos);
        endSearch();
        retryNanos = 0;
        rejectionCount = 0;
        waitingSinceNanos = channel.hasPendingCalls() ? nowNanos : NEVER;
        core.wakeAt(getNextTimerNanos(nowNanos));
    }

    private void installRoute(Route newRoute) {
        Route.Builder merged = newRoute.toBuilder();
        for (int index = 0; index < newRoute.getMembersCount(); index++) {
            RouteMember member = newRoute.getMembers(index);
            if (member.getAddress().isEmpty() && route != null) {
                merged.setMembers(index, member.toBuilder().setAddress(findAddress(route, member.getNode())));
            }
        }
        route = merged.build();
        String address = findAddress(route, route.getPrimary());
        NodeConnection newPrimary = address.isEmpty() ? null : core.getConnection(address);
        if (newPrimary != primary) {
            channel.abandonAttempts();
            channel.resetWindows();
            primary = newPrimary;
        }
    }

    private static String findAddress(Route route, String node) {
        return route.getMembersList().stream()
                .filter(member -> member.getNode().equals(node))
                .map(RouteMember::getAddress)
                .findFirst()
                .orElse("");
    }

    private long getNextTimerNanos(long nowNanos) {
        if (searchStartNanos != NEVER) {
            return nextRoundNanos;
        }
        return waitingSinceNanos == NEVER ? NEVER : waitingSinceNanos + getSilenceTimeoutNanos(nowNanos);
    }

    private long getSilenceTimeoutNanos(long nowNanos) {
        return Math.max(core.getSilenceTimeoutNanos(nowNanos), 2 * getBatchIntervalNanos());
    }

    private void startSearch(long nowNanos) {
        if (searchStartNanos == NEVER) {
            searchStartNanos = nowNanos;
            nextRoundNanos = nowNanos;
            delayResolve(LONG_SEARCH_NANOS / 2, nowNanos);
            roundCount = 0;
            core.wakeAt(nowNanos);
        }
    }

    private void endSearch() {
        searchStartNanos = NEVER;
        searchCausedBySilence = false;
        probes.forEach(Probe::cancel);
        probes.clear();
        if (resolveCall != null) {
            resolveCall.cancel();
            resolveCall = null;
        }
    }

    private void runSearchRound(long nowNanos) {
        for (Probe probe : List.copyOf(probes)) {
            if (nowNanos - probe.createdNanos >= PROBE_TIMEOUT_NANOS) {
                probe.cancel();
                probes.remove(probe);
            }
        }
        for (NodeConnection connection : listProbeTargets(nowNanos)) {
            if (probes.stream().noneMatch(probe -> probe.connection == connection)
                    && mayUseForProbe(connection, nowNanos)) {
                Probe probe = new Probe(connection, nowNanos);
                probes.add(probe);
                probe.sendIfConnected(nowNanos);
            }
        }
        if (nowNanos >= nextResolveNanos) {
            startResolve(nowNanos);
        }
        long searchAgeNanos = nowNanos - searchStartNanos;
        long slowPrimaryNanos = searchCausedBySilence ? core.getSilenceTimeoutNanos(nowNanos) / 4 : 0;
        long maxDelayNanos = Math.min(
                Math.max(FAILOVER_ROUND_DELAY_NANOS, Math.max(slowPrimaryNanos, searchAgeNanos / 8)),
                MAX_RETRY_DELAY_NANOS);
        // Nodes notice a broken connection within milliseconds, but silence only after their own timeout.
        long initialDelayNanos = searchCausedBySilence ? maxDelayNanos : INITIAL_RETRY_DELAY_NANOS;
        nextRoundNanos = nowNanos + core.computeBackoffNanos(initialDelayNanos, roundCount++, maxDelayNanos);
    }

    /** The member that was dialed longest ago comes first, so that each gets its turn under {@link LookupBackoff}. */
    private List<NodeConnection> listProbeTargets(long nowNanos) {
        return listProbeAddresses(nowNanos).stream()
                .map(core::getConnection)
                .filter(connection -> connection != primary)
                .sorted(Comparator.comparingLong(NodeConnection::getLastConnectNanos))
                .toList();
    }

    private boolean mayUseForProbe(NodeConnection connection, long nowNanos) {
        return !connection.isInactive() || !isPrimarySilent() || lookupBackoff.tryAcquireConnection(nowNanos);
    }

    /** False if the primary has refused a connection or a call, which shows that the network works. */
    private boolean isPrimarySilent() {
        return searchCausedBySilence || (primary != null && primary.isSuspected() && primary.hasTimedOut());
    }

    /**
     * Each probed member costs a connection, which all clients of the primary open at once. So at first only the member
     * after the primary is asked, which is the primary of the next view.
     */
    private List<String> listProbeAddresses(long nowNanos) {
        List<String> addresses = listMemberAddresses();
        if (primary == null
                || !(searchCausedBySilence || primary.isSuspected())
                || nowNanos - searchStartNanos >= 3 * getSilenceTimeoutNanos(nowNanos)) {
            return addresses;
        }
        String successor = getSuccessorAddress(primary);
        return core.getConnection(successor).isSuspected() ? addresses : List.of(successor);
    }

    private String getSuccessorAddress(NodeConnection member) {
        List<String> addresses = listMemberAddresses();
        return addresses.get((addresses.indexOf(member.getAddress()) + 1) % addresses.size());
    }

    /** A look-up usually costs a connection, so it waits longer if the cause may be congestion. */
    private void delayResolve(long delayNanos, long nowNanos) {
        nextResolveNanos = nowNanos + (isPrimarySilent() ? SILENT_RESOLVE_DELAY_NANOS : delayNanos);
    }

    /** Asks any node for the route: at first use, and when all known members may have moved. */
    private void startResolve(long nowNanos) {
        if (resolveCall != null) {
            return;
        }
        delayResolve(LONG_SEARCH_NANOS, nowNanos);
        Completion completion = Completion.of(
                response -> {
                    resolveCall = null;
                    channel.offerRoute(response.getRoute());
                },
                failure -> {
                    resolveCall = null;
                    lastProblem = failure.getMessage();
                    if (route == null && failure.getCode() != FailureCode.UNAVAILABLE) {
                        channel.failAllCalls(failure);
                    }
                    channel.sendCalls();
                });
        boolean connectedFirst =
                route == null || (isPrimarySilent() && nowNanos - searchStartNanos < 3 * SILENT_RESOLVE_DELAY_NANOS);
        resolveCall = new ResolveCall(core, channel.getName(), retiredGroupId, connectedFirst, completion);
        resolveCall.start();
    }

    /** One locate_primary request. A member may hold it until a view change has ended. */
    private final class Probe implements RequestTable.Receiver {
        private final NodeConnection connection;
        private final long createdNanos;
        private long requestId;

        Probe(NodeConnection connection, long createdNanos) {
            this.connection = connection;
            this.createdNanos = createdNanos;
        }

        void sendIfConnected(long nowNanos) {
            if (requestId == 0 && connection.ensureConnected(nowNanos)) {
                Request.Builder request =
                        Request.newBuilder().setGroupId(getGroupId()).setLocatePrimary(Empty.getDefaultInstance());
                if (route != null && primary != null) {
                    request.setKnownView(
                            KnownView.newBuilder().setEpoch(route.getEpoch()).setView(route.getView()));
                }
                requestId = connection.sendRequest(request, this, nowNanos);
            }
        }

        void cancel() {
            connection.releaseRequest(requestId);
        }

        @Override
        public void onResponse(Response response, long nowNanos) {
            cancel();
            probes.remove(this);
            Route offered = response.hasFailure() ? response.getFailure().getRoute() : response.getRoute();
            if (response.getFailure().getCode() == FailureCode.NAMESPACE_NOT_FOUND) {
                retireGroup();
            } else if (response.hasRoute() && isPrimaryOfEarlierView(offered, nowNanos)) {
                adoptRoute(offered, nowNanos);
            } else {
                offerRoute(offered, nowNanos);
            }
            channel.sendCalls();
        }

        /** An isolated member can report a view that never forms, while the majority serves in an earlier one. */
        private boolean isPrimaryOfEarlierView(Route offered, long nowNanos) {
            return route != null
                    && nowNanos - searchStartNanos >= LONG_SEARCH_NANOS
                    && offered.getGroupId() == route.getGroupId()
                    && offered.getEpoch() == route.getEpoch()
                    && offered.getView() < route.getView()
                    && findAddress(offered, offered.getPrimary()).equals(connection.getAddress());
        }
    }
}

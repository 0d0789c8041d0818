package io.viewstamp.management.detector;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.ManagerSettings;
import io.viewstamp.management.Traffic;
import io.viewstamp.management.Watch;
import io.viewstamp.management.transport.Messenger;
import io.viewstamp.management.wire.Envelope;
import io.viewstamp.management.wire.Heartbeat;
import io.viewstamp.management.wire.LoopLoad;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Heartbeats by subscription. The nodes of a primary and of its backups ask each other for fast heartbeats, and their other
 * peers for slow ones. Each heartbeat promises when the next one follows, and the receiver's deadline derives from that promise, so
 * the two sides need not agree on who is primary.
 *
 * <p>Heartbeats decide for idle groups. The replicas' traffic replaces a few late heartbeats, and a primary's node whose traffic
 * stops gets a {@link TrafficProbe}. Each late heartbeat or response, and so each false suspicion, lengthens that peer's next deadlines.
 *
 * <p>A link that works in one direction only fails at both ends, because heartbeats say whether their receiver's are overdue.
 */
public final class FailureDetector {
    private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);
    private static final long SYNC_STALL_TIMEOUT_NANOS = SECONDS.toNanos(2);
    private static final long LOOP_STALL_TIMEOUT_NANOS = SECONDS.toNanos(1);
    private static final long NOTABLE_SYNC_NANOS = MILLISECONDS.toNanos(50);
    private static final int NOTABLE_LOOP_DELAY_MILLIS = 20;

    private static final int TICKS_PER_FAILURE_TIMEOUT = 4;
    private static final int POLLS_PER_TICK = 8;
    private static final int MIN_STALL_POLLS = 3;
    private static final int STALL_TO_DELAY_RATIO = 2;
    private static final int SLOW_INTERVAL_TICKS = 10;
    private static final int URGENT_INTERVAL_TICKS = 3;
    private static final int PAUSE_GRACE_TICKS = 10;

    /** The silence after which a slow watch fails and a subscription lapses; it covers setting up a connection. */
    private static final int SLOW_TIMEOUT_TICKS = 30;

    private final class Peer {
        final String name;
        final DelayPeaks delay = new DelayPeaks();
        final TrafficProbe probe = new TrafficProbe();
        final SyncHistory syncs = new SyncHistory();
        boolean loopStalled;
        boolean respondsToProbes;
        boolean watched;
        Watch urgency = Watch.SLOW;
        boolean failed;
        long deadlineNanos;
        boolean stalled;

        /** True from a missed deadline until the next heartbeat. It never follows from the peer's verdict on this node. */
        boolean overdue;

        /** The interval that the last heartbeat promised, or 0. */
        long promisedNanos;

        long lastHeartbeatNanos;

        /** The interval that the last heartbeat asked for, or 0. */
        long requestedNanos;

        /** The result of the peer's {@link #computeTypicalDelay}; negative if it reports none. */
        long reportedDelayNanos = -1;

        /** Null for a node before 0.5.0. */
        @Nullable
        LoopLoad load;

        /** Traffic of the peer's replicas arrived after this time. */
        long lastTrafficNanos = host.getNanoTime() - slowTimeoutNanos;

        long lastPollNanos = lastTrafficNanos;

        /** A node near its limit is saturated only in some of its heartbeats. */
        long saturatedUntilNanos = lastTrafficNanos;

        long nextSendTick;
        long sentCapacityVersion;

        Peer(String name) {
            this.name = name;
        }

        boolean hasCurrentHeartbeat(long nowNanos) {
            return promisedNanos > 0 && nowNanos - deadlineNanos < 0;
        }

        boolean isStarved() {
            return load != null && load.getStarved();
        }
    }

    private final ManagerHost host;
    private final Messenger messenger;
    private final NodeConditions conditions;
    private final Consumer<String> onVerdictChanged;
    private final long tickNanos;
    private final long minStallNanos;
    private final long slowTimeoutNanos;
    private final Map<String, Peer> peers = new LinkedHashMap<>();
    private final DelayPeaks ownDelay = new DelayPeaks();
    private final SyncHistory ownSyncs = new SyncHistory();
    private final LoadMonitor loadMonitor;
    private final String ownName;
    private Set<String> slowNodes = Set.of();
    private long typicalDelayNanos;
    private long tickCount;
    private long nextTickNanos;
    private long nextPollNanos;
    private long pauseEndNanos;
    private long pollCount;

    /** Calls {@code onVerdictChanged} when {@link #isFailed} or {@link #isWatched} changes for a node. */
    public FailureDetector(
            ManagerSettings settings,
            ManagerHost host,
            Messenger messenger,
            NodeConditions conditions,
            Consumer<String> onVerdictChanged) {
        this.host = host;
        ownName = settings.name();
        loadMonitor = new LoadMonitor(host);
        this.messenger = messenger;
        this.conditions = conditions;
        this.onVerdictChanged = onVerdictChanged;
        tickNanos = MILLISECONDS.toNanos(settings.failureTimeout().toMillis() / TICKS_PER_FAILURE_TIMEOUT);
        minStallNanos = MIN_STALL_POLLS * tickNanos / POLLS_PER_TICK;
        slowTimeoutNanos = SLOW_TIMEOUT_TICKS * tickNanos;
    }

    public void start() {
        nextTickNanos = host.getNanoTime();
        nextPollNanos = nextTickNanos;
        pauseEndNanos = nextTickNanos;
        loadMonitor.start(nextTickNanos);
        runTimer(nextTickNanos);
    }

    public boolean isWatched(String node) {
        Peer peer = peers.get(node);
        return peer != null && peer.watched;
    }

    public boolean isFailed(String node) {
        Peer peer = peers.get(node);
        return peer != null && peer.failed;
    }

    /** Returns true if the heartbeats of {@code node} arrive in time, and report a stalled disk, or a stalled or starved event loop. */
    public boolean isReportingStall(String node) {
        Peer peer = peers.get(node);
        return peer != null && (peer.stalled || peer.isStarved()) && peer.hasCurrentHeartbeat(host.getNanoTime());
    }

    /** As {@link #isReportingStall}, for a starved loop alone. */
    public boolean isReportingStarvation(String node) {
        Peer peer = peers.get(node);
        return peer != null && !peer.stalled && isReportingStall(node);
    }

    public LoopLoad getOwnLoad() {
        return loadMonitor.getLoad();
    }

    /** Returns true for a running node with a slow disk or a starved loop, which a group without a fast quorum still uses. */
    public boolean isSlowNode(String node) {
        return slowNodes.contains(node);
    }

    /** Returns true if this node's own heartbeats make its peers consider it failed. */
    public boolean isOwnNodeStalled() {
        return isStall(host.getSyncStallNanos(), host.getLoopStallNanos())
                || getOwnLoad().getStarved();
    }

    /**
     * Replaces the set of watched nodes.
     *
     * @param initiallyFailed the verdict on a newly watched node until its first heartbeat
     */
    public void setWatches(Map<String, Watch> watches, Predicate<String> initiallyFailed) {
        long nowNanos = host.getNanoTime();
        for (Peer peer : peers.values()) {
            if (peer.watched && !watches.containsKey(peer.name)) {
                peer.watched = false;
                peer.urgency = Watch.SLOW;
                peer.failed = false;
                peer.overdue = false;
                onVerdictChanged.accept(peer.name);
            }
        }
        watches.forEach((node, urgency) -> {
            Peer peer = peers.computeIfAbsent(node, Peer::new);
            boolean accelerated = urgency != Watch.SLOW && peer.urgency == Watch.SLOW;
            peer.urgency = urgency;
            if (!peer.watched) {
                peer.watched = true;
                peer.failed = initiallyFailed.test(node);
                peer.deadlineNanos = nowNanos + slowTimeoutNanos;
                sendHeartbeat(peer);
                onVerdictChanged.accept(node);
            } else if (accelerated) {
                // The peer answers a faster request at once, so a primary that is already down is found quickly.
                long deadlineNanos = nowNanos + computeTimeout(peer, tickNanos, nowNanos);
                if (peer.promisedNanos > 0 && deadlineNanos - peer.deadlineNanos < 0) {
                    peer.deadlineNanos = deadlineNanos;
                }
                sendHeartbeat(peer);
            }
        });
    }

    public void onHeartbeat(String sender, Heartbeat heartbeat) {
        host.onCapacityReport(sender, heartbeat.getCapacityReport());
        if (heartbeat.hasCondition()) {
            conditions.putReport(sender, heartbeat.getCondition());
        }
        long nowNanos = host.getNanoTime();
        Peer peer = peers.computeIfAbsent(sender, Peer::new);
        if (peer.promisedNanos == tickNanos) {
            peer.delay.addSample(nowNanos - peer.lastHeartbeatNanos - peer.promisedNanos, nowNanos);
        }
        peer.respondsToProbes = heartbeat.getCause() != Heartbeat.Cause.CAUSE_UNSPECIFIED;
        peer.probe.cancel();
        if (heartbeat.getCause() == Heartbeat.Cause.PROBE_RESPONSE) {
            peer.delay.addSample(peer.probe.recordResponse(heartbeat.getProbeNanos(), nowNanos), nowNanos);
        }
        long previousRequestNanos = getRequestedNanos(peer, nowNanos);
        peer.lastHeartbeatNanos = nowNanos;
        peer.reportedDelayNanos = heartbeat.hasTypicalDelayMillis() ? toNanos(heartbeat.getTypicalDelayMillis()) : -1;
        peer.promisedNanos = toNanos(heartbeat.getIntervalMillis());
        peer.requestedNanos = toNanos(heartbeat.getRequestedIntervalMillis());
        peer.deadlineNanos = nowNanos + computeTimeout(peer, peer.promisedNanos, nowNanos);
        boolean stalled = isStall(toNanos(heartbeat.getSyncStallMillis()), toNanos(heartbeat.getLoopStallMillis()));
        peer.stalled = stalled;
        boolean wasStarved = peer.isStarved();
        peer.load = heartbeat.hasLoopLoad() ? heartbeat.getLoopLoad() : null;
        if (heartbeat.getLoopLoad().getSaturated()) {
            peer.saturatedUntilNanos = nowNanos + slowTimeoutNanos;
        }
        peer.loopStalled = isStall(0, toNanos(heartbeat.getLoopStallMillis()));
        peer.syncs.addSample(toNanos(heartbeat.getSyncStallMillis()), heartbeat.getSyncCount(), nowNanos);
        boolean syncStalled = isStall(toNanos(heartbeat.getSyncStallMillis()), 0);
        // A pause of this node explains the peer's verdict, which its next heartbeat withdraws.
        boolean unheard = heartbeat.getReceiverOverdue()
                && nowNanos - pauseEndNanos > PAUSE_GRACE_TICKS * tickNanos
                && nowNanos - nextTickNanos < 2 * tickNanos;
        if (peer.isStarved() && !wasStarved) {
            // A group without a fast quorum must not see the failure first.
            updateSlowNodes(nowNanos);
        }
        if (stalled) {
            setFailed(peer, true, syncStalled ? "its disk is stalled" : "its event loop is stalled");
        } else if (peer.isStarved()) {
            setFailed(peer, true, "an event loop is starved of CPU time");
        } else {
            setFailed(peer, unheard, "it receives no heartbeats from this node");
        }
        boolean wasOverdue = peer.overdue;
        peer.overdue = false;
        if (heartbeat.getCause() == Heartbeat.Cause.PROBE) {
            sendHeartbeat(peer, Heartbeat.Cause.PROBE_RESPONSE, heartbeat.getProbeNanos());
        } else if (wasOverdue
                || (peer.requestedNanos > 0
                        && (previousRequestNanos == 0 || peer.requestedNanos < previousRequestNanos))) {
            sendHeartbeat(peer);
        }
    }

    /** The peer may have restarted and forgotten this node's subscription. */
    public void onPeerConnected(String node) {
        Peer peer = peers.get(node);
        if (peer != null) {
            sendHeartbeat(peer);
        }
    }

    public void onPeerRefused(String node) {
        Peer peer = peers.get(node);
        if (peer != null) {
            // The downtime of a process is no sample of its delays, and its next run subscribes again.
            peer.promisedNanos = 0;
            peer.requestedNanos = 0;
            setFailed(peer, true, "it refused a connection");
        }
    }

    private void runTimer(long dueNanos) {
        long nowNanos = host.getNanoTime();
        compensateOwnDelay(nowNanos - dueNanos, nowNanos);
        loadMonitor.addPause(nowNanos - dueNanos);
        if (loadMonitor.takeSampleIfDue(nowNanos, () -> listPeerLoads(nowNanos))) {
            peers.values().forEach(this::sendHeartbeat);
        }
        if (nowNanos - nextTickNanos >= 0) {
            tickCount++;
            typicalDelayNanos = computeTypicalDelay(null, nowNanos);
            nextTickNanos = nowNanos + tickNanos;
            peers.values().removeIf(peer -> !peer.watched && getRequestedNanos(peer, nowNanos) == 0);
            updateSlowNodes(nowNanos);
            for (Peer peer : peers.values()) {
                if (!isProbed(peer)) {
                    pollTraffic(peer, nowNanos);
                }
                if (tickCount >= peer.nextSendTick || peer.sentCapacityVersion != host.getCapacityReportVersion()) {
                    sendHeartbeat(peer);
                }
            }
        }
        long nextDueNanos = runProbes(nowNanos);
        for (Peer peer : List.copyOf(peers.values())) {
            if (!peer.watched || peer.overdue) {
                continue;
            }
            if (nowNanos - peer.deadlineNanos >= 0) {
                extendDeadlineByTraffic(peer, nowNanos);
            }
            if (nowNanos - peer.deadlineNanos >= 0) {
                peer.overdue = true;
                suspectPeer(peer, "its heartbeat timed out", nowNanos);
                sendHeartbeat(peer);
            } else if (peer.deadlineNanos - nextDueNanos < 0) {
                nextDueNanos = peer.deadlineNanos;
            }
        }
        long scheduledNanos = nextDueNanos;
        host.schedule(Math.max(0, scheduledNanos - host.getNanoTime()), () -> runTimer(scheduledNanos));
    }

    private Traffic pollTraffic(Peer peer, long nowNanos) {
        Traffic traffic = host.pollTraffic(peer.name);
        if (traffic == Traffic.RECEIVED) {
            peer.lastTrafficNanos = peer.lastPollNanos;
        }
        peer.lastPollNanos = nowNanos;
        return traffic;
    }

    /** One lost packet delays all heartbeats behind it. Only they report a stalled disk, so the extension is limited. */
    private void extendDeadlineByTraffic(Peer peer, long nowNanos) {
        long remainingNanos = Math.min(
                peer.lastTrafficNanos - nowNanos + computeTimeout(peer, tickNanos, nowNanos),
                peer.lastHeartbeatNanos - nowNanos + slowTimeoutNanos);
        if (remainingNanos > 0 && peer.promisedNanos > 0) {
            peer.deadlineNanos = nowNanos + remainingNanos;
        }
    }

    private void suspectPeer(Peer peer, String cause, long nowNanos) {
        long silenceNanos = Math.min(nowNanos - peer.lastHeartbeatNanos, nowNanos - peer.lastTrafficNanos);
        setFailed(peer, true, cause + " after a silence of " + toMillis(silenceNanos) + " ms");
    }

    private static boolean isProbed(Peer peer) {
        return peer.urgency == Watch.PRIMARY && !peer.failed && peer.respondsToProbes;
    }

    private List<LoopLoad> listPeerLoads(long nowNanos) {
        return peers.values().stream()
                .filter(peer -> peer.hasCurrentHeartbeat(nowNanos))
                .map(peer -> peer.load)
                .filter(Objects::nonNull)
                .toList();
    }

    private void updateSlowNodes(long nowNanos) {
        Set<String> nodes = new HashSet<>();
        ownSyncs.addSample(host.getSyncStallNanos(), host.getSyncCount(), nowNanos);
        if (ownSyncs.isSlow(nowNanos) || getOwnLoad().getStarved()) {
            nodes.add(ownName);
        }
        for (Peer peer : peers.values()) {
            boolean running = peer.hasCurrentHeartbeat(nowNanos) && !peer.loopStalled;
            if (running && (peer.syncs.isSlow(nowNanos) || peer.isStarved())) {
                nodes.add(peer.name);
            }
        }
        if (!nodes.equals(slowNodes)) {
            slowNodes = Set.copyOf(nodes);
            host.onSlowNodesChanged(slowNodes);
        }
    }

    /** Returns the next time at which a tick, a poll or a probe is due. */
    private long runProbes(long nowNanos) {
        boolean pollDue = nowNanos - nextPollNanos >= 0;
        if (pollDue) {
            pollCount++;
            nextPollNanos = nowNanos + tickNanos / POLLS_PER_TICK;
        }
        long delayNanos = Math.min(nextTickNanos - nowNanos, nextPollNanos - nowNanos);
        for (Peer peer : List.copyOf(peers.values())) {
            if (!isProbed(peer)) {
                peer.probe.cancel();
                continue;
            }
            // On most links, a gap as short as one poll interval is usual.
            boolean isPolled = pollDue && (pollCount % 2 == 0 || peer.probe.hasContinuousTraffic());
            if (isPolled && peer.probe.onPoll(pollTraffic(peer, nowNanos), nowNanos)) {
                sendHeartbeat(peer, Heartbeat.Cause.PROBE, nowNanos);
            }
            if (peer.probe.isPending()) {
                long remainingNanos = peer.probe.getDeadlineNanos(computeToleratedStall(peer, nowNanos)) - nowNanos;
                if (remainingNanos > 0) {
                    delayNanos = Math.min(delayNanos, remainingNanos);
                } else {
                    suspectPeer(peer, "its traffic stopped and a probe timed out", nowNanos);
                }
            }
        }
        return nowNanos + delayNanos;
    }

    /**
     * A stall is tolerated while other nodes have such delays too, because a view change would then gain nothing. Delays that
     * three quarters of the peers do not see, such as those of this node's start, do not count. The suspect's own delays do,
     * since a starved node reports itself. A saturated node has the whole failure timeout: its first long collection comes
     * without an earlier delay, and its load would saturate its successor too.
     */
    private long computeToleratedStall(Peer suspect, long nowNanos) {
        long[] reportsNanos = peers.values().stream()
                .filter(peer -> !peer.equals(suspect) && !peer.failed && peer.reportedDelayNanos >= 0)
                .mapToLong(peer -> peer.reportedDelayNanos)
                .sorted()
                .toArray();
        long limitNanos = reportsNanos.length == 0 ? Long.MAX_VALUE : reportsNanos[3 * reportsNanos.length / 4];

        long typicalNanos = Math.min(computeTypicalDelay(suspect, nowNanos), limitNanos);
        // The measured delays of the suspect include the pauses of this node.
        long suspectNanos = suspect.delay.getTolerableNanos(nowNanos) - ownDelay.getCurrentNanos(nowNanos);
        long minNanos =
                suspect.saturatedUntilNanos - nowNanos > 0 ? TICKS_PER_FAILURE_TIMEOUT * tickNanos : minStallNanos;
        long learnedNanos = STALL_TO_DELAY_RATIO * Math.max(typicalNanos, suspectNanos);
        return Math.max(minNanos, Math.min(learnedNanos, DelayPeaks.MAX_DELAY_NANOS));
    }

    /** Returns the recent peak delay of this node, or that of its median peer if it is larger. */
    private long computeTypicalDelay(@Nullable Peer excluded, long nowNanos) {
        long[] peaksNanos = peers.values().stream()
                .filter(peer -> !peer.equals(excluded) && peer.urgency == Watch.PRIMARY)
                .mapToLong(peer -> peer.delay.getCurrentNanos(nowNanos))
                .sorted()
                .toArray();
        return Math.max(
                ownDelay.getCurrentNanos(nowNanos), peaksNanos.length == 0 ? 0 : peaksNanos[peaksNanos.length / 2]);
    }

    /** Heartbeats may wait unread while this node does not run, so that time never counts against a peer. */
    private void compensateOwnDelay(long delayNanos, long nowNanos) {
        ownDelay.addSample(delayNanos, nowNanos);
        if (delayNanos < tickNanos / 10) {
            return;
        }
        boolean paused = delayNanos > 2 * tickNanos;
        pauseEndNanos = paused ? nowNanos : pauseEndNanos;
        for (Peer peer : peers.values()) {
            peer.probe.extendDeadline(delayNanos);
            long fullTimeoutNanos = computeTimeout(peer, peer.promisedNanos, nowNanos);
            long extendedNanos = peer.deadlineNanos + delayNanos - nowNanos;
            // Restarting the timeout of a slow watch would let recurring pauses hide a failure.
            long remainingNanos =
                    paused ? Math.max(extendedNanos, computeTimeout(peer, tickNanos, nowNanos)) : extendedNanos;
            peer.deadlineNanos = nowNanos + Math.min(remainingNanos, fullTimeoutNanos);
        }
    }

    /** The timeout is four intervals, until delays of the peer or of this node exceed half of it. */
    private long computeTimeout(Peer peer, long intervalNanos, long nowNanos) {
        if (intervalNanos == 0) {
            return slowTimeoutNanos;
        }
        long peakNanos = Math.max(peer.delay.getLongTermNanos(nowNanos), ownDelay.getLongTermNanos(nowNanos));
        long baseNanos = Math.min(TICKS_PER_FAILURE_TIMEOUT * intervalNanos, intervalNanos + slowTimeoutNanos / 2);
        return Math.max(baseNanos, intervalNanos + Math.min(peakNanos * 3 / 2, DelayPeaks.MAX_DELAY_NANOS));
    }

    private long getRequestedNanos(Peer peer, long nowNanos) {
        return nowNanos - peer.lastHeartbeatNanos > slowTimeoutNanos ? 0 : peer.requestedNanos;
    }

    private void sendHeartbeat(Peer peer) {
        sendHeartbeat(peer, Heartbeat.Cause.TIMER, 0);
    }

    private void sendHeartbeat(Peer peer, Heartbeat.Cause cause, long probeNanos) {
        long intervalTicks = SLOW_INTERVAL_TICKS;
        long requestedNanos = getRequestedNanos(peer, host.getNanoTime());
        if (requestedNanos > 0) {
            intervalTicks = Math.clamp(requestedNanos / tickNanos, 1, SLOW_INTERVAL_TICKS);
        }
        // Heartbeats come more often than promised while the peer's return, a slow disk or a late loop has to be
        // noticed soon.
        boolean urgent = peer.failed
                || host.getLastSyncNanos() > NOTABLE_SYNC_NANOS
                || getOwnLoad().getDelayMillis() > NOTABLE_LOOP_DELAY_MILLIS;
        peer.nextSendTick = tickCount + (urgent ? Math.min(intervalTicks, URGENT_INTERVAL_TICKS) : intervalTicks);
        long ownRequestTicks = peer.urgency == Watch.SLOW ? SLOW_INTERVAL_TICKS : 1;
        Heartbeat.Builder heartbeat = Heartbeat.newBuilder()
                .setCause(cause)
                .setProbeNanos(probeNanos)
                .setReceiverOverdue(peer.overdue && peer.promisedNanos > 0)
                .setTypicalDelayMillis(toMillis(typicalDelayNanos))
                .setIntervalMillis(toMillis(intervalTicks * tickNanos))
                .setRequestedIntervalMillis(peer.watched ? toMillis(ownRequestTicks * tickNanos) : 0)
                .setSyncStallMillis(toMillis(host.getSyncStallNanos()))
                .setSyncCount(host.getSyncCount())
                .setLastSyncMillis(toMillis(host.getLastSyncNanos()))
                .setCapacityReport(host.getCapacityReport())
                .setLoopLoad(getOwnLoad())
                .setCondition(conditions.getOwnCondition())
                .setLoopStallMillis(toMillis(host.getLoopStallNanos()));
        peer.sentCapacityVersion = host.getCapacityReportVersion();
        messenger.send(peer.name, Envelope.newBuilder().setHeartbeat(heartbeat));
    }

    private void setFailed(Peer peer, boolean failed, String cause) {
        if (!peer.watched || peer.failed == failed) {
            return;
        }
        peer.failed = failed;
        if (failed) {
            LOG.info("Node {} is unreachable: {}", peer.name, cause);
        } else {
            LOG.info("Node {} is reachable", peer.name);
        }
        onVerdictChanged.accept(peer.name);
    }

    private static boolean isStall(long syncStallNanos, long loopStallNanos) {
        return syncStallNanos >= SYNC_STALL_TIMEOUT_NANOS || loopStallNanos >= LOOP_STALL_TIMEOUT_NANOS;
    }

    private static long toNanos(int millis) {
        return MILLISECONDS.toNanos(Integer.toUnsignedLong(millis));
    }

    private static int toMillis(long nanos) {
        return Math.clamp(NANOSECONDS.toMillis(nanos), 0, Integer.MAX_VALUE);
    }
}

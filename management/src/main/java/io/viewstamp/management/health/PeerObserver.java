package io.viewstamp.management.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.Member.State;
import io.viewstamp.management.detector.FailureDetector;
import io.viewstamp.management.gossip.Membership;
import io.viewstamp.management.health.PeerRecord.ProcessDelays;
import io.viewstamp.management.wire.Complaint;
import io.viewstamp.management.wire.Heartbeat;
import io.viewstamp.management.wire.LoopLoad;
import io.viewstamp.management.wire.MemberEntry;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures the nodes that the failure detector watches. Each delay is compared with
 * the median of the other peers, so an observer that is slow itself, or is part of an overloaded cluster, complains about none.
 */
final class PeerObserver {
    /** A median delay above this means that this node or most of its peers are overloaded. */
    private static final long OVERLOAD_DELAY_NANOS = MILLISECONDS.toNanos(200);

    /** A longer delay that is no sickness is a backlog, of an overloaded peer or of most nodes. */
    private static final long BACKLOG_DELAY_NANOS = MILLISECONDS.toNanos(100);

    /** In events per second. A smaller increase overloads no healthy node. */
    private static final long OVERLOAD_RATE_MARGIN = 2_000;

    private static final int RATE_SMOOTHING_DIVISOR = 16;

    /** A probe and its response wait for each loop several times. */
    private static final int ROUND_TRIP_TO_LOOP_DELAY_RATIO = 4;

    private final ManagerHost host;
    private final Membership membership;
    private final FailureDetector detector;
    private final long replacementTimeoutNanos;
    private final Map<String, PeerRecord> records = new TreeMap<>();
    private final SyncSamples ownSyncSamples = new SyncSamples();
    private final DelayScore ownSyncs;

    PeerObserver(ManagerHost host, Membership membership, FailureDetector detector, long replacementTimeoutNanos) {
        this.host = host;
        this.membership = membership;
        this.detector = detector;
        this.replacementTimeoutNanos = replacementTimeoutNanos;
        ownSyncs = new DelayScore(PeerRecord.SYNC_MARGIN_NANOS, host.getNanoTime());
    }

    List<Complaint> listComplaints() {
        return records.values().stream()
                .map(PeerRecord::getComplaint)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns true if {@code node} has had slow samples lately, even too few for a complaint. */
    boolean hasRecentSlowSample(String node) {
        PeerRecord record = records.get(node);
        return record != null
                && (record.getDelays().responses.hasRecentSlowSample()
                        || record.getDelays().syncs.hasRecentSlowSample());
    }

    boolean isMedianPeerOverloaded() {
        return computeMedian(listDelays(null, delays -> delays.responses.getSmoothedNanos())) > OVERLOAD_DELAY_NANOS;
    }

    int getPeerCount() {
        return records.size();
    }

    void onProbeResponse(String node, long sentNanos) {
        PeerRecord record = records.get(node);
        if (record != null) {
            record.getDelays().probes.onResponse(sentNanos, host.getNanoTime());
        }
    }

    void onHeartbeat(String node, Heartbeat heartbeat) {
        PeerRecord record = records.get(node);
        if (record == null) {
            return;
        }
        long nowNanos = host.getNanoTime();
        ProcessDelays delays = record.getDelays();
        delays.probes.onHeartbeat(nowNanos);
        delays.load = heartbeat.getLoopLoad();
        delays.reportsLoad = heartbeat.hasLoopLoad();
        long syncNanos = delays.syncSamples.extractDurationNanos(heartbeat);
        if (syncNanos >= 0) {
            delays.syncs.addDelay(syncNanos, nowNanos);
        }
        // The median is computed only for the few samples that could exceed it.
        boolean slow = syncNanos > PeerRecord.SYNC_MARGIN_NANOS
                && delays.syncs.exceedsReference(syncNanos, computeSyncReference(record));
        delays.syncs.addSample(slow, nowNanos);
    }

    void advanceTime(long elapsedNanos) {
        long nowNanos = host.getNanoTime();
        updateRecords(nowNanos);
        long ownSyncNanos = ownSyncSamples.extractDurationNanos(
                host.getSyncStallNanos(), host.getLastSyncNanos(), host.getSyncCount());
        if (ownSyncNanos >= 0) {
            ownSyncs.addDelay(ownSyncNanos, nowNanos);
        }
        // A stall of this node delays all responses, so all of them enter the references before any is judged.
        Map<String, Long> delaysByNode = new TreeMap<>();
        for (PeerRecord record : records.values()) {
            long delayNanos = record.getDelays().probes.pollDelayNanos(nowNanos);
            if (delayNanos >= 0) {
                record.getDelays().responses.addDelay(delayNanos, nowNanos);
                delaysByNode.put(record.name, delayNanos);
            }
        }
        // A complaint needs as many samples of the references as of its subject.
        boolean isComplaintNear = records.values().stream()
                .anyMatch(record -> record.getDelays().responses.isAboutToBeSlow());
        for (PeerRecord record : records.values()) {
            Long delayNanos = delaysByNode.get(record.name);
            if (delayNanos != null) {
                judgeResponseDelay(record, delayNanos, nowNanos);
            }
            // Starvation is no outage: the probes continue, and lead to a complaint with a probation.
            boolean failed = detector.isFailed(record.name) && !detector.isReportingStarvation(record.name);
            State state = membership.getState(record.name);
            ProcessDelays delays = record.getDelays();
            // A score that no sample can lower any more must still expire.
            if (state == State.DEAD) {
                delays.responses.addSample(false, nowNanos);
                delays.syncs.addSample(false, nowNanos);
            }
            record.advanceTime(elapsedNanos, failed, detector.isReportingStall(record.name), state, nowNanos);
            // The detector fails a starved node during each of its stalls, so only a longer outage ends the probes.
            boolean urgent = isComplaintNear || delays.responses.hasRecentSlowSample();
            if (!record.isInOutage() && delays.probes.tryStartProbe(urgent, nowNanos)) {
                host.sendLinkProbe(record.name, delays.probes.getConnectionIndex(), nowNanos);
            }
        }
    }

    /** Release 0.3.0 publishes no health report and answers no probe, so its nodes are not observed. */
    private void updateRecords(long nowNanos) {
        records.values().removeIf(record -> !detector.isWatched(record.name));
        for (MemberEntry entry : membership.getEntries()) {
            String node = entry.getName();
            if (!entry.hasHealth()) {
                records.remove(node);
            } else if (detector.isWatched(node)) {
                records.computeIfAbsent(
                                node,
                                _ -> new PeerRecord(node, entry.getProcessId(), replacementTimeoutNanos, nowNanos))
                        .setProcessId(entry.getProcessId(), nowNanos);
            }
        }
    }

    private void judgeResponseDelay(PeerRecord record, long delayNanos, long nowNanos) {
        ProcessDelays delays = record.getDelays();
        // Many probes of a starved node happen to arrive shortly before it runs.
        boolean slow = delays.load.getStarved() && delays.load.getShortOfCpu();
        if (delayNanos <= PeerRecord.RESPONSE_MARGIN_NANOS) {
            delays.sustainedRate += (delays.load.getEventsPerSecond() - delays.sustainedRate) / RATE_SMOOTHING_DIVISOR;
        } else {
            slow |= delays.reportsLoad
                    && !delays.load.getSaturated()
                    && !isLoadSurging(record)
                    && exceedsOtherPeers(record, delayNanos, nowNanos)
                    && !isExplainedByBusyLoops(record, delayNanos);
        }
        delays.responses.addSample(slow, nowNanos);
        if (!delays.responses.hasRecentSlowSample()) {
            delays.probes.selectNextConnection();
        }
    }

    /** While the median peer has a backlog too, the one with the most load has the longest, and so would its successor. */
    private boolean exceedsOtherPeers(PeerRecord record, long delayNanos, long nowNanos) {
        long referenceNanos = computeMedian(listDelays(record, other -> other.responses.getPeakNanos(nowNanos)));
        return referenceNanos <= BACKLOG_DELAY_NANOS
                && record.getDelays().responses.exceedsReference(delayNanos, referenceNanos);
    }

    /** Returns true if the peer's event rate far exceeds both that of the other peers and what it has sustained. */
    private boolean isLoadSurging(PeerRecord record) {
        LoopLoad load = record.getDelays().load;
        long medianRate = computeMedian(records.values().stream()
                .filter(other -> !other.equals(record))
                .mapToLong(other -> other.getDelays().load.getEventsPerSecond()));
        long referenceRate = Math.max(medianRate, record.getDelays().sustainedRate);
        return !load.getStarved() && load.getEventsPerSecond() > referenceRate * 3 / 2 + OVERLOAD_RATE_MARGIN;
    }

    /** Returns true if loops at either end that have enough CPU time are late enough to explain {@code delayNanos}. */
    private boolean isExplainedByBusyLoops(PeerRecord record, long delayNanos) {
        long busyDelayNanos = getBusyDelayNanos(record.getDelays().load) + getBusyDelayNanos(detector.getOwnLoad());
        return delayNanos <= ROUND_TRIP_TO_LOOP_DELAY_RATIO * busyDelayNanos;
    }

    private static long getBusyDelayNanos(LoopLoad load) {
        return load.getBusy() ? MILLISECONDS.toNanos(load.getDelayMillis()) : 0;
    }

    private long computeSyncReference(PeerRecord excluded) {
        LongStream own = LongStream.of(ownSyncs.getSmoothedNanos()).filter(delayNanos -> delayNanos >= 0);
        return computeMedian(LongStream.concat(own, listDelays(excluded, delays -> delays.syncs.getSmoothedNanos())));
    }

    private LongStream listDelays(@Nullable PeerRecord excluded, ToLongFunction<ProcessDelays> metric) {
        return records.values().stream()
                .filter(record -> !record.equals(excluded) && membership.getState(record.name) != State.DEAD)
                .mapToLong(record -> metric.applyAsLong(record.getDelays()))
                .filter(delayNanos -> delayNanos >= 0);
    }

    /** Returns the upper median, or -1 if there is no value. */
    private static long computeMedian(LongStream values) {
        long[] sorted = values.sorted().toArray();
        return sorted.length == 0 ? -1 : sorted[sorted.length / 2];
    }
}

package io.viewstamp.simulator.cluster;

import io.viewstamp.replication.Configuration;
import io.viewstamp.replication.ReplicaReport;
import io.viewstamp.replication.ReplicaStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The invariants on which one group's safety rests. A breach loses a write only if further faults follow within
 * milliseconds, so it shows here in far fewer seeds than in the clients' history.
 */
final class ProtocolInvariants {
    private final Map<Long, Epoch> epochs = new HashMap<>();

    private static final class Epoch {
        /** By view, a lower bound of the op-number with which it started. */
        final Map<Long, Long> initialOpNumbers = new HashMap<>();

        /** By recovering member, the highest view that had served when its recovery began. */
        final Map<String, Long> minRecoveredViews = new HashMap<>();

        /** The members that have held the state at the start of the epoch. */
        final Set<String> startedMembers = new HashSet<>();

        /** By member, the last normal view of its latest report, from any of its processes. */
        final Map<String, Long> lastNormalViews = new HashMap<>();

        /** The views that have served or that a backup has entered. A second start cannot lower their bound. */
        final Set<Long> establishedViews = new HashSet<>();

        long highestServingView;
    }

    /**
     * Records {@code report}, and describes the invariant that it breaks, if any.
     *
     * @param previous the preceding report of the same process
     */
    @Nullable
    String findViolation(String node, @Nullable ReplicaReport previous, ReplicaReport report) {
        Configuration configuration = report.configuration();
        boolean firstOfEpoch = !epochs.containsKey(configuration.epoch());
        Epoch epoch = epochs.computeIfAbsent(configuration.epoch(), _ -> new Epoch());
        recordReport(epoch, node, report);

        long initialOpNumber = epoch.initialOpNumbers.getOrDefault(report.lastNormalView(), 0L);
        if (report.lastNormalView() > 0 && report.opNumber() < initialOpNumber) {
            return "lacks the log of its last normal view, which reaches opNumber=" + initialOpNumber;
        }
        if (report.status() == ReplicaStatus.NORMAL) {
            Long minView = epoch.minRecoveredViews.remove(node);
            if (minView != null && report.view() < minView) {
                return "recovered into a view below view=" + minView + ", which had served before";
            }
        }
        boolean heldState = firstOfEpoch
                || (previous != null
                        && previous.status() == ReplicaStatus.RETIRING
                        && previous.configuration().epoch() == configuration.epoch());
        if (report.status() == ReplicaStatus.RETIRED
                && configuration.previousMembers().contains(node)
                && heldState
                && epoch.startedMembers.size() < configuration.getQuorumSize()) {
            return "dropped its state while only " + epoch.startedMembers + " of the new members had it";
        }
        return null;
    }

    /** A superseded replica may stop before its recovering status is durable, and then resumes its earlier state. */
    void forgetRecovery(String node) {
        epochs.values().forEach(epoch -> epoch.minRecoveredViews.remove(node));
    }

    private static void recordReport(Epoch epoch, String node, ReplicaReport report) {
        Configuration configuration = report.configuration();
        if (report.serving()) {
            epoch.highestServingView = Math.max(epoch.highestServingView, report.view());
        }
        // A primary that crashed before its view was durable starts it again, and may leave it or stop before
        // its next report.
        Long previousNormalView = epoch.lastNormalViews.put(node, report.lastNormalView());
        boolean startedView = (report.status() == ReplicaStatus.NORMAL && !report.serving())
                || (previousNormalView != null && previousNormalView < report.lastNormalView());
        boolean wasPrimary = configuration.getPrimary(report.lastNormalView()).equals(node);
        if (startedView && wasPrimary && !epoch.establishedViews.contains(report.lastNormalView())) {
            // The last entry may be the view's own first one.
            epoch.initialOpNumbers.merge(report.lastNormalView(), report.opNumber() - 1, Math::min);
        }
        if (report.serving() || !wasPrimary) {
            epoch.establishedViews.add(report.lastNormalView());
        }
        if (report.status() == ReplicaStatus.RECOVERING) {
            epoch.minRecoveredViews.putIfAbsent(node, epoch.highestServingView);
        }
        if (configuration.members().contains(node) && report.commitNumber() >= configuration.startOpNumber()) {
            epoch.startedMembers.add(node);
        }
    }
}

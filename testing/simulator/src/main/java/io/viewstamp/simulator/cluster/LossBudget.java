package io.viewstamp.simulator.cluster;

import io.viewstamp.replication.Configuration;
import io.viewstamp.replication.ReplicaReport;
import io.viewstamp.replication.ReplicaStatus;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Keeps the faults inside the fault model: at most f members of any configuration, retired ones included, have lost
 * state at once. A node has lost state until it is normal in that epoch or a later one. If a reconfiguration
 * was proposed in the epoch, the node may have forgotten votes of the next one, so only a later epoch counts.
 */
final class LossBudget {
    private final Map<Long, TreeMap<Long, Epoch>> epochsByGroup = new TreeMap<>();

    private static final class Epoch {
        final List<String> members;

        /** They may be members of a next epoch that is already in the log, so they count until it is known. */
        final Set<String> learners = new TreeSet<>();

        final Set<String> lostNodes = new TreeSet<>();
        boolean ending;

        Epoch(List<String> members) {
            this.members = members;
        }

        boolean includes(String node) {
            return members.contains(node) || learners.contains(node);
        }
    }

    void onReplicaChanged(String node, long groupId, ReplicaReport report) {
        TreeMap<Long, Epoch> epochs = epochsByGroup.computeIfAbsent(groupId, _ -> new TreeMap<>());
        Configuration configuration = report.configuration();
        if (epochs.isEmpty() || configuration.epoch() > epochs.lastKey()) {
            Epoch next = new Epoch(configuration.members());
            if (!epochs.isEmpty()) {
                Epoch previous = epochs.lastEntry().getValue();
                previous.lostNodes.stream().filter(next::includes).forEach(next.lostNodes::add);
                previous.learners.clear();
                previous.lostNodes.retainAll(previous.members);
            }
            epochs.put(configuration.epoch(), next);
        }
        if (report.status() == ReplicaStatus.LEARNER) {
            epochs.lastEntry().getValue().learners.add(node);
        } else if (report.status() == ReplicaStatus.NORMAL) {
            Epoch current = epochs.get(configuration.epoch());
            boolean ending = current != null && current.ending;
            epochs.headMap(configuration.epoch(), !ending).values().forEach(epoch -> epoch.lostNodes.remove(node));
        }
    }

    void onReconfigurationProposed(long groupId) {
        Objects.requireNonNull(epochsByGroup.get(groupId)).lastEntry().getValue().ending = true;
    }

    /**
     * Records that {@code node} loses its state, or returns false if that would exceed f.
     *
     * @param groupsMayShrink limits every configuration to the f of three members
     */
    boolean tryAddLoss(String node, boolean groupsMayShrink) {
        boolean allowed = streamEpochs(node)
                .allMatch(epoch -> epoch.lostNodes.contains(node)
                        || epoch.lostNodes.size() < (groupsMayShrink ? 1 : epoch.members.size() / 2));
        if (allowed) {
            streamEpochs(node).forEach(epoch -> epoch.lostNodes.add(node));
        }
        return allowed;
    }

    private Stream<Epoch> streamEpochs(String node) {
        return epochsByGroup.values().stream()
                .flatMap(epochs -> epochs.values().stream())
                .filter(epoch -> epoch.includes(node));
    }
}

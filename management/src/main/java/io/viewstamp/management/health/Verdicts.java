package io.viewstamp.management.health;

import io.viewstamp.management.wire.Complaint;
import io.viewstamp.management.wire.Complaint.Kind;
import io.viewstamp.management.wire.Complaint.Stage;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/**
 * The nodes and links that the gossiped complaints of one stage, and of all more severe ones, condemn.
 *
 * @param nodes the reason for each node
 * @param links the reason for each link, by both of its ends
 */
record Verdicts(Map<String, String> nodes, Map<String, Map<String, String>> links) {
    static final Verdicts NONE = new Verdicts(Map.of(), Map.of());

    /** One observer cannot tell a fault of its peer from a fault of their link. */
    private static final int MIN_COMPLAINT_COUNT = 2;

    private static final Set<Kind> LINK_KINDS = Set.of(Kind.SLOW_RESPONSES, Kind.UNREACHABLE, Kind.FLAPPING);

    /**
     * The gossiped state from which verdicts follow.
     *
     * @param complaintsByObserver has a key for each running node that observes its peers
     * @param sharesGroup true for two nodes that are members of one group
     */
    record Evidence(Map<String, List<Complaint>> complaintsByObserver, BiPredicate<String, String> sharesGroup) {
        /** Returns the complaints by subject and then by observer. */
        private Map<String, Map<String, Complaint>> indexComplaints(Stage minStage) {
            Map<String, Map<String, Complaint>> index = new TreeMap<>();
            complaintsByObserver.forEach((observer, complaints) -> complaints.stream()
                    .filter(complaint -> complaint.getStageValue() >= minStage.getNumber())
                    .forEach(complaint -> index.computeIfAbsent(complaint.getNode(), _ -> new TreeMap<>())
                            .put(observer, complaint)));
            return index;
        }

        /** Returns the nodes that most of their observers complain about, not counting {@code ignoredObservers}. */
        private Set<String> findAccusedNodes(Map<String, Map<String, Complaint>> index, Set<String> ignoredObservers) {
            return index.entrySet().stream()
                    .filter(entry -> isAccused(entry.getKey(), entry.getValue().keySet(), ignoredObservers))
                    .map(Map.Entry::getKey)
                    .collect(Collectors.toSet());
        }

        private boolean isAccused(String node, Set<String> complainants, Set<String> ignoredObservers) {
            if (complainants.size() < MIN_COMPLAINT_COUNT) {
                return false;
            }
            int observerCount = 0;
            int complaintCount = 0;
            for (String observer : complaintsByObserver.keySet()) {
                boolean complains = complainants.contains(observer);
                if (!ignoredObservers.contains(observer) && (complains || sharesGroup.test(node, observer))) {
                    observerCount++;
                    complaintCount += complains ? 1 : 0;
                }
            }
            return complaintCount >= MIN_COMPLAINT_COUNT && 2 * complaintCount > observerCount;
        }

        /** Returns the nodes that look sick at present, whoever complains about them. */
        Set<String> findAccusedNodes() {
            return findAccusedNodes(indexComplaints(Stage.ACTIVE), Set.of());
        }

        /** The complaints of {@code accusedNodes} do not count, so a sick observer condemns nothing. */
        Verdicts deriveVerdicts(Stage minStage, Set<String> accusedNodes) {
            Map<String, Map<String, Complaint>> index = indexComplaints(minStage);
            Map<String, String> nodes = new TreeMap<>();
            Map<String, Map<String, String>> links = new TreeMap<>();
            Set<String> condemnedNodes = findAccusedNodes(index, accusedNodes);
            index.forEach((node, complaints) -> {
                if (condemnedNodes.contains(node)) {
                    nodes.put(
                            node, describeFault(complaints.values()) + ", as seen by " + complaints.size() + " nodes");
                    return;
                }
                complaints.forEach((observer, complaint) -> {
                    Complaint reverse = index.getOrDefault(observer, Map.of()).get(node);
                    if (reverse != null
                            && !condemnedNodes.contains(observer)
                            && !accusedNodes.contains(observer)
                            && !accusedNodes.contains(node)
                            && LINK_KINDS.containsAll(List.of(complaint.getKind(), reverse.getKind()))) {
                        links.computeIfAbsent(node, _ -> new TreeMap<>())
                                .put(observer, describeFault(List.of(complaint, reverse)));
                    }
                });
            });
            return new Verdicts(nodes, links);
        }
    }

    boolean hasLink(String node, String peer) {
        return links.getOrDefault(node, Map.of()).containsKey(peer);
    }

    private static String describeFault(Collection<Complaint> complaints) {
        List<Complaint> sorted = complaints.stream()
                .sorted(Comparator.comparingInt(Complaint::getKindValue).thenComparingInt(Complaint::getDelayMillis))
                .toList();
        Complaint median = sorted.get(sorted.size() / 2);
        return switch (median.getKind()) {
            case SLOW_RESPONSES -> "responses are " + median.getDelayMillis() + " ms late";
            case SLOW_DISK -> "disk syncs take " + median.getDelayMillis() + " ms";
            case STALLED -> "a disk or an event loop is stalled";
            case UNREACHABLE -> "messages do not arrive";
            case FLAPPING -> "failures recur";
            case KIND_UNSPECIFIED, UNRECOGNIZED -> "a fault of kind " + median.getKindValue();
        };
    }
}

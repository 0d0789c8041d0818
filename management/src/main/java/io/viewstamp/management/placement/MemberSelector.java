package io.viewstamp.management.placement;

import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.PlacementConstraints;
import io.viewstamp.management.gossip.LoadTable;
import io.viewstamp.management.wire.HintEntry;
import io.viewstamp.management.wire.MemberEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Ranks nodes as members of a group: by zone, then by load, then by the distinct peers that they would add. */
public final class MemberSelector {
    private static final long RESERVATION_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int MAX_RESERVATION_COUNT = 10_000;

    /**
     * A node that could join a group.
     *
     * @param loadLevel the node's weight, rounded to whole replicas so that the later criteria have ties to break
     * @param excessPeerCount the new pairs of peers in which a node already has the preferred number of peers
     */
    record Candidate(String node, int zoneOverlap, long loadLevel, int excessPeerCount, int primaryCount, int draw) {}

    private static final Comparator<Candidate> BY_ZONE_AND_LOAD =
            Comparator.comparingInt(Candidate::zoneOverlap).thenComparingLong(Candidate::loadLevel);
    private static final Comparator<Candidate> PRIMARY_ORDER =
            BY_ZONE_AND_LOAD.thenComparingInt(Candidate::primaryCount).thenComparingInt(Candidate::draw);

    /** Backups go to nodes with many primaries, which leaves the nodes with few for the next groups' primaries. */
    private static final Comparator<Candidate> BACKUP_ORDER = BY_ZONE_AND_LOAD
            .thenComparingInt(Candidate::excessPeerCount)
            .thenComparingInt(candidate -> -candidate.primaryCount())
            .thenComparingInt(Candidate::draw);

    private record Reservation(List<String> members, long expiryNanos) {}

    private final ManagerHost host;
    private final ClusterView cluster;

    /** Choices whose descriptor has not appeared yet, by namespace, oldest first. */
    private final Map<String, Reservation> reservations = new LinkedHashMap<>();

    private final LoadTable reservedLoads = new LoadTable();

    public MemberSelector(ManagerHost host, ClusterView cluster) {
        this.host = host;
        this.cluster = cluster;
    }

    /** Chooses and reserves the members of a new group, the primary first. */
    public List<String> chooseMembers(String namespace, int replicaCount, ReplicaRequirements requirements) {
        releaseReservation(namespace);
        List<String> members = new ArrayList<>(addMembers(List.of(), replicaCount, requirements));
        members.sort(
                Comparator.comparing((String node) -> !cluster.isPreferredPrimary(node, requirements.constraints()))
                        .thenComparingInt(this::countPrimaries));
        if (members.size() == replicaCount && replicaCount > 0 && reservations.size() < MAX_RESERVATION_COUNT) {
            reservations.put(namespace, new Reservation(List.copyOf(members), host.getNanoTime() + RESERVATION_NANOS));
            reservedLoads.addGroup(members, members.getFirst(), HintEntry.getDefaultInstance());
        }
        return members;
    }

    public void releaseReservation(String namespace) {
        Reservation reservation = reservations.remove(namespace);
        if (reservation != null) {
            reservedLoads.removeGroup(
                    reservation.members(), reservation.members().getFirst(), HintEntry.getDefaultInstance());
        }
    }

    /** Adds or removes members other than {@code primary} until there are {@code replicaCount}, if possible. */
    public List<String> resizeMembers(
            List<String> members, String primary, int replicaCount, ReplicaRequirements requirements) {
        PlacementConstraints constraints = requirements.constraints();
        List<String> resized = new ArrayList<>(members);
        while (resized.size() > Math.max(1, replicaCount)) {
            resized.remove(resized.stream()
                    .filter(node -> !node.equals(primary))
                    .max(Comparator.comparing((String node) -> !cluster.acceptsReplicas(node))
                            .thenComparing(node -> !cluster.hasLabels(node, constraints))
                            .thenComparing(node -> !constraints.chosenNodes().contains(node))
                            .thenComparingInt(node -> cluster.countZoneOverlap(node, resized))
                            .thenComparingLong(cluster::getNodeWeight))
                    .orElseThrow());
        }
        return addMembers(resized, replicaCount, requirements);
    }

    /** Returns the nodes outside {@code members} that could join {@code stayingMembers}, the best first. Sick ones are a last resort. Otherwise only chosen nodes are returned if there are any, and else only those of the primary's zone if no staying member is in it. */
    List<Candidate> rankCandidates(
            List<String> members, List<String> stayingMembers, ReplicaRequirements requirements) {
        PlacementConstraints constraints = requirements.constraints();
        expireReservations();
        List<Candidate> candidates = new ArrayList<>();
        for (MemberEntry entry : cluster.membership().getEntries()) {
            String node = entry.getName();
            if (!members.contains(node)
                    && cluster.acceptsReplicas(node)
                    && cluster.hasLabels(node, constraints)
                    && cluster.hasRoom(node, requirements.freeBytes())
                    && cluster.supportsLevel(node, requirements.featureLevel())) {
                long loadLevel = Math.round((double) cluster.getNodeWeight(node) / ClusterView.REPLICA_WEIGHT)
                        + reservedLoads.getLoad(node).getReplicaCount();
                candidates.add(new Candidate(
                        node,
                        cluster.countZoneOverlap(node, stayingMembers),
                        loadLevel,
                        countExcessPeers(node, stayingMembers),
                        countPrimaries(node),
                        host.getRandom().nextInt()));
            }
        }
        retainPreferred(candidates, node -> cluster.health().isHealthy(node, stayingMembers));
        retainPreferred(candidates, constraints.chosenNodes()::contains);
        if (stayingMembers.stream().noneMatch(node -> cluster.isPreferredPrimary(node, constraints))) {
            retainPreferred(candidates, node -> cluster.isPreferredPrimary(node, constraints));
        }
        candidates.sort(stayingMembers.isEmpty() ? PRIMARY_ORDER : BACKUP_ORDER);
        return candidates;
    }

    /** Removes the other candidates, unless none is preferred. */
    private static void retainPreferred(List<Candidate> candidates, Predicate<String> isPreferred) {
        if (candidates.stream().anyMatch(candidate -> isPreferred.test(candidate.node()))) {
            candidates.removeIf(candidate -> !isPreferred.test(candidate.node()));
        }
    }

    private List<String> addMembers(List<String> initialMembers, int replicaCount, ReplicaRequirements requirements) {
        List<String> members = new ArrayList<>(initialMembers);
        while (members.size() < replicaCount) {
            List<Candidate> candidates = rankCandidates(members, members, requirements);
            if (candidates.isEmpty()) {
                break;
            }
            members.add(candidates.getFirst().node());
        }
        return members;
    }

    private int countPrimaries(String node) {
        return cluster.getLoad(node).getPrimaryCount()
                + reservedLoads.getLoad(node).getPrimaryCount();
    }

    private int countExcessPeers(String node, List<String> members) {
        int excessPeerCount = 0;
        for (String member : members) {
            boolean isPeer = cluster.getLoad(node).hasPeer(member)
                    || reservedLoads.getLoad(node).hasPeer(member);
            excessPeerCount += !isPeer && (hasEnoughPeers(node) || hasEnoughPeers(member)) ? 1 : 0;
        }
        return excessPeerCount;
    }

    private boolean hasEnoughPeers(String node) {
        int peerCount = Math.max(
                cluster.getLoad(node).getPeerCount(),
                reservedLoads.getLoad(node).getPeerCount());
        return peerCount >= cluster.settings().preferredPeerCount();
    }

    private void expireReservations() {
        while (!reservations.isEmpty()) {
            Map.Entry<String, Reservation> oldest =
                    reservations.entrySet().iterator().next();
            if (host.getNanoTime() - oldest.getValue().expiryNanos() < 0) {
                return;
            }
            releaseReservation(oldest.getKey());
        }
    }
}

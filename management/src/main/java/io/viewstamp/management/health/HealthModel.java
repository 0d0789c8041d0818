package io.viewstamp.management.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.viewstamp.management.ClusterHealth;
import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.ManagerSettings;
import io.viewstamp.management.Member.State;
import io.viewstamp.management.NodeIntent;
import io.viewstamp.management.detector.FailureDetector;
import io.viewstamp.management.detector.NodeConditions;
import io.viewstamp.management.gossip.GroupDirectory;
import io.viewstamp.management.gossip.Intents;
import io.viewstamp.management.gossip.Membership;
import io.viewstamp.management.health.Verdicts.Evidence;
import io.viewstamp.management.wire.Complaint;
import io.viewstamp.management.wire.Complaint.Stage;
import io.viewstamp.management.wire.Heartbeat;
import io.viewstamp.management.wire.MemberEntry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes this node's complaints, and keeps the verdicts that follow from those of all nodes. Its work grows with the number of
 * nodes, and not with that of groups. While the nodes that look sick or have failed are no minority, or while many
 * have been sick in turn, there is no verdict.
 */
public final class HealthModel {
    private static final Logger LOG = LoggerFactory.getLogger(HealthModel.class);
    private static final long TICK_NANOS = MILLISECONDS.toNanos(100);
    private static final int MIN_PUBLICATION_INTERVAL_TICKS = 5;

    /** Verdicts follow a complaint or a failure at once, and a change of the groups or of an intent within this many ticks. */
    private static final int MAX_DERIVATION_INTERVAL_TICKS = 20;

    /**
     * If more nodes than this, and than the cluster's size divided by the divisor, are on probation, the slowness moves from node
     * to node. Its cause is then the load or the environment, and each verdict would only put more primaries on fewer nodes.
     */
    private static final int MIN_RECOVERED_LIMIT = 2;

    private static final int RECOVERED_LIMIT_DIVISOR = 10;

    private final String ownName;
    private final ManagerHost host;
    private final Membership membership;
    private final GroupDirectory directory;
    private final Intents intents;
    private final NodeConditions conditions;
    private final FailureDetector detector;
    private final PeerObserver observer;
    private final Saturations saturations = new Saturations();
    private Runnable onChanged = () -> {};

    /** Includes the present verdicts, as those include the lasting ones. */
    private Verdicts recent = Verdicts.NONE;

    private Verdicts present = Verdicts.NONE;
    private Verdicts lasting = Verdicts.NONE;
    private ClusterHealth health = ClusterHealth.HEALTHY;
    private Map<String, List<Complaint>> complaintsByObserver = Map.of();
    private Set<String> failedNodes = Set.of();
    private Set<String> saturatedNodes = Set.of();
    private Set<String> lastingSaturatedNodes = Set.of();
    private boolean isMajorityFaulty;
    private boolean overloaded;
    private long ticksSinceDerivation;
    private long lastTickNanos;
    private long ticksSincePublication;

    public HealthModel(
            ManagerSettings settings,
            ManagerHost host,
            Membership membership,
            GroupDirectory directory,
            Intents intents,
            FailureDetector detector,
            NodeConditions conditions) {
        ownName = settings.name();
        this.host = host;
        this.membership = membership;
        this.directory = directory;
        this.intents = intents;
        this.conditions = conditions;
        this.detector = detector;
        observer = new PeerObserver(
                host, membership, detector, settings.replacementTimeout().toNanos());
    }

    /** Calls {@code changeListener} whenever a verdict that placement uses has changed. */
    public void start(Runnable changeListener) {
        onChanged = changeListener;
        lastTickNanos = host.getNanoTime();
        runTick();
    }

    public void onHeartbeat(String sender, Heartbeat heartbeat) {
        observer.onHeartbeat(sender, heartbeat);
        saturations.addReport(sender, heartbeat.getLoopLoad().getSaturated(), host.getNanoTime());
    }

    public void onProbeResponse(String node, long sentNanos) {
        observer.onProbeResponse(node, sentNanos);
    }

    /** Returns the nodes that must stay watched even if they share no group with this one, so that their fault stays known. */
    public List<String> listComplaintSubjects() {
        return observer.listComplaints().stream()
                .map(Complaint::getNode)
                .filter(node -> intents.getNodeIntent(node) != NodeIntent.REMOVED)
                .toList();
    }

    public ClusterHealth getHealth() {
        return health;
    }

    /** Returns true if {@code node} is this one or a peer, and has had no CPU time to spare in the last seconds. */
    public boolean isSaturated(String node) {
        return saturatedNodes.contains(node);
    }

    /** Returns true if {@code node} has been saturated for so long that it must give away load. */
    public boolean needsRelief(String node) {
        return lastingSaturatedNodes.contains(node);
    }

    /** Returns true while most nodes are slow or saturated, so that an optional move would only add work. */
    public boolean isOverloaded() {
        return overloaded;
    }

    /** Returns true for a node that should get no further primary. That includes one that may be about to become sick. */
    public boolean isImpaired(String node) {
        return health.impairedNodes().contains(node) || observer.hasRecentSlowSample(node);
    }

    /** Returns true unless {@code node}, or its link to one of {@code peers}, is faulty at present. */
    public boolean isHealthy(String node, List<String> peers) {
        return isUnaffected(present, node, peers);
    }

    /** As {@link #isHealthy}, but also returns false during the probation that follows a fault. */
    public boolean isTrusted(String node, List<String> peers) {
        return isUnaffected(recent, node, peers);
    }

    /** Returns true if {@code node} has been sick for the replacement timeout. It still runs, so its replicas are not copied while most nodes are saturated. */
    public boolean needsReplacement(String node) {
        return !isMajoritySaturated() && lasting.nodes().containsKey(node);
    }

    public boolean hasLastingLinkFault(String node) {
        return lasting.links().containsKey(node);
    }

    /** Counts the links from {@code node} to {@code peers} that have been faulty for the replacement timeout. */
    public long countLastingLinkFaults(String node, List<String> peers) {
        return peers.stream().filter(peer -> lasting.hasLink(node, peer)).count();
    }

    private boolean isMajoritySaturated() {
        return 2 * saturatedNodes.size() > observer.getPeerCount() + 1;
    }

    private static boolean isUnaffected(Verdicts verdicts, String node, List<String> peers) {
        return !verdicts.nodes().containsKey(node)
                && (verdicts.links().isEmpty() || peers.stream().noneMatch(peer -> verdicts.hasLink(node, peer)));
    }

    private void runTick() {
        long nowNanos = host.getNanoTime();
        // The time for which this node did not run counts against no peer.
        observer.advanceTime(Math.min(nowNanos - lastTickNanos, 2 * TICK_NANOS));
        lastTickNanos = nowNanos;
        if (++ticksSincePublication >= MIN_PUBLICATION_INTERVAL_TICKS
                && membership.publishComplaints(observer.listComplaints())) {
            ticksSincePublication = 0;
        }
        updateVerdicts();
        // At a fixed interval, all probes could meet the running phase of a node that a CPU quota throttles.
        host.schedule(host.getRandom().nextLong(TICK_NANOS / 2, 3 * TICK_NANOS / 2), this::runTick);
    }

    private void updateVerdicts() {
        List<Object> previous = List.of(recent, present, lasting, overloaded, saturatedNodes, lastingSaturatedNodes);
        Map<String, List<Complaint>> complaints = collectComplaints();
        Set<String> failures = Set.copyOf(membership.getFailedNodes());
        if (++ticksSinceDerivation >= MAX_DERIVATION_INTERVAL_TICKS
                || !complaints.equals(complaintsByObserver)
                || !failures.equals(failedNodes)) {
            ticksSinceDerivation = 0;
            complaintsByObserver = complaints;
            failedNodes = failures;
            deriveVerdicts();
        }
        saturations.addReport(ownName, detector.getOwnLoad().getSaturated(), host.getNanoTime());
        saturatedNodes = saturations.listRecentNodes(host.getNanoTime());
        lastingSaturatedNodes = saturations.listLastingNodes();
        overloaded = isMajorityFaulty || observer.isMedianPeerOverloaded() || isMajoritySaturated();
        Set<String> impairedNodes = new TreeSet<>(conditions.listImpairedNodes());
        impairedNodes.addAll(recent.nodes().keySet());
        ClusterHealth next = new ClusterHealth(present.nodes(), present.links(), impairedNodes);
        boolean healthChanged = !next.equals(health);
        if (healthChanged) {
            logChanges(next);
            health = next;
            host.onHealthChanged(next);
        }
        if (healthChanged
                || !previous.equals(
                        List.of(recent, present, lasting, overloaded, saturatedNodes, lastingSaturatedNodes))) {
            onChanged.run();
        }
    }

    private Map<String, List<Complaint>> collectComplaints() {
        Map<String, List<Complaint>> complaints = new LinkedHashMap<>();
        for (MemberEntry entry : membership.getEntries()) {
            if (entry.hasHealth() && membership.getState(entry.getName()) != State.DEAD) {
                complaints.put(entry.getName(), entry.getHealth().getComplaintsList());
            }
        }
        return complaints;
    }

    private void deriveVerdicts() {
        recent = present = lasting = Verdicts.NONE;
        isMajorityFaulty = false;
        if (complaintsByObserver.values().stream().allMatch(List::isEmpty)) {
            return;
        }
        Evidence evidence = new Evidence(
                complaintsByObserver,
                (node, peer) -> directory.getLoads().getLoad(node).hasPeer(peer));
        Set<String> accusedNodes = evidence.findAccusedNodes();
        Verdicts candidates = evidence.deriveVerdicts(Stage.ACTIVE, accusedNodes);
        Set<String> suspectedNodes = new TreeSet<>(accusedNodes);
        suspectedNodes.addAll(candidates.nodes().keySet());
        isMajorityFaulty = !isMinority(suspectedNodes);
        if (isMajorityFaulty) {
            return;
        }
        Verdicts withProbation = evidence.deriveVerdicts(Stage.PROBATION, accusedNodes);
        int recoveredCount = withProbation.nodes().size() - candidates.nodes().size();
        if (recoveredCount <= Math.max(MIN_RECOVERED_LIMIT, complaintsByObserver.size() / RECOVERED_LIMIT_DIVISOR)) {
            recent = withProbation;
            present = candidates;
            lasting = evidence.deriveVerdicts(Stage.LASTING, accusedNodes);
        }
    }

    /** Returns true if {@code suspectedNodes} and the failed nodes are fewer than half of the cluster. */
    private boolean isMinority(Set<String> suspectedNodes) {
        List<String> nodes = membership.getEntries().stream()
                .map(MemberEntry::getName)
                .filter(node -> intents.getNodeIntent(node) != NodeIntent.REMOVED)
                .toList();
        long faultyCount = nodes.stream()
                .filter(node -> suspectedNodes.contains(node) || membership.getState(node) != State.ALIVE)
                .count();
        return 2 * faultyCount < nodes.size();
    }

    private void logChanges(ClusterHealth next) {
        next.sickNodes().forEach((node, reason) -> {
            if (!health.isSick(node)) {
                LOG.warn("Node {} is sick: {}", node, reason);
            }
        });
        health.sickNodes().keySet().stream()
                .filter(node -> !next.isSick(node))
                .forEach(node -> LOG.info("Node {} no longer counts as sick", node));
        next.getFaultyLinks(ownName).forEach((peer, reason) -> {
            if (!health.getFaultyLinks(ownName).containsKey(peer)) {
                LOG.warn("The link to node {} is faulty: {}", peer, reason);
            }
        });
    }
}

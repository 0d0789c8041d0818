package io.viewstamp.testkit.scenario;

import io.viewstamp.client.Admin;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.GetShardSetRequest;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.NodeStatus;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.EarlierBuild;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.ProcessFaultInjector;
import io.viewstamp.testkit.scenario.run.Agreement;
import io.viewstamp.testkit.scenario.run.ClusterObserver;
import io.viewstamp.testkit.scenario.run.Scenario;
import io.viewstamp.testkit.scenario.run.ScenarioRun;
import io.viewstamp.testkit.scenario.run.ScenarioSize;
import io.viewstamp.testkit.status.Groups;
import io.viewstamp.testkit.workload.NamespacePlan;
import io.viewstamp.testkit.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Upgrades a cluster of an earlier build one node at a time, with faults and administration while the versions are
 * mixed. Half of the load generators use the earlier client. No operation may fail, and no shard may move.
 */
final class RollingUpgrade implements Scenario {
    private static final Logger LOG = LoggerFactory.getLogger(RollingUpgrade.class);
    private static final Duration REPLACEMENT_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration ADMIN_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration FAULT_DURATION = Duration.ofSeconds(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Pattern DECODING_FAILURE = Pattern.compile(" (WARN|ERROR) .*(unknown|malformed)");

    private final EarlierBuild earlierBuild;
    private final boolean tls;

    RollingUpgrade(EarlierBuild earlierBuild, boolean tls) {
        this.earlierBuild = earlierBuild;
        this.tls = tls;
    }

    @Override
    public Workload adjustWorkload(Workload workload, ScenarioSize size) {
        return workload.withField("tls", tls)
                .withField("shard_count", size.choose(workload.shardCount(), workload.sessionCount()))
                .withField("shard_set_fraction", 0.5)
                .withField("omit_instance_ids", true);
    }

    @Override
    public void configureCluster(ClusterOptions options, ScenarioSize size) {
        options.setEarlierBuild(earlierBuild).setReplacementTimeout(REPLACEMENT_TIMEOUT);
    }

    @Override
    public boolean usesShardSets() {
        return true;
    }

    @Override
    public void arrangeGroups(ScenarioRun run) {
        run.load.setEarlierClientJars(earlierBuild.clientJars());
    }

    @Override
    public void injectFaults(ScenarioRun run) throws InterruptedException {
        long startNanos = System.nanoTime();
        Map<String, ShardSetInfo.Shard> initialShards = waitForStableShards(run);
        List<LocalNode> nodes = run.cluster.getNodes();
        List<LocalNode> firstHalf = nodes.subList(0, nodes.size() / 2);
        for (LocalNode node : firstHalf) {
            changeVersion(run, node, true);
        }
        for (LocalNode node : List.of(nodes.getFirst(), nodes.getLast())) {
            injectNodeFaults(run, node);
            administerCluster(run, node.getName());
        }
        int earlierLevel = checkLevelsUnchanged(run, nodes.getLast());
        changeVersion(run, firstHalf.getLast(), false);
        for (LocalNode node : nodes.subList(firstHalf.size() - 1, nodes.size() - 1)) {
            changeVersion(run, node, true);
        }
        if (earlierLevel < FeatureLevel.CURRENT) {
            Path earlierDisk = nodes.getLast().getDisk().saveCopy();
            checkDeadNodeHoldsLevels(run, nodes.getLast(), earlierLevel);
            changeVersion(run, nodes.getLast(), true);
            waitForCurrentLevel(run);
            checkOutdatedNodeExcluded(run, nodes.getLast(), earlierDisk);
        }
        changeVersion(run, nodes.getLast(), true);
        waitForCurrentLevel(run);
        run.observer.waitForStatus(
                "stale replicas to stop",
                run.observer.findRunningNode(),
                ClusterObserver.SURVEY,
                POLL_INTERVAL,
                Agreement::findStaleReplicas);

        nodes.forEach(node -> checkLog(run, node));
        run.expectNoFailedOperation("during the upgrade", startNanos, _ -> true);
        run.expectNoLostSession(startNanos);
        run.report.addField("compared_shard_count", initialShards.size());
        Map<String, ShardSetInfo.Shard> finalShards = readShards(run);
        initialShards.forEach((name, initial) -> {
            ShardSetInfo.Shard shard = finalShards.getOrDefault(name, ShardSetInfo.Shard.getDefaultInstance());
            run.checks.check(shard.getToken() == initial.getToken() && isStable(shard), "shard " + name + " has moved");
        });
    }

    /** A node closes a connection on which it cannot decode a message, and retransmissions hide that from clients. */
    private static void checkLog(ScenarioRun run, LocalNode node) {
        node.readLogLines().stream()
                .filter(DECODING_FAILURE.asPredicate())
                .findFirst()
                .ifPresent(line -> run.checks.addFailure("node " + node + " logged: " + line));
    }

    private static void changeVersion(ScenarioRun run, LocalNode node, boolean upgraded) throws InterruptedException {
        LOG.info("{} of {}", upgraded ? "upgrade" : "downgrade", node);
        node.terminate();
        node.setUpgraded(upgraded);
        node.start();
        run.observer.waitUntilHealthy();
    }

    private static void injectNodeFaults(ScenarioRun run, LocalNode node) throws InterruptedException {
        LOG.info("kill, pause, wipe and replacement of {}", node);
        transferPrimaries(run, node);
        node.restart();
        transferPrimaries(run, node);
        node.pause();
        Thread.sleep(FAULT_DURATION);
        node.resume();
        transferPrimaries(run, node);
        ProcessFaultInjector.killAndWipeDisk(node, /* reboot= */ true);
        node.start();
        transferPrimaries(run, node);
        killUntilReplaced(run, node);
        node.start();
        run.cluster.waitUntilHealthy();
    }

    /** Makes {@code node} the primary of all its groups, so that its next fault causes view changes. */
    private static void transferPrimaries(ScenarioRun run, LocalNode node) throws InterruptedException {
        Admin admin = run.cluster.getAdmin();
        admin.setBalancerPaused(true);
        ClusterObserver.waitUntilNoProblems("the transfers to " + node, POLL_INTERVAL, () -> {
            Groups.listGroups(run.cluster.waitUntilHealthy()).stream()
                    .filter(group -> hasMember(group, node))
                    .forEach(group -> admin.transferPrimary(group.getName(), node.getName()));
            return List.of();
        });
        admin.setBalancerPaused(false);
    }

    private static void killUntilReplaced(ScenarioRun run, LocalNode node) throws InterruptedException {
        node.kill();
        run.observer.waitForGroups(
                "to replace " + node,
                run.observer.findRunningNode(),
                group -> Groups.isHealthy(group) && !hasMember(group, node));
    }

    /** Moves the busiest namespace to upgraded nodes only, and then to earlier ones only. */
    private static void administerCluster(ScenarioRun run, String node) throws InterruptedException {
        LOG.info("moves, a creation and a deletion through {}", node);
        Admin admin = run.observer.getAdmin(node).withTimeout(ADMIN_TIMEOUT);
        List<String> nodes = run.listNodes();
        run.observer.waitForStatus(
                "all nodes",
                node,
                ClusterObserver.LOCAL_STATE,
                POLL_INTERVAL,
                status -> Agreement.findAbsentNodes(status, nodes));
        admin.moveNamespace(run.listNamespaces().getFirst(), nodes.subList(0, 3));
        String namespace = "created-through-" + node;
        admin.createNamespace(namespace, 5);
        run.cluster.getClient().getNamespace(namespace).put("key", "value");
        List<NodeStatus> statuses = admin.getStatus().getNodesList();
        if (statuses.stream().allMatch(status -> status.getFeatureLevel() >= FeatureLevel.STATED_LOCK_WAIT)) {
            admin.deleteNamespace(namespace);
        } else if (statuses.stream()
                .anyMatch(
                        status -> status.getName().equals(node) && status.getFeatureLevel() == FeatureLevel.CURRENT)) {
            requireRefusedDeletion(admin, namespace);
        }
        admin.moveNamespace(run.listNamespaces().getFirst(), nodes.subList(nodes.size() - 3, nodes.size()));
    }

    /** A node of 0.3.0 would guess the wait for locks. */
    private static void requireRefusedDeletion(Admin admin, String namespace) {
        try {
            admin.deleteNamespace(namespace);
        } catch (ViewstampException e) {
            if (e.getCode() == FailureCode.FAILED_PRECONDITION) {
                return;
            }
            throw e;
        }
        throw new IllegalStateException("namespace " + namespace + " was deleted during the upgrade");
    }

    /** Returns the level of {@code earlierNode}. */
    private static int checkLevelsUnchanged(ScenarioRun run, LocalNode earlierNode) throws InterruptedException {
        ClusterStatus status = run.observer.waitUntilHealthy();
        int level = status.getNodesList().stream()
                .filter(node -> node.getName().equals(earlierNode.getName()))
                .findFirst()
                .orElseThrow()
                .getFeatureLevel();
        for (NamespaceStatus group : Groups.listGroups(status)) {
            run.checks.check(
                    group.getFeatureLevel() == level,
                    group.getName() + " has feature_level=" + group.getFeatureLevel() + ", expected " + level);
        }
        return level;
    }

    /** The last node of the earlier build stays dead for twice the replacement timeout, and then returns. */
    private static void checkDeadNodeHoldsLevels(ScenarioRun run, LocalNode earlierNode, int earlierLevel)
            throws InterruptedException {
        LOG.info("absence of {}, the last node of the earlier build", earlierNode);
        killUntilReplaced(run, earlierNode);
        Thread.sleep(REPLACEMENT_TIMEOUT);
        earlierNode.start();
        List<String> nodes = run.listNodes();
        run.observer.waitForStatus(
                "all nodes",
                nodes.getFirst(),
                ClusterObserver.LOCAL_STATE,
                POLL_INTERVAL,
                status -> Agreement.findAbsentNodes(status, nodes));
        run.checks.check(
                checkLevelsUnchanged(run, earlierNode) == earlierLevel,
                earlierNode + " has returned with another feature_level");
    }

    /** After the levels have risen, {@code outdatedNode} returns with the earlier build and a disk of that build. */
    private static void checkOutdatedNodeExcluded(ScenarioRun run, LocalNode outdatedNode, Path earlierDisk)
            throws InterruptedException {
        LOG.info("return of {} after the feature level has risen", outdatedNode);
        killUntilReplaced(run, outdatedNode);
        outdatedNode.getDisk().restoreCopy(earlierDisk);
        outdatedNode.deleteRuntimeDirectory();
        outdatedNode.setUpgraded(false);
        outdatedNode.start();
        List<String> nodes = run.listNodes();
        run.observer.waitForStatus(
                "all nodes",
                nodes.getFirst(),
                ClusterObserver.LOCAL_STATE,
                POLL_INTERVAL,
                status -> Agreement.findAbsentNodes(status, nodes));
        // With an old disk, the node must first learn which of its own gossip entries it has to supersede.
        run.observer.waitForStatus(
                "the feature_level of " + outdatedNode,
                nodes.getFirst(),
                ClusterObserver.LOCAL_STATE,
                POLL_INTERVAL,
                status -> status.getNodesList().stream()
                        .filter(node -> node.getName().equals(outdatedNode.getName())
                                && node.getFeatureLevel() == FeatureLevel.CURRENT)
                        .map(node -> node.getName() + " still has the current level")
                        .toList());
        try {
            run.observer
                    .getAdmin(nodes.getFirst())
                    .moveNamespace(run.listNamespaces().getFirst(), nodes.subList(nodes.size() - 3, nodes.size()));
            run.checks.addFailure("a namespace moved to the outdated node " + outdatedNode);
        } catch (ViewstampException e) {
            run.checks.check(
                    e.getCode() == FailureCode.FAILED_PRECONDITION
                            && e.getFailure().getMessage().contains("feature_level"),
                    "the refusal of a move to " + outdatedNode + " does not name the feature_level: " + e);
        }
        // The outdated node has the lowest load and the zone of the failed node, so it would be the first choice.
        LocalNode failedNode = run.cluster.getNodes().stream()
                .filter(node -> node.getZone().equals(outdatedNode.getZone()))
                .findFirst()
                .orElseThrow();
        failedNode.kill();
        run.observer.waitForGroups(
                "to replace " + failedNode + " without " + outdatedNode,
                run.observer.findRunningNode(),
                group -> group.getMembersCount() == nodes.size() - 1
                        ? group.getRepairBlockedBy().contains("feature_level")
                        : Groups.isHealthy(group) && !hasMember(group, failedNode) && !hasMember(group, outdatedNode));
        failedNode.start();
        run.observer.waitUntilHealthy();
    }

    private static void waitForCurrentLevel(ScenarioRun run) throws InterruptedException {
        run.observer.waitForGroups(
                "to have feature_level=" + FeatureLevel.CURRENT,
                run.observer.findRunningNode(),
                group -> group.getFeatureLevel() == FeatureLevel.CURRENT);
    }

    private static boolean hasMember(NamespaceStatus group, LocalNode node) {
        return Groups.listMembers(group).contains(node.getName());
    }

    private static Map<String, ShardSetInfo.Shard> waitForStableShards(ScenarioRun run) throws InterruptedException {
        ClusterObserver.waitUntilNoProblems(
                "the handoffs after the joins",
                POLL_INTERVAL,
                () -> readShards(run).entrySet().stream()
                        .filter(shard -> !isStable(shard.getValue()))
                        .map(Map.Entry::getKey)
                        .toList());
        return readShards(run);
    }

    private static boolean isStable(ShardSetInfo.Shard shard) {
        return shard.getToken() != 0 && !shard.getReleaseRequested();
    }

    private static Map<String, ShardSetInfo.Shard> readShards(ScenarioRun run) {
        Map<String, ShardSetInfo.Shard> shards = new TreeMap<>();
        Request request = Request.newBuilder()
                .setGetShardSet(GetShardSetRequest.newBuilder().setShardSet(NamespacePlan.SHARD_SET))
                .build();
        for (NamespacePlan namespace : run.load.getNamespaces()) {
            if (namespace.shardSetSize() > 0) {
                ShardSetInfo set = run.cluster
                        .getClient()
                        .getNamespace(namespace.name())
                        .getRaw()
                        .call(request)
                        .join()
                        .getGetShardSet();
                for (int index = 0; index < set.getShardsCount(); index++) {
                    shards.put(index + " of " + namespace.name(), set.getShards(index));
                }
            }
        }
        return shards;
    }
}

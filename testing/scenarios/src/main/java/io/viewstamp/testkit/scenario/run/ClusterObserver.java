package io.viewstamp.testkit.scenario.run;

import io.viewstamp.client.Admin;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.status.Groups;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the status from chosen nodes, bypassing the proxy, and waits for conditions on it. Thread-safe. */
public final class ClusterObserver implements AutoCloseable {
    public static final StatusRequest SURVEY = StatusRequest.getDefaultInstance();
    public static final StatusRequest LOCAL_STATE =
            StatusRequest.newBuilder().setLocalOnly(true).build();

    private static final Logger LOG = LoggerFactory.getLogger(ClusterObserver.class);
    private static final Duration LOG_INTERVAL = Duration.ofSeconds(15);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(2);

    /** A survey involves every node, so frequent ones would add to the load. */
    private static final Duration SURVEY_INTERVAL = Duration.ofMillis(200);

    private static final int MAX_REPORTED_PROBLEMS = 5;

    private final LocalCluster cluster;
    private final Map<String, ViewstampClient> clientsByNode = new ConcurrentHashMap<>();

    private final Map<String, ViewstampClient> adminClientsByNode = new ConcurrentHashMap<>();

    ClusterObserver(LocalCluster cluster) {
        this.cluster = cluster;
    }

    /** Returns an administrative client that sends every request to {@code node}. */
    public Admin getAdmin(String node) {
        return adminClientsByNode.computeIfAbsent(node, this::openAdminClient).getAdmin();
    }

    /** A client also asks the members of groups that it has created, so every address must lead to {@code node}. */
    private ViewstampClient openAdminClient(String node) {
        String address = cluster.getNode(node).getDirectAddress();
        return cluster.newClientBuilder()
                .endpoints(address)
                .addressTranslator(_ -> address)
                .timeout(REQUEST_TIMEOUT)
                .build();
    }

    /** Returns a client whose only endpoint is {@code node}. It still follows routes to other nodes. */
    public ViewstampClient getClient(String node) {
        return clientsByNode.computeIfAbsent(node, this::openClient);
    }

    private ViewstampClient openClient(String node) {
        return cluster.newClientBuilder()
                .endpoints(cluster.getNode(node).getDirectAddress())
                .timeout(REQUEST_TIMEOUT)
                .build();
    }

    /** Returns the first node that runs and is not paused. */
    public String findRunningNode() {
        return cluster.getNodes().stream()
                .filter(node -> node.isRunning() && !node.isPaused())
                .map(LocalNode::getName)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("no node is running"));
    }

    /** Waits until gossip has brought the descriptors of {@code namespaces} to the node that surveys. */
    void waitUntilListed(List<String> namespaces) throws InterruptedException {
        waitForStatus("the new namespaces", findRunningNode(), LOCAL_STATE, SURVEY_INTERVAL, status -> {
            Map<String, NamespaceStatus> listed = Groups.indexByName(status);
            return namespaces.stream().filter(name -> !listed.containsKey(name)).toList();
        });
    }

    /** Waits until every group serves and all its members are normal. */
    public ClusterStatus waitUntilHealthy() throws InterruptedException {
        return waitForGroups("to be healthy", findRunningNode(), Groups::isHealthy);
    }

    /** Waits until every group, the catalog included, satisfies {@code condition} in a survey by {@code node}. */
    public ClusterStatus waitForGroups(String description, String node, Predicate<NamespaceStatus> condition)
            throws InterruptedException {
        return waitForStatus(
                "the groups " + description,
                node,
                SURVEY,
                SURVEY_INTERVAL,
                status -> !status.hasCatalog() || status.getNamespacesCount() == 0
                        ? List.of(node + " knows no groups")
                        : Groups.listGroups(status).stream()
                                .filter(condition.negate())
                                .map(Groups::describe)
                                .toList());
    }

    /** Polls {@code node} until {@code findProblems} returns none for its status, and returns that status. */
    public ClusterStatus waitForStatus(
            String description,
            String node,
            StatusRequest request,
            Duration interval,
            Function<ClusterStatus, List<String>> findProblems)
            throws InterruptedException {
        AtomicReference<ClusterStatus> latest = new AtomicReference<>(ClusterStatus.getDefaultInstance());
        waitUntilNoProblems(description, interval, () -> {
            latest.set(getAdmin(node).getStatus(request));
            return findProblems.apply(latest.getAcquire());
        });
        return latest.getAcquire();
    }

    /** Polls until the list is empty. A failed request counts as a problem; a timeout's message lists the problems. */
    public static void waitUntilNoProblems(String description, Duration interval, Supplier<List<String>> findProblems)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
        long nextLogNanos = System.nanoTime() + LOG_INTERVAL.toNanos();
        while (true) {
            List<String> problems;
            try {
                problems = findProblems.get();
            } catch (ViewstampException e) {
                problems = List.of(e.toString());
            }
            if (problems.isEmpty()) {
                return;
            }
            String state = description + "; " + problems.size() + " problems remain, first "
                    + problems.subList(0, Math.min(problems.size(), MAX_REPORTED_PROBLEMS));
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException("waited " + WAIT_TIMEOUT.toSeconds() + " s for " + state);
            }
            if (System.nanoTime() - nextLogNanos > 0) {
                nextLogNanos += LOG_INTERVAL.toNanos();
                LOG.info("waiting for {}", state);
            }
            Thread.sleep(interval);
        }
    }

    @Override
    public void close() {
        clientsByNode.values().forEach(ViewstampClient::abort);
        adminClientsByNode.values().forEach(ViewstampClient::abort);
    }
}

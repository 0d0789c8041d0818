package io.viewstamp.testkit.promises;

import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.promises.Event.Outcome;
import io.viewstamp.testkit.promises.Event.Write;
import io.viewstamp.testkit.proxy.FaultProxy;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The cluster of a run with its clients, and the steps that faults and scenarios share. */
final class TestCluster implements AutoCloseable {
    /** Three members; no background reconfiguration touches it, so scenarios can rely on its membership. */
    static final String FIXED = "fixed";

    static final String MOVING = "moving";

    /** Always five members, so any two nodes are a minority. */
    static final String WIDE = "wide";

    /** Five members, and only the keys of {@link BulkWriter}. */
    static final String BULK = "bulk";

    /** The namespaces in which every key is recorded. */
    static final List<String> NAMESPACES = List.of(FIXED, MOVING, WIDE);

    static final List<String> LOADED_NAMESPACES = List.of(FIXED, MOVING, WIDE, BULK);
    static final Duration REPLACEMENT_TIMEOUT = Duration.ofSeconds(10);

    private final RunRecord record;
    private final LocalCluster cluster;
    private final Map<String, ViewstampClient> clients = new HashMap<>();
    private final Map<List<String>, RecordingNamespace> namespaces = new HashMap<>();
    private final Map<String, Long> groupIds = new HashMap<>();

    TestCluster(RunRecord record, ClusterOptions options) {
        this.record = record;
        cluster = LocalCluster.start(options.setProxied(true)
                .setReplacementTimeout(REPLACEMENT_TIMEOUT)
                .setTimeout(Workers.LIVENESS_TIMEOUT));
    }

    void createNamespaces() {
        cluster.getAdmin().setBalancerPaused(true);
        for (String name : LOADED_NAMESPACES) {
            int replicaCount = name.equals(WIDE) || name.equals(BULK) ? 5 : 3;
            groupIds.put(
                    name, cluster.getAdmin().createNamespace(name, replicaCount).getGroupId());
        }
        cluster.waitUntilHealthy();
    }

    LocalCluster getCluster() {
        return cluster;
    }

    FaultProxy getProxy() {
        return cluster.getProxy();
    }

    /** Returns the client that the proxy knows as clientName. */
    synchronized ViewstampClient getClient(String clientName) {
        return clients.computeIfAbsent(
                clientName, _ -> cluster.newProxiedClientBuilder(clientName).build());
    }

    synchronized RecordingNamespace getNamespace(String clientName, String namespace) {
        return namespaces.computeIfAbsent(
                List.of(clientName, namespace),
                _ -> new RecordingNamespace(
                        record, clientName, getClient(clientName).getNamespace(namespace)));
    }

    List<String> getNodeNames() {
        return cluster.getNodes().stream().map(LocalNode::getName).toList();
    }

    List<String> getOtherNodeNames(Collection<String> excluded) {
        return getNodeNames().stream().filter(name -> !excluded.contains(name)).toList();
    }

    /** Returns the members of a serving namespace, the primary first. */
    List<String> getMembers(String namespace) {
        ClusterStatus status = cluster.waitForStatus(
                "namespace " + namespace + " to serve",
                current -> current.getNamespacesList().stream()
                        .anyMatch(group -> group.getName().equals(namespace) && group.getServing()));
        return listMembers(status.getNamespacesList().stream()
                .filter(group -> group.getName().equals(namespace))
                .findFirst()
                .orElseThrow());
    }

    static List<String> listMembers(NamespaceStatus group) {
        return group.getMembersList().stream()
                .map(MemberStatus::getNode)
                .sorted(Comparator.comparing(node -> !node.equals(group.getPrimary())))
                .toList();
    }

    /** Lifts all faults, and returns once every member of every group is normal, so that none has lost state. */
    void healCluster() {
        cluster.removeFaults();
        cluster.waitUntilHealthy();
        for (String namespace : NAMESPACES) {
            RecordingNamespace target = getNamespace("operator", namespace);
            Write write = target.insertKey(Workers.LIVENESS_TIMEOUT).join();
            record.addObservation(Promise.AUTOMATIC_RECOVERY, "a write to " + namespace, Outcome.OK, write.outcome());
        }
        cluster.getNodes().forEach(this::observeGroupIds);
    }

    /** Drops all clients without closing their sessions. */
    synchronized void abortClients() {
        clients.values().forEach(ViewstampClient::abort);
        clients.clear();
        namespaces.clear();
    }

    @Override
    public void close() {
        abortClients();
        cluster.close();
    }

    private void observeGroupIds(LocalNode node) {
        StatusRequest request = StatusRequest.newBuilder().setLocalOnly(true).build();
        for (NamespaceStatus group :
                Workers.retryCall(() -> cluster.getStatus(node, request)).getNamespacesList()) {
            Long expectedId = groupIds.get(group.getName());
            if (expectedId != null) {
                String subject = "the group id of " + group.getName() + " on " + node;
                record.addObservation(Promise.ONE_GROUP, subject, expectedId, group.getGroupId());
            }
        }
    }
}

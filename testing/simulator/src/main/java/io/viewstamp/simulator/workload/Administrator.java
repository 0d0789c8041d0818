package io.viewstamp.simulator.workload;

import static io.viewstamp.simulator.runtime.Randomness.drawElement;
import static io.viewstamp.simulator.runtime.Randomness.drawElements;
import static io.viewstamp.simulator.runtime.Randomness.drawPercent;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.AdminResponse;
import io.viewstamp.protocol.Configurations;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.InitRequest;
import io.viewstamp.protocol.MoveNamespaceRequest;
import io.viewstamp.protocol.NamespaceConfiguration;
import io.viewstamp.protocol.NamespaceName;
import io.viewstamp.protocol.NodeName;
import io.viewstamp.protocol.RemoveNodeRequest;
import io.viewstamp.protocol.ResizeNamespaceRequest;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.protocol.TransferPrimaryRequest;
import io.viewstamp.replication.Configuration;
import io.viewstamp.simulator.cluster.Cluster;
import io.viewstamp.simulator.cluster.ReplicaMonitor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Initializes the cluster, and then issues a random subset of the administrative commands. */
final class Administrator {
    /** The one namespace that is deleted and created again. */
    static final String TRANSIENT_NAMESPACE = "transient";

    private final ClientProcess process;
    private final List<String> nodes;
    private final ReplicaMonitor monitor;
    private final List<Command> enabledCommands;
    private final Map<String, Long> groupIdsByNamespace = new TreeMap<>();
    private final Map<String, Integer> replicaCountsByNamespace = new TreeMap<>();
    private final long maxIntervalMillis;
    private boolean initialized;
    private boolean active;
    private boolean resuming;
    private @Nullable String resumedNode;

    private enum Command {
        RECREATE,
        MOVE,
        /** Swaps a member for one that the latest epoch replaced, which becomes a learner of that epoch. */
        READMIT,
        RESIZE,
        TRANSFER_PRIMARY,
        DRAIN,
        STATUS
    }

    Administrator(ClientProcess process, List<String> nodes, ReplicaMonitor monitor) {
        this.monitor = monitor;
        this.process = process;
        this.nodes = nodes;
        maxIntervalMillis = process.random.nextLong(500, 4000);
        enabledCommands = drawElements(
                process.random, List.of(Command.values()), process.random.nextInt(1, Command.values().length + 1));
    }

    boolean isResizeEnabled() {
        return enabledCommands.contains(Command.RESIZE);
    }

    boolean isRecreationEnabled() {
        return enabledCommands.contains(Command.RECREATE);
    }

    boolean isInitialized() {
        return initialized;
    }

    /** Returns the namespaces that {@link #createNamespace} has created. */
    Map<String, Long> getGroupIdsByNamespace() {
        return groupIdsByNamespace;
    }

    void initCluster() {
        AdminRequest.Builder request =
                AdminRequest.newBuilder().setInit(InitRequest.newBuilder().setClusterId(process.random.nextLong() | 1));
        process.retryCall(() -> sendRequest(request), _ -> initialized = true);
    }

    /** Retries until the namespace exists. */
    void createNamespace(String namespace, int replicaCount) {
        AdminRequest.Builder request = createNamespaceRequest(namespace, replicaCount);
        process.retryCall(() -> sendRequest(request), response -> {
            groupIdsByNamespace.put(namespace, response.getRoute().getGroupId());
            replicaCountsByNamespace.put(namespace, replicaCount);
        });
    }

    /** Repeats the declaration until {@code endNanos}, because it reaches only the members that are up. */
    void declareLost(String node, long endNanos) {
        if (process.scheduler.getNowNanos() >= endNanos) {
            return;
        }
        // Gossip spreads a resumption, and the only node that knew of it may be the lost one.
        if (resumedNode != null && !resumedNode.equals(node)) {
            resumeNode(resumedNode);
        }
        sendCountedRequest(AdminRequest.newBuilder()
                .setRemoveNode(RemoveNodeRequest.newBuilder().setNode(node).setLost(true)));
        process.scheduleTask(1000, 4000, () -> declareLost(node, endNanos));
    }

    /** Lets a removed node accept replicas and count toward a majority of nodes again. */
    void resumeNode(String node) {
        AdminRequest.Builder request =
                AdminRequest.newBuilder().setResumeNode(NodeName.newBuilder().setNode(node));
        resumedNode = node;
        resuming = true;
        process.retryCall(() -> sendRequest(request), _ -> resuming = false);
    }

    boolean isResuming() {
        return resuming;
    }

    int drawReplicaCount() {
        return nodes.size() >= 5 && process.random.nextBoolean() ? 5 : 3;
    }

    void start() {
        active = true;
        sendRandomCommand();
        if (drawPercent(process.random, 30)) {
            repeatReadmissions();
        }
        if (drawPercent(process.random, 25)) {
            repeatConfigurations(drawElement(process.random, List.copyOf(replicaCountsByNamespace.keySet())));
        }
    }

    /** Changes the placement constraints and the history, and finally removes the constraints, which can block a repair. */
    private void repeatConfigurations(String namespace) {
        NamespaceConfiguration change = NamespaceConfiguration.newBuilder()
                .setHistoryMillis(active && process.random.nextBoolean() ? process.random.nextLong(1, 10_000) : 0)
                .setRequiredLabels(Configurations.toNames(
                        active && process.random.nextBoolean() ? List.of(Cluster.COMMON_LABEL) : List.of()))
                .setPrimaryZone(active && process.random.nextBoolean() ? "zone" + process.random.nextInt(3) : "")
                .setChosenNodes(Configurations.toNames(
                        active && process.random.nextBoolean() ? drawElements(process.random, nodes, 3) : List.of()))
                .build();
        boolean isLast = !active;
        Runnable next = () -> process.scheduleTask(500, 5000, () -> repeatConfigurations(namespace));
        process.onCompletion(
                process.client
                        .getNamespace(namespace)
                        .getRaw()
                        .execute(io.viewstamp.protocol.Command.newBuilder()
                                .setConfigure(change)
                                .build()),
                _ -> {
                    process.scheduler.incrementCounter("admin.CONFIGURE.OK");
                    if (!isLast) {
                        next.run();
                    }
                },
                _ -> next.run());
    }

    /** Makes each reconfiguration overlap the end of the previous one. */
    private void repeatReadmissions() {
        if (active) {
            sendCountedRequest(createRequest(Command.READMIT));
            process.scheduleTask(100, 1000, this::repeatReadmissions);
        }
    }

    void stop() {
        active = false;
        if (isRecreationEnabled()) {
            keepTransientNamespace();
        }
    }

    /** An interrupted or delayed deletion may free the name at any time. */
    private void keepTransientNamespace() {
        process.ignoreOutcome(sendRequest(createNamespaceRequest(TRANSIENT_NAMESPACE, 3)));
        process.scheduleTask(500, 1000, this::keepTransientNamespace);
    }

    private void sendRandomCommand() {
        if (active) {
            sendCountedRequest(createRequest(drawElement(process.random, enabledCommands)));
            process.scheduleTask(maxIntervalMillis / 10, maxIntervalMillis, this::sendRandomCommand);
        }
    }

    private void sendCountedRequest(AdminRequest.Builder request) {
        String counter = "admin." + request.getBodyCase() + ".";
        process.onCompletion(
                sendRequest(request),
                _ -> process.scheduler.incrementCounter(counter + "OK"),
                error -> process.scheduler.incrementCounter(counter + error.getCode()));
    }

    private AdminRequest.Builder createRequest(Command command) {
        String namespace = drawElement(process.random, List.copyOf(replicaCountsByNamespace.keySet()));
        AdminRequest.Builder request = AdminRequest.newBuilder();
        return switch (command) {
            case RECREATE ->
                process.random.nextInt(3) > 0
                        ? createNamespaceRequest(TRANSIENT_NAMESPACE, drawReplicaCount())
                        : request.setDeleteNamespace(NamespaceName.newBuilder().setNamespace(TRANSIENT_NAMESPACE));
            case MOVE ->
                request.setMoveNamespace(MoveNamespaceRequest.newBuilder()
                        .setNamespace(namespace)
                        .addAllNodes(drawElements(
                                process.random, nodes, replicaCountsByNamespace.getOrDefault(namespace, 3))));
            case READMIT ->
                request.setMoveNamespace(MoveNamespaceRequest.newBuilder()
                        .setNamespace(namespace)
                        .addAllNodes(drawMembersWithPreviousMember(namespace)));
            case RESIZE -> {
                int replicaCount = drawReplicaCount();
                replicaCountsByNamespace.put(namespace, replicaCount);
                yield request.setResizeNamespace(ResizeNamespaceRequest.newBuilder()
                        .setNamespace(namespace)
                        .setReplicaCount(replicaCount));
            }
            case TRANSFER_PRIMARY ->
                request.setTransferPrimary(TransferPrimaryRequest.newBuilder()
                        .setNamespace(namespace)
                        .setNode(drawElement(process.random, nodes)));
            // Always the same node, so that enough others remain.
            case DRAIN ->
                nodes.size() > 3
                        ? request.setDrainNode(NodeName.newBuilder().setNode(nodes.getFirst()))
                        : createRequest(Command.STATUS);
            case STATUS -> request.setStatus(StatusRequest.getDefaultInstance());
        };
    }

    /** Uses any other node if the latest epoch replaced no member. */
    private List<String> drawMembersWithPreviousMember(String namespace) {
        Configuration latest =
                monitor.getLatestConfiguration(Objects.requireNonNull(groupIdsByNamespace.get(namespace)));
        List<String> members = new ArrayList<>(latest.members());
        Stream.concat(latest.previousMembers().stream(), drawElements(process.random, nodes, nodes.size()).stream())
                .filter(node -> !members.contains(node))
                .findFirst()
                .ifPresent(node -> members.set(process.random.nextInt(members.size()), node));
        return members;
    }

    private AdminRequest.Builder createNamespaceRequest(String namespace, int replicaCount) {
        return AdminRequest.newBuilder()
                .setCreateNamespace(CreateNamespaceRequest.newBuilder()
                        .setNamespace(namespace)
                        .setReplicaCount(replicaCount)
                        .setRequestToken(process.random.nextLong() | 1));
    }

    private CompletableFuture<AdminResponse> sendRequest(AdminRequest.Builder request) {
        CompletableFuture<AdminResponse> future = process.client.getAdmin().callAsync(request.build());
        if (process.scheduler.isTracing()) {
            String text = request.toString().replaceAll("\\s+", " ");
            process.scheduler.printTrace("ADMIN " + text);
            var _ = future.whenComplete((_, error) ->
                    process.scheduler.printTrace("ADMIN " + text + "-> " + (error == null ? "OK" : error)));
        }
        return future;
    }
}

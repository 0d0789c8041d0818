package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.client.spi.Transport;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.AdminResponse;
import io.viewstamp.protocol.CampaignRequest;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.InitRequest;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.NodeStatus;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ResolveRequest;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.SessionInfo;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.protocol.SetBalancerRequest;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.server.api.NodeIdentity;
import io.viewstamp.server.api.NodeOptions;
import io.viewstamp.server.budget.ResourceLimits;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.simulator.runtime.SimulatedClientRuntime;
import io.viewstamp.simulator.runtime.SimulatedNetwork;
import io.viewstamp.simulator.runtime.SimulatedProcess;
import io.viewstamp.testkit.status.Groups;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Simulated nodes n1, n2, ..., and a client that sends each request to a chosen node, without retries. */
public final class ScriptedCluster {
    static final long CLUSTER_ID = 42;
    static final Duration REMOVAL_TIMEOUT = Duration.ofMinutes(15);
    private static final Duration LONG_REPLACEMENT_TIMEOUT = Duration.ofHours(1);
    private static final String ABSENT_NODE = "absent";

    public final Scheduler scheduler;
    public final SimulatedNetwork network;

    /** Receives the node and the group id whenever a replica starts or changes its status. */
    BiConsumer<String, Long> replicaListener = (_, _) -> {};

    final NodeOptions nodeOptions;

    private final NavigableMap<String, ScriptedNode> nodes = new TreeMap<>();
    private final SimulatedClientRuntime client;
    private final SplittableRandom random;
    private final Duration replacementTimeout;
    private List<String> isolatedNodes = List.of();

    /** Starts the nodes without initializing them. Dead members are not replaced within the duration of a test. */
    ScriptedCluster(int nodeCount, long seed) {
        this(createScheduler(), nodeCount, seed, NodeOptions.DEFAULT, LONG_REPLACEMENT_TIMEOUT);
    }

    private ScriptedCluster(
            Scheduler scheduler, int nodeCount, long seed, NodeOptions nodeOptions, Duration replacementTimeout) {
        this.replacementTimeout = replacementTimeout;
        this.scheduler = scheduler;
        this.nodeOptions = nodeOptions;
        random = new SplittableRandom(seed);
        network = new SimulatedNetwork(scheduler, random.split());
        client = new SimulatedClientRuntime(new SimulatedProcess(scheduler, "client", random.split()), network);
        List<String> names = IntStream.rangeClosed(1, nodeCount)
                .mapToObj(number -> "n" + number)
                .toList();
        names.forEach(name -> addNode(name, names.stream().limit(3).toList()));
        renewPartition();
        runForMillis(500);
    }

    /** Returns an initialized cluster whose balancer is paused, so that groups stay where a test puts them. */
    public static ScriptedCluster startInitialized(int nodeCount, long seed) {
        return startInitialized(nodeCount, seed, NodeOptions.DEFAULT);
    }

    public static ScriptedCluster startInitialized(int nodeCount, long seed, NodeOptions nodeOptions) {
        return startInitialized(createScheduler(), nodeCount, seed, nodeOptions);
    }

    private static Scheduler createScheduler() {
        return new Scheduler(Boolean.getBoolean("trace") ? System.out : null);
    }

    public static ScriptedCluster startInitialized(
            Scheduler scheduler, int nodeCount, long seed, NodeOptions nodeOptions) {
        return initCluster(new ScriptedCluster(scheduler, nodeCount, seed, nodeOptions, LONG_REPLACEMENT_TIMEOUT));
    }

    public static ScriptedCluster startWithReplacementTimeout(
            int nodeCount, long seed, NodeOptions nodeOptions, Duration replacementTimeout) {
        return initCluster(new ScriptedCluster(createScheduler(), nodeCount, seed, nodeOptions, replacementTimeout));
    }

    /** Returns three initialized nodes, of which {@code previousReleaseNode} announces the previous feature level. */
    public static ScriptedCluster startWithMixedReleases(long seed, String previousReleaseNode) {
        ScriptedCluster cluster = new ScriptedCluster(3, seed);
        cluster.getNode(previousReleaseNode).setFeatureLevel(FeatureLevel.MIN_SUPPORTED);
        cluster.getNode(previousReleaseNode).restartEmpty();
        cluster.runForMillis(500);
        return initCluster(cluster);
    }

    /**
     * Returns nodes of the previous release whose groups stay at {@code groupLevel}, because the further node
     * {@link #ABSENT_NODE} had that level and was down during the rolling upgrades.
     */
    public static ScriptedCluster startWithGroupLevel(int nodeCount, long seed, int groupLevel) {
        ScriptedCluster cluster = startInitialized(nodeCount, seed, NodeOptions.DEFAULT.withFeatureLevel(groupLevel));
        cluster.addNode(ABSENT_NODE, List.of("n1"));
        cluster.runForMillis(2_000);
        cluster.getNode(ABSENT_NODE).kill();
        cluster.nodes.remove(ABSENT_NODE);
        for (int level = groupLevel + 1; level <= FeatureLevel.MIN_SUPPORTED; level++) {
            for (ScriptedNode node : cluster.nodes.values()) {
                node.kill();
                node.setFeatureLevel(level);
                node.start();
                cluster.runForMillis(2_000);
            }
        }
        cluster.runForMillis(10_000);
        return cluster;
    }

    /** Lets the groups of {@link #startWithGroupLevel} raise their level to that of their nodes. */
    public void removeAbsentNode() {
        run("n1", Requests.remove(ABSENT_NODE, false));
    }

    private static ScriptedCluster initCluster(ScriptedCluster cluster) {
        requireSuccess(cluster.await(cluster.sendInit("n1", CLUSTER_ID, cluster.getNodeNames())));
        cluster.run(
                "n1",
                AdminRequest.newBuilder()
                        .setSetBalancer(SetBalancerRequest.newBuilder().setPaused(true)));
        cluster.runForMillis(1_000);
        return cluster;
    }

    public void addNode(String name, List<String> seedNodes) {
        addNode(name, name, seedNodes);
    }

    /** The other methods refer to the new node by {@code host}. */
    void addNode(String name, String host, List<String> seedNodes) {
        List<String> seeds =
                seedNodes.stream().map(SimulatedNetwork::getAddress).toList();
        NodeIdentity identity = new NodeIdentity(name, SimulatedNetwork.getAddress(host), "", seeds, replacementTimeout)
                .withRemovalTimeout(REMOVAL_TIMEOUT);
        nodes.put(host, new ScriptedNode(this, host, identity, random.split()));
        getNode(host).start();
    }

    public void restartWithLimits(ResourceLimits limits, List<String> names) {
        for (String name : names) {
            getNode(name).setLimits(limits);
            getNode(name).kill();
            getNode(name).start();
        }
    }

    public ScriptedNode getNode(String name) {
        return nodes.get(name);
    }

    public List<String> getNodeNames() {
        return List.copyOf(nodes.keySet());
    }

    /** Cuts {@code side} off from all other nodes; without arguments, heals the partition. */
    public void partition(String... side) {
        isolatedNodes = List.of(side);
        blockLinks();
    }

    private void renewPartition() {
        blockLinks();
        scheduler.schedule(100 * Scheduler.MILLISECOND, this::renewPartition);
    }

    private void blockLinks() {
        for (String inside : isolatedNodes) {
            for (String outside : nodes.keySet()) {
                if (!isolatedNodes.contains(outside)) {
                    network.blockLink(inside, outside, 150 * Scheduler.MILLISECOND);
                    network.blockLink(outside, inside, 150 * Scheduler.MILLISECOND);
                }
            }
        }
    }

    public void runForMillis(long durationMillis) {
        scheduler.runFor(durationMillis * Scheduler.MILLISECOND);
    }

    public long getNowMillis() {
        return scheduler.getNowNanos() / Scheduler.MILLISECOND;
    }

    public void waitUntil(String description, BooleanSupplier condition) {
        long deadlineMillis = getNowMillis() + 90_000;
        while (!condition.getAsBoolean()) {
            if (getNowMillis() > deadlineMillis) {
                String node = nodes.keySet().stream()
                        .filter(name -> getNode(name).isRunning())
                        .findFirst()
                        .orElseThrow();
                throw new AssertionError("timed out waiting until " + description + "; status: " + getStatus(node));
            }
            runForMillis(200);
        }
    }

    public Response await(CompletableFuture<Response> response) {
        assertThat(scheduler.runUntil(response::isDone, 120 * Scheduler.SECOND))
                .as("the node responds")
                .isTrue();
        return response.join();
    }

    /** Sends one request on a new connection. A closed connection yields OUTCOME_UNKNOWN. */
    public CompletableFuture<Response> send(String node, Request.Builder request) {
        return send(node, request, FeatureLevel.UNKNOWN);
    }

    /** As {@link #send(String, Request.Builder)}, for a client that announces {@code featureLevel}. */
    public CompletableFuture<Response> send(String node, Request.Builder request, int featureLevel) {
        CompletableFuture<Response> result = new CompletableFuture<>();
        Request message = request.setId(1).build();
        client.execute(() -> {
            Transport.Connection connection =
                    client.connect(SimulatedNetwork.getAddress(node), new ResponseListener(result));
            connection.send(Hello.newBuilder()
                    .setProtocolVersion(Limits.PROTOCOL_VERSION)
                    .setFeatureLevel(featureLevel)
                    .build());
            connection.send(message);
            var _ = result.thenRun(() -> client.execute(connection::close));
        });
        return result;
    }

    private static final class ResponseListener implements Transport.Listener {
        private final CompletableFuture<Response> result;
        private boolean greeted;

        ResponseListener(CompletableFuture<Response> result) {
            this.result = result;
        }

        @Override
        public void onFrame(ByteBuffer frame) {
            try {
                Response response = greeted ? Response.parseFrom(frame) : null;
                if (response != null && !response.hasRouteChange()) {
                    result.complete(response);
                }
                greeted = true;
            } catch (InvalidProtocolBufferException e) {
                result.completeExceptionally(e);
            }
        }

        @Override
        public void onClosed(String reason) {
            result.complete(Response.newBuilder()
                    .setFailure(Failure.newBuilder()
                            .setCode(FailureCode.OUTCOME_UNKNOWN)
                            .setMessage(reason))
                    .build());
        }
    }

    public CompletableFuture<Response> sendAdmin(String node, AdminRequest.Builder request) {
        if (request.getTimeoutMillis() == 0) {
            request.setTimeoutMillis(30_000);
        }
        return send(node, Request.newBuilder().setAdmin(request));
    }

    CompletableFuture<Response> sendInit(String node, long clusterId, List<String> endpointNodes) {
        InitRequest.Builder init = InitRequest.newBuilder().setClusterId(clusterId);
        endpointNodes.forEach(name -> init.addEndpoints(SimulatedNetwork.getAddress(name)));
        return sendAdmin(node, AdminRequest.newBuilder().setInit(init));
    }

    /** Runs a request that must succeed. */
    public AdminResponse run(String node, AdminRequest.Builder request) {
        return requireSuccess(await(sendAdmin(node, request))).getAdmin();
    }

    /** Runs a request that must fail with {@code expectedCode}, and returns the message. */
    public String runExpectingFailure(String node, AdminRequest.Builder request, FailureCode expectedCode) {
        Response response = await(sendAdmin(node, request));
        assertThat(response.getFailure().getCode()).as("%s", response).isEqualTo(expectedCode);
        return response.getFailure().getMessage();
    }

    public static Response requireSuccess(Response response) {
        assertThat(response.hasFailure()).as("%s", response).isFalse();
        return response;
    }

    public ClusterStatus getStatus(String node) {
        return run(node, AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()))
                .getStatus();
    }

    public NamespaceStatus getStatus(String node, String namespace) {
        return run(
                        node,
                        AdminRequest.newBuilder()
                                .setStatus(StatusRequest.newBuilder().setNamespace(namespace)))
                .getStatus()
                .getNamespaces(0);
    }

    /** Waits until all nodes agree on {@code namespaces}, and every group serves with normal members only. */
    public void waitUntilHealthy(String... namespaces) {
        runForMillis(500);
        waitUntil(
                "all groups are healthy",
                () -> nodes.keySet().stream()
                        .filter(name -> getNode(name).isRunning())
                        .map(this::getStatus)
                        .allMatch(status -> isHealthy(status, namespaces)));
    }

    private static boolean isHealthy(ClusterStatus status, String... namespaces) {
        return status.getNamespacesList().stream()
                        .map(NamespaceStatus::getName)
                        .toList()
                        .equals(List.of(namespaces))
                && status.getNodesList().stream().allMatch(node -> node.getStaleGroupIdsCount() == 0)
                && status.hasCatalog()
                && Groups.listGroups(status).stream().allMatch(Groups::isHealthy);
    }

    /** Returns the values of a set-aside replica of {@code node} by key, as read through {@code endpoint}. */
    Map<String, String> exportReplica(String endpoint, String node, long groupId) {
        AdminRequest.Builder request = AdminRequest.newBuilder();
        request.getExportReplicaBuilder()
                .setExportId(random.nextLong())
                .getReplicaBuilder()
                .setNode(node)
                .setGroupId(groupId);
        Map<String, String> values = new TreeMap<>();
        List<KeyValue> page;
        do {
            page = run(endpoint, request).getExportedPage().getKeys().getKeyValuesList();
            for (KeyValue keyValue : page) {
                values.put(keyValue.getKey().toStringUtf8(), keyValue.getValue().toStringUtf8());
                request.getExportReplicaBuilder()
                        .setFromKey(keyValue.getKey().concat(ByteString.copyFrom(new byte[1])));
            }
        } while (!page.isEmpty());
        return values;
    }

    /** Returns the nodes that have a set-aside replica of the group. */
    List<String> listSetAsideNodes(String endpoint, long groupId) {
        return getStatus(endpoint).getNodesList().stream()
                .filter(node ->
                        node.getSetAsideReplicasList().stream().anyMatch(replica -> replica.getGroupId() == groupId))
                .map(NodeStatus::getName)
                .toList();
    }

    Response resolve(String node, String namespace) {
        return await(send(
                node,
                Request.newBuilder().setResolve(ResolveRequest.newBuilder().setNamespace(namespace))));
    }

    /** Offers a request to each of {@code candidates}, and returns the first definite answer or the last failure. */
    Response offer(long groupId, List<String> candidates, Request.Builder request) {
        Response response = Response.getDefaultInstance();
        for (String node : candidates) {
            response = await(send(node, request.setGroupId(groupId)));
            if (isDefinite(response)) {
                break;
            }
        }
        return response;
    }

    private static boolean isDefinite(Response response) {
        FailureCode code = response.getFailure().getCode();
        return !response.hasFailure()
                || code == FailureCode.FENCED
                || code == FailureCode.SETTINGS_CHANGED
                || code == FailureCode.FAILED_PRECONDITION;
    }

    /** Repeats a request until the group answers it. */
    Response callGroup(long groupId, Request.Builder request) {
        Response[] response = new Response[1];
        waitUntil("group " + groupId + " answers", () -> {
            response[0] = offer(groupId, getNodeNames(), request);
            return isDefinite(response[0]);
        });
        return response[0];
    }

    long put(long groupId, String key, String value) {
        return callGroup(groupId, Requests.put(key, value)).getWrite().getRevision();
    }

    NamespaceInfo getInfo(long groupId) {
        return callGroup(groupId, Request.newBuilder().setGetNamespaceInfo(Empty.getDefaultInstance()))
                .getGetNamespaceInfo();
    }

    List<String> getValues(long groupId, String key) {
        return callGroup(groupId, Requests.get(key)).getRange().getKeyValuesList().stream()
                .map(keyValue -> keyValue.getValue().toStringUtf8())
                .toList();
    }

    /** Opens a session, campaigns with it, and returns the token of the election's grant, or 0. */
    long campaign(long groupId, long ttlMillis) {
        SessionInfo session = callGroup(
                        groupId,
                        Requests.write(Command.newBuilder()
                                .setOpenSession(OpenSessionRequest.newBuilder().setTtlMillis(ttlMillis))))
                .getWrite()
                .getSession();
        CampaignRequest.Builder campaign = CampaignRequest.newBuilder()
                .setElection(Requests.ELECTION)
                .setSession(SessionRef.newBuilder().setSessionId(session.getSessionId()));
        return callGroup(groupId, Requests.write(Command.newBuilder().setCampaign(campaign)))
                .getWrite()
                .getLeader()
                .getToken();
    }
}

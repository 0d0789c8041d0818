package io.viewstamp.testkit.cluster;

import io.viewstamp.client.Admin;
import io.viewstamp.client.ClientBuilder;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.security.ClientTls;
import io.viewstamp.security.Identity;
import io.viewstamp.testkit.proxy.FaultProxy;
import io.viewstamp.testkit.status.Groups;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Node processes named n1, n2, ... on loopback. No process or file outlives {@link #close()} or this JVM. */
public final class LocalCluster implements AutoCloseable {
    private static final int SEED_COUNT = 3;
    private static final int ZONE_COUNT = 3;
    private static final int MAX_CONCURRENT_CREATIONS = 32;
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

    private final ClusterOptions options;
    private final PortAllocator ports = new PortAllocator();
    private final TemporaryDirectory dataRoot;
    private final TemporaryDirectory runtimeRoot;
    private final FaultProxy proxy = new FaultProxy(ports::allocatePort);
    private final List<LocalNode> nodes = new CopyOnWriteArrayList<>();
    private final List<String> seeds = new CopyOnWriteArrayList<>();
    private final Map<String, LocalNode> nodesByAddress = new ConcurrentHashMap<>();
    private final @Nullable ClientTls adminTls;
    private @Nullable ViewstampClient client;

    private LocalCluster(ClusterOptions options) {
        this.options = options;
        this.adminTls =
                options.credentials == null ? null : options.credentials.loadClientTls(ClusterCredentials.ADMIN);
        // Not /tmp, which is often a tmpfs on which syncs are free.
        this.dataRoot = new TemporaryDirectory(Path.of("/var/tmp"));
        this.runtimeRoot = new TemporaryDirectory(Path.of("/dev/shm"));
    }

    /** Returns once all nodes know each other and the namespace "default" serves. */
    public static LocalCluster start(ClusterOptions options) {
        LocalCluster cluster = new LocalCluster(options);
        try {
            cluster.addNodes(options.nodeCount);
            if (options.initialize) {
                cluster.getAdmin().initCluster();
                cluster.waitUntilHealthy();
            }
            return cluster;
        } catch (RuntimeException e) {
            cluster.getUnexpectedExits().forEach(exit -> e.addSuppressed(new IllegalStateException(exit)));
            cluster.close();
            throw e;
        }
    }

    /** Starts nodeCount more nodes and waits until they listen. */
    public List<LocalNode> addNodes(int nodeCount) {
        List<LocalNode> added =
                Stream.generate(this::createNode).limit(nodeCount).toList();
        startNodes(added);
        return added;
    }

    /** Like {@link #addNodes}, but never runs the earlier build. */
    public void addUpgradedNodes(int nodeCount) {
        List<LocalNode> added =
                Stream.generate(this::createNode).limit(nodeCount).toList();
        added.forEach(node -> node.setUpgraded(true));
        startNodes(added);
    }

    /** Starts stopped nodes concurrently and waits until they listen. */
    public void startNodes(List<LocalNode> stoppedNodes) {
        stoppedNodes.forEach(LocalNode::launch);
        stoppedNodes.forEach(LocalNode::waitUntilListening);
    }

    /** Kills all the nodes before it starts any, and deletes their runtime directories. */
    public void rebootNodes(List<LocalNode> targets) {
        ProcessFaultInjector.killForReboot(targets);
        startNodes(targets);
    }

    /** Heals the network, resumes the paused nodes and starts the stopped ones. */
    public void removeFaults() {
        if (options.proxied) {
            proxy.heal();
        }
        nodes.stream().filter(LocalNode::isPaused).forEach(LocalNode::resume);
        startNodes(nodes.stream().filter(node -> !node.isRunning()).toList());
    }

    /** Returns all nodes, also stopped ones, in order of creation. */
    public List<LocalNode> getNodes() {
        return List.copyOf(nodes);
    }

    public LocalNode getNode(String name) {
        return nodes.stream()
                .filter(node -> node.getName().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no node has name=" + name));
    }

    /** Returns the advertised addresses. In a proxied cluster their clients are {@link FaultProxy#CLIENTS}. */
    public List<String> getEndpoints() {
        return nodes.stream().map(LocalNode::getAddress).toList();
    }

    public List<String> getEtcdEndpoints() {
        return nodes.stream().map(LocalNode::getEtcdAddress).toList();
    }

    /** Returns a builder whose client bypasses the proxy, so that no network fault affects it. */
    public ClientBuilder newClientBuilder() {
        return createAdminBuilder().endpoints(getEndpoints()).addressTranslator(address -> {
            LocalNode node = nodesByAddress.get(address);
            return node == null ? address : node.getDirectAddress();
        });
    }

    /** Returns a builder whose client passes through the proxy as the party clientLabel. */
    public ClientBuilder newProxiedClientBuilder(String clientLabel) {
        // Opened here, because the translator must not block the client's I/O thread for long.
        nodes.forEach(node -> getProxy().getAddress(clientLabel, node.getName()));
        return createAdminBuilder().endpoints(getEndpoints()).addressTranslator(address -> {
            LocalNode node = nodesByAddress.get(address);
            return node == null ? address : proxy.getAddress(clientLabel, node.getName());
        });
    }

    /** Returns a shared client that bypasses the proxy and closes with the cluster. */
    public synchronized ViewstampClient getClient() {
        if (client == null) {
            client = newClientBuilder().timeout(options.timeout).build();
        }
        return client;
    }

    public Admin getAdmin() {
        return getClient().getAdmin();
    }

    public FaultProxy getProxy() {
        if (!options.proxied) {
            throw new IllegalStateException("the cluster was started without setProxied(true)");
        }
        return proxy;
    }

    /** Returns a directory on the nodes' disk that is deleted with the cluster. */
    public Path getDirectory() {
        return dataRoot.getPath();
    }

    public void createNamespace(String namespace, int replicaCount) {
        getAdmin().createNamespace(namespace, replicaCount);
    }

    /** Creates many namespaces concurrently. */
    public void createNamespaces(List<CreateNamespaceRequest> requests) {
        Queue<CompletableFuture<?>> pending = new ArrayDeque<>();
        for (CreateNamespaceRequest request : requests) {
            if (pending.size() == MAX_CONCURRENT_CREATIONS) {
                pending.remove().join();
            }
            pending.add(getAdmin()
                    .callAsync(AdminRequest.newBuilder()
                            .setCreateNamespace(request)
                            .build()));
        }
        pending.forEach(CompletableFuture::join);
    }

    public ClusterStatus getStatus() {
        return getAdmin().getStatus();
    }

    /** Returns what one node reports, for example to compare the sides of a partition. */
    public ClusterStatus getStatus(LocalNode node, StatusRequest request) {
        try (ViewstampClient nodeClient = createAdminBuilder()
                .endpoints(node.getDirectAddress())
                .timeout(STATUS_TIMEOUT)
                .build()) {
            return nodeClient.getAdmin().getStatus(request);
        }
    }

    /** Waits until the namespace serves, and returns its primary. */
    public LocalNode findPrimary(String namespace) {
        StatusRequest request =
                StatusRequest.newBuilder().setNamespace(namespace).build();
        ClusterStatus status = waitForStatus(
                "namespace " + namespace + " to serve",
                request,
                current -> current.getNamespacesCount() == 1 && Groups.isServing(current.getNamespaces(0)));
        return getNode(status.getNamespaces(0).getPrimary());
    }

    /** Waits until the catalog and every namespace have a serving primary. */
    public ClusterStatus waitUntilServing() {
        return waitForStatus("all groups to serve", status -> holdsForAllGroups(status, Groups::isServing));
    }

    /** Waits until, in addition, every running node is known and every member of every group is normal. */
    public ClusterStatus waitUntilHealthy() {
        return waitForStatus(
                "all nodes to be alive and all members to be normal",
                status -> nodes.stream().allMatch(node -> !node.isRunning() || isReachable(status, node))
                        && holdsForAllGroups(status, Groups::isHealthy));
    }

    /** Polls the status until it satisfies the condition. A timeout's message lists the unhealthy groups. */
    public ClusterStatus waitForStatus(String description, Predicate<ClusterStatus> condition) {
        return waitForStatus(description, StatusRequest.getDefaultInstance(), condition);
    }

    /** Describes each exit of a node that the caller did not request, with the end of its log. */
    public List<String> getUnexpectedExits() {
        return nodes.stream()
                .flatMap(node -> node.getUnexpectedExits().stream())
                .toList();
    }

    @Override
    public synchronized void close() {
        try (ports;
                dataRoot;
                runtimeRoot;
                proxy) {
            if (client != null) {
                client.abort();
            }
            nodes.parallelStream().forEach(LocalNode::kill);
        }
    }

    private ClientBuilder createAdminBuilder() {
        ClientBuilder builder = ViewstampClient.builder();
        return adminTls == null ? builder : builder.tls(adminTls);
    }

    private ClusterStatus waitForStatus(String description, StatusRequest request, Predicate<ClusterStatus> condition) {
        AtomicReference<ClusterStatus> latest = new AtomicReference<>(ClusterStatus.getDefaultInstance());
        AtomicReference<String> lastError = new AtomicReference<>("none");
        Admin admin = getAdmin().withTimeout(STATUS_TIMEOUT);
        Polling.waitUntil(
                () -> description + "; last error: " + lastError.get() + "; " + describeProblems(latest.getAcquire()),
                options.timeout,
                () -> {
                    try {
                        latest.set(admin.getStatus(request));
                        return condition.test(latest.getAcquire());
                    } catch (ViewstampException e) {
                        lastError.set(e.getFailure().getMessage());
                        return false;
                    }
                });
        return latest.getAcquire();
    }

    private String describeProblems(ClusterStatus status) {
        List<String> problems = new ArrayList<>(getUnexpectedExits());
        nodes.stream()
                .filter(node -> !isReachable(status, node))
                .forEach(node -> problems.add("node " + node + " is not alive"));
        Groups.listGroups(status).stream()
                .filter(group -> !Groups.isHealthy(group))
                .limit(5)
                .forEach(group -> problems.add(group.toString().replaceAll("\\s+", " ")));
        return String.join("\n", problems);
    }

    private static boolean holdsForAllGroups(ClusterStatus status, Predicate<NamespaceStatus> condition) {
        return status.hasCatalog() && Groups.listGroups(status).stream().allMatch(condition);
    }

    private static boolean isReachable(ClusterStatus status, LocalNode node) {
        return status.getNodesList().stream()
                .anyMatch(known -> known.getName().equals(node.getName())
                        && !List.of("suspect", "dead").contains(known.getState()));
    }

    private synchronized LocalNode createNode() {
        int index = nodes.size();
        String name = "n" + (index + 1);
        if (options.credentials != null) {
            options.credentials.issueCertificate(new Identity(Identity.Kind.NODE, name));
        }
        int port = ports.allocatePort();
        String directAddress = "127.0.0.1:" + port;
        String advertisedAddress = options.proxied ? proxy.addNode(name, port) : directAddress;
        if (index < SEED_COUNT) {
            seeds.add(advertisedAddress);
        }
        LocalNode.Settings settings = new LocalNode.Settings(
                name,
                index,
                "z" + (index % ZONE_COUNT + 1),
                directAddress,
                advertisedAddress,
                options.etcdApi ? "127.0.0.1:" + ports.allocatePort() : null,
                options.httpListener ? "127.0.0.1:" + ports.allocatePort() : null,
                dataRoot.getPath().resolve(name),
                runtimeRoot.getPath().resolve(name),
                createLogDirectory().resolve(name + ".log"));
        LocalNode node = new LocalNode(settings, options, seeds);
        nodes.add(node);
        nodesByAddress.put(advertisedAddress, node);
        return node;
    }

    private Path createLogDirectory() {
        try {
            return Files.createDirectories(
                    options.logDirectory != null
                            ? options.logDirectory.toAbsolutePath()
                            : getDirectory().resolve("logs"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

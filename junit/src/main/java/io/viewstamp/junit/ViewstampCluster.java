package io.viewstamp.junit;

import io.viewstamp.client.ClientBuilder;
import io.viewstamp.client.ViewstampClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * A cluster of node processes on loopback, with the namespace "default". Register it with {@code RegisterExtension}.
 *
 * <p>In a static field it serves all tests of a class, which must not run concurrently. In an instance field each test
 * has its own. After a test, killed nodes are restarted, and the clients and links that the test created are closed.
 *
 * <p>The nodes need Linux and JDK 25, which is searched for in the system property {@code viewstamp.java.home} or else
 * JAVA_HOME, then in PATH and the usual directories. The tests themselves need only Java 17.
 */
public final class ViewstampCluster
        implements BeforeAllCallback, BeforeEachCallback, AfterEachCallback, AfterAllCallback {
    private static final int DEFAULT_NODE_COUNT = 3;
    private static final int MAX_NODE_COUNT = 9;
    private static final int AUTOMATIC_REPLICA_COUNT = 0;

    /** What a test class or a test has created. */
    private record Scope(List<ViewstampClient> clients, List<ClientLink> links) {
        Scope() {
            this(new ArrayList<>(), new ArrayList<>());
        }
    }

    private final int nodeCount;

    /** Innermost first. The last one has what was created before any callback, as by a field initializer. */
    private final Deque<Scope> scopes = new ArrayDeque<>(List.of(new Scope()));

    private @Nullable RunningCluster running;

    /** Three nodes, which tolerate the failure of one. */
    public ViewstampCluster() {
        this(DEFAULT_NODE_COUNT);
    }

    /** A {@code nodeCount} of 1 starts fastest, and tolerates no failure. */
    public ViewstampCluster(int nodeCount) {
        if (nodeCount != 1 && (nodeCount < DEFAULT_NODE_COUNT || nodeCount > MAX_NODE_COUNT)) {
            throw new IllegalArgumentException(
                    "nodeCount=" + nodeCount + " must be 1, or from " + DEFAULT_NODE_COUNT + " to " + MAX_NODE_COUNT);
        }
        this.nodeCount = nodeCount;
    }

    /** Returns the comma-separated HOST:PORT of all nodes. */
    public synchronized String getEndpoints() {
        return getRunningCluster().getEndpoints();
    }

    public synchronized ViewstampClient createClient() {
        return createClient(ViewstampClient.builder().endpoints(getEndpoints()));
    }

    /** Creates a client that {@link ClientLink#cutOff} separates from the cluster. */
    public synchronized ViewstampClient createClient(ClientLink link) {
        return createClient(link.configureClient(ViewstampClient.builder()));
    }

    private ViewstampClient createClient(ClientBuilder builder) {
        ViewstampClient client = builder.build();
        scopes.element().clients().add(client);
        return client;
    }

    public synchronized ClientLink createLink() {
        ClientLink link = new ClientLink(getEndpoints());
        scopes.element().links().add(link);
        return link;
    }

    public synchronized void createNamespace(String name) {
        getRunningCluster().getAdmin().createNamespace(name, AUTOMATIC_REPLICA_COUNT);
    }

    /**
     * Ends any client's session, which sees the same as after an expiry. Its ephemeral keys and its tokens are gone when
     * this returns. Its owner notices by its next renewal, and its successors are granted within one TTL.
     */
    public synchronized void expireSession(String namespace, long sessionId) {
        getRunningCluster().revokeSession(namespace, sessionId);
    }

    /** Sends SIGKILL to the node of the namespace's primary, and returns the node's name. */
    public synchronized String killPrimary(String namespace) {
        return getRunningCluster().killPrimary(namespace);
    }

    /** Returns once every member of every namespace is normal. */
    public synchronized void restartKilledNodes() {
        getRunningCluster().restartKilledNodes();
    }

    @Override
    public void beforeAll(ExtensionContext context) {
        openScope(context);
    }

    @Override
    public void beforeEach(ExtensionContext context) {
        openScope(context);
    }

    @Override
    public void afterEach(ExtensionContext context) {
        closeScope(context);
    }

    @Override
    public void afterAll(ExtensionContext context) {
        closeScope(context);
    }

    private RunningCluster getRunningCluster() {
        if (running == null) {
            running = RunningCluster.start(nodeCount);
        }
        return running;
    }

    private synchronized void openScope(ExtensionContext context) {
        getRunningCluster();
        scopes.push(new Scope());
        getStore(context).put(Scope.class, scopes.element());
    }

    private synchronized void closeScope(ExtensionContext context) {
        // JUnit also calls this if openScope has failed or was skipped.
        if (getStore(context).remove(Scope.class) == null) {
            return;
        }
        // A test may leave the interrupt flag set, which would fail each blocking call.
        boolean wasInterrupted = Thread.interrupted();
        try {
            closeInnermostScope();
        } finally {
            if (wasInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void closeInnermostScope() {
        RunningCluster cluster = Objects.requireNonNull(running);
        Scope scope = scopes.pop();
        try {
            cluster.restartKilledNodes();
        } finally {
            closeClients(scope);
            if (scopes.size() == 1) {
                closeClients(scopes.element());
                running = null;
                cluster.close();
            }
        }
    }

    private void closeClients(Scope scope) {
        scope.links().forEach(ClientLink::heal);
        scopes.forEach(outer -> outer.links().forEach(ClientLink::heal));
        scope.clients().forEach(ViewstampClient::close);
        scope.links().forEach(ClientLink::close);
    }

    private ExtensionContext.Store getStore(ExtensionContext context) {
        return context.getStore(ExtensionContext.Namespace.create(this));
    }
}

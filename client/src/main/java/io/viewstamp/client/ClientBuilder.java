package io.viewstamp.client;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.viewstamp.client.agent.AgentProtocol;
import io.viewstamp.client.agent.AgentRegistrar;
import io.viewstamp.client.core.call.ClientCore;
import io.viewstamp.client.core.runtime.ClientSettings;
import io.viewstamp.client.internal.DefaultClient;
import io.viewstamp.client.netty.NettyEnvironment;
import io.viewstamp.client.spi.ClientLoop;
import io.viewstamp.client.spi.SessionRegistrar;
import io.viewstamp.client.spi.Transport;
import io.viewstamp.security.ClientTls;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link ViewstampClient}. Only the endpoints are required. Not thread-safe. */
public final class ClientBuilder {
    private List<String> endpoints = List.of();
    private Duration timeout = Duration.ofSeconds(10);
    private double driftMarginFraction = 0.1;
    private int maxPendingCalls = 100_000;
    private boolean standbyConnections = true;
    private boolean isolateNamespaces;
    private long clusterId;
    private UnaryOperator<String> addressTranslator = UnaryOperator.identity();
    private BiConsumer<Channel, String> channelInitializer = (channel, address) -> {};
    private @Nullable ClientTls tls;
    private @Nullable Supplier<String> accessToken;
    private @Nullable Executor callbackExecutor;
    private @Nullable ConnectionListener connectionListener;
    private @Nullable EventLoopGroup eventLoopGroup;
    private @Nullable ClientLoop loop;
    private @Nullable Transport transport;
    private @Nullable RandomGenerator random;
    private @Nullable SessionRegistrar registrar;
    private boolean isGateway;
    private boolean usesAgentVariable = true;

    ClientBuilder() {}

    /** Sets the nodes to ask first. Each element is HOST:PORT or a comma-separated list of them. */
    public ClientBuilder endpoints(String... endpoints) {
        return endpoints(List.of(endpoints));
    }

    public ClientBuilder endpoints(List<String> endpoints) {
        this.endpoints = endpoints.stream()
                .flatMap(list -> Arrays.stream(list.split(",", -1)))
                .map(String::strip)
                .distinct()
                .toList();
        return this;
    }

    /** Sets the time that an operation may take, retries included. The default is 10 s. */
    public ClientBuilder timeout(Duration timeout) {
        this.timeout = timeout;
        return this;
    }

    /** Sets the fraction of the TTL by which leadership ends before the session can expire. The default is 0.1. */
    public ClientBuilder driftMarginFraction(double driftMarginFraction) {
        this.driftMarginFraction = driftMarginFraction;
        return this;
    }

    /** Sets how many calls may be pending before new ones fail with {@link UnavailableException}. */
    public ClientBuilder maxPendingCalls(int maxPendingCalls) {
        this.maxPendingCalls = maxPendingCalls;
        return this;
    }

    /**
     * Keeps the reads and writes that each namespace has in flight small while several are in use, so that a busy one hardly delays
     * the others on the client's thread and connections. Off by default, because it lowers the throughput of the busy one. Turn it on in a
     * gateway for several tenants. See journal/decisions/tenants.md.
     */
    public ClientBuilder isolateNamespaces(boolean enabled) {
        this.isolateNamespaces = enabled;
        return this;
    }

    /**
     * Sets whether the client keeps a connection to each namespace's next primary, which shortens a failover. On by
     * default. Turn it off if the process is short of file descriptors.
     */
    public ClientBuilder standbyConnections(boolean enabled) {
        this.standbyConnections = enabled;
        return this;
    }

    /** Accepts only nodes of this cluster. By default the client pins the first cluster id that it sees. */
    public ClientBuilder clusterId(long clusterId) {
        this.clusterId = clusterId;
        return this;
    }

    /** Connects with TLS, and only to nodes of the trusted CAs. Many clients may share {@code tls}. */
    public ClientBuilder tls(ClientTls tls) {
        this.tls = tls;
        return this;
    }

    /** Identifies the client by a token, which needs {@link #tls}. Called on the I/O thread for each new connection. */
    public ClientBuilder accessToken(Supplier<String> accessToken) {
        this.accessToken = accessToken;
        return this;
    }

    /** Maps each endpoint and advertised address to the HOST:PORT to connect to. Runs on the I/O thread. */
    public ClientBuilder addressTranslator(UnaryOperator<String> addressTranslator) {
        this.addressTranslator = addressTranslator;
        return this;
    }

    /** Sets the listener that learns when a namespace in use becomes available or unavailable. */
    public ClientBuilder connectionListener(ConnectionListener connectionListener) {
        this.connectionListener = connectionListener;
        return this;
    }

    /**
     * Sets where futures complete and listeners run. The default is a shared pool of daemon threads. The callbacks of a
     * grant that has expired run on a thread of the client if {@code callbackExecutor} does not start them within 20 ms.
     */
    public ClientBuilder callbackExecutor(Executor callbackExecutor) {
        this.callbackExecutor = callbackExecutor;
        return this;
    }

    /**
     * Completes futures and runs listeners on the I/O thread, which saves a thread switch per operation. Off by
     * default because a slow callback then delays renewals; use it when no callback blocks (journal/decisions/client-core.md).
     */
    public ClientBuilder directExecutor() {
        return callbackExecutor(Runnable::run);
    }

    /** Marks the client of a node's etcd API, which audits each write under its caller's name. Not for applications. */
    public ClientBuilder gateway() {
        this.isGateway = true;
        return this;
    }

    /** Runs the client on one loop of this NIO or epoll group, which the caller shuts down. */
    public ClientBuilder eventLoopGroup(EventLoopGroup eventLoopGroup) {
        this.eventLoopGroup = eventLoopGroup;
        return this;
    }

    /** Receives each new channel and its HOST:PORT before the client adds TLS and its own handler. */
    public ClientBuilder channelInitializer(BiConsumer<Channel, String> channelInitializer) {
        this.channelInitializer = channelInitializer;
        return this;
    }

    /**
     * Sets the socket of the "viewstamp agent" that ends this process's sessions as soon as it has exited. The default is
     * the variable VIEWSTAMP_AGENT. Pass null if child processes work under this client's grants and can outlive it.
     */
    public ClientBuilder agentSocket(@Nullable Path socket) {
        return sessionRegistrar(socket == null ? null : AgentRegistrar.getShared(socket));
    }

    /** Replaces the connection to an agent. */
    public ClientBuilder sessionRegistrar(@Nullable SessionRegistrar registrar) {
        this.registrar = registrar;
        this.usesAgentVariable = false;
        return this;
    }

    /** Replaces Netty. With {@link #random} and {@link #directExecutor} the client is deterministic. */
    public ClientBuilder environment(ClientLoop loop, Transport transport) {
        this.loop = loop;
        this.transport = transport;
        return this;
    }

    /** Sets the source of jitter and request tokens, which the client uses only on its loop. */
    public ClientBuilder random(RandomGenerator random) {
        this.random = random;
        return this;
    }

    /** Creates the client. Connections open on first use. */
    public ViewstampClient build() {
        if (accessToken != null && tls == null) {
            throw new IllegalArgumentException("accessToken is set without tls, which would expose the token");
        }
        ClientSettings settings = new ClientSettings(
                endpoints,
                timeout,
                driftMarginFraction,
                maxPendingCalls,
                standbyConnections,
                isolateNamespaces,
                clusterId,
                addressTranslator,
                accessToken != null ? accessToken : () -> "",
                isGateway);
        RandomGenerator randomSource = random != null ? random : new SplittableRandom(new SecureRandom().nextLong());
        if (loop != null && transport != null) {
            return new DefaultClient(
                    new ClientCore(settings, loop, transport, randomSource),
                    callbackExecutor,
                    connectionListener,
                    registrar);
        }
        ClientTls channelTls = tls;
        NettyEnvironment netty = new NettyEnvironment(
                eventLoopGroup,
                channelTls == null
                        ? channelInitializer
                        : channelInitializer.andThen((channel, address) -> channelTls.secureChannel(channel)));
        return new DefaultClient(
                new ClientCore(settings, netty, netty, randomSource),
                callbackExecutor,
                connectionListener,
                findRegistrar());
    }

    private @Nullable SessionRegistrar findRegistrar() {
        String socket = usesAgentVariable ? System.getenv(AgentProtocol.SOCKET_VARIABLE) : null;
        return socket == null || socket.isEmpty() ? registrar : AgentRegistrar.findShared(socket);
    }
}

package io.viewstamp.etcd.keyspace;

import io.netty.channel.EventLoop;
import io.viewstamp.client.ClientBuilder;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.etcd.EtcdOptions;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.FailureCode;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The embedded client of one event loop, and the namespaces that it has found. */
public final class Forwarder {
    private static final int REQUIRED_DENIAL_COUNT = 6;
    private static final long DENIAL_DELAY_MILLIS = 100;

    private final EventLoop loop;
    private final String nodeName;
    private final ViewstampClient client;

    /** Keeps only names that have existed, so that misspelled names cost no memory. */
    private final Map<String, CompletableFuture<Keyspace>> keyspaces = new HashMap<>();

    public Forwarder(EtcdOptions options, EventLoop loop) {
        this.loop = loop;
        this.nodeName = options.nodeName();
        ClientBuilder builder = ViewstampClient.builder();
        if (options.security() != null) {
            builder.tls(options.security().getClientTls());
        }
        this.client = builder.endpoints(options.nodeAddress())
                .timeout(Keyspace.TIMEOUT)
                .eventLoopGroup(loop)
                .isolateNamespaces(true)
                .directExecutor()
                .gateway()
                .build();
    }

    public CompletableFuture<Keyspace> findKeyspace(String namespace) {
        CompletableFuture<Keyspace> known = keyspaces.get(namespace);
        if (known != null) {
            return known;
        }
        CompletableFuture<Keyspace> lookup = fetchStatus(namespace, REQUIRED_DENIAL_COUNT)
                .thenApply(status ->
                        new Keyspace(loop, client.getAdmin(), client.getNamespace(namespace), status, nodeName));
        keyspaces.put(namespace, lookup);
        Futures.onCompletion(lookup, _ -> {}, _ -> keyspaces.remove(namespace));
        return lookup;
    }

    /** Gossip may not have delivered a new namespace yet, so only repeated denials mean that it does not exist. */
    @SuppressWarnings("FutureReturnValueIgnored") // The scheduled task cannot fail.
    private CompletableFuture<ClusterStatus> fetchStatus(String namespace, int attemptCount) {
        CompletableFuture<ClusterStatus> status = Keyspace.fetchStatus(client.getAdmin(), namespace);
        return attemptCount == 1
                ? status
                : Futures.recoverFrom(status, FailureCode.NAMESPACE_NOT_FOUND, () -> {
                    CompletableFuture<Boolean> delay = new CompletableFuture<>();
                    loop.schedule(() -> delay.complete(true), DENIAL_DELAY_MILLIS, TimeUnit.MILLISECONDS);
                    return delay.thenCompose(_ -> fetchStatus(namespace, attemptCount - 1));
                });
    }

    /** Callable from any thread. */
    public void close() {
        client.abort();
    }
}

package io.viewstamp.etcd.call;

import io.netty.channel.EventLoop;
import io.viewstamp.etcd.budget.BufferBudget;
import io.viewstamp.etcd.keyspace.Forwarder;
import io.viewstamp.etcd.keyspace.Futures;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Response;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections of one event loop. Ends their calls when a client stalls, a primary is absent, or the node stops. */
public final class LoopConnections {
    private static final Logger LOG = LoggerFactory.getLogger(LoopConnections.class);
    private static final long CHECK_INTERVAL_SECONDS = 5;

    public final Forwarder forwarder;
    public final BufferBudget budget;
    final UnauthenticatedConnections unauthenticatedConnections;
    private final EventLoop loop;
    private final Set<ClientConnection> connections = new HashSet<>();
    private long checkedRefusalCount;
    private volatile boolean isStopping;

    @SuppressWarnings("FutureReturnValueIgnored") // The task ends with the loop.
    public LoopConnections(EventLoop loop, Forwarder forwarder, BufferBudget budget, int loopCount) {
        this.loop = loop;
        this.forwarder = forwarder;
        this.budget = budget;
        unauthenticatedConnections = new UnauthenticatedConnections(budget, loopCount);
        loop.scheduleWithFixedDelay(this::runChecks, CHECK_INTERVAL_SECONDS, CHECK_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    void addConnection(ClientConnection connection) {
        connections.add(connection);
    }

    void removeConnection(ClientConnection connection) {
        connections.remove(connection);
    }

    boolean isStopping() {
        return isStopping;
    }

    /** Ends all calls, each with an error on which its client may continue elsewhere. Callable from any thread. */
    public void stopCalls() {
        isStopping = true;
        loop.execute(() -> listCalls().stream()
                .filter(listener -> listener.call.isLongRunning())
                .forEach(listener -> listener.failCall(EtcdErrors.SERVER_STOPPED.asRuntimeException())));
        forwarder.close();
    }

    private List<CallListener<?, ?>> listCalls() {
        return connections.stream()
                .flatMap(connection -> connection.calls.stream())
                .toList();
    }

    private void runChecks() {
        closeStalledConnections();
        endStreamsWithoutLeader();
    }

    /** A client may stall for as long as no other needs its buffers. */
    private void closeStalledConnections() {
        long refusalCount = budget.getRefusalCount();
        boolean areBuffersNeeded = refusalCount > checkedRefusalCount || budget.isNearlyExhausted();
        checkedRefusalCount = refusalCount;
        int closedCount = 0;
        for (ClientConnection connection : List.copyOf(connections)) {
            if (connection.finishInterval() && areBuffersNeeded) {
                connection.closeChannel();
                closedCount++;
            }
        }
        if (closedCount > 0) {
            LOG.warn(
                    "Closed {} stalled etcd connections, because the budget of buffer_bytes is exhausted", closedCount);
        }
    }

    /** Without this read, one per namespace, an idle stream on an isolated node would stay silent. */
    private void endStreamsWithoutLeader() {
        Map<Keyspace, CompletableFuture<Response>> reads = new HashMap<>();
        for (CallListener<?, ?> listener : listCalls()) {
            Keyspace keyspace = listener.keyspace;
            if (keyspace != null && listener.call.requiresLeader()) {
                Futures.onCompletion(reads.computeIfAbsent(keyspace, Keyspace::confirmPrimary), _ -> {}, error -> {
                    if (Futures.hasCode(error, FailureCode.UNAVAILABLE)) {
                        listener.failCall(error);
                    }
                });
            }
        }
    }
}

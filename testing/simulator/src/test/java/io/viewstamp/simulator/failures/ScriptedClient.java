package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Entry;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Session;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.simulator.control.ScriptedCluster;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.simulator.runtime.SimulatedClientRuntime;
import io.viewstamp.simulator.runtime.SimulatedNetwork;
import io.viewstamp.simulator.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** The production client in a simulated process on its own host, using the namespace "default". */
final class ScriptedClient {
    static final String NAMESPACE = "default";
    static final String ELECTION = "owner";
    static final long TTL_MILLIS = 4_000;

    final String host;
    final SimulatedProcess process;
    final SimulatedClientRuntime runtime;
    final ViewstampClient client;
    final Namespace namespace;

    private final ScriptedCluster cluster;

    ScriptedClient(ScriptedCluster cluster, String host) {
        this.cluster = cluster;
        this.host = host;
        SplittableRandom random = new SplittableRandom(host.hashCode() + cluster.scheduler.getTraceHash());
        process = new SimulatedProcess(cluster.scheduler, host, random.split());
        runtime = new SimulatedClientRuntime(process, cluster.network);
        client = ViewstampClient.builder()
                .endpoints(cluster.getNodeNames().stream()
                        .map(SimulatedNetwork::getAddress)
                        .toList())
                .timeout(Duration.ofSeconds(30))
                .environment(runtime, runtime)
                .random(random.split())
                .directExecutor()
                .build();
        namespace = client.getNamespace(NAMESPACE);
    }

    /** Runs the simulation until {@code future} completes. A failure is thrown as a CompletionException. */
    <T> T await(CompletableFuture<T> future) {
        assertThat(cluster.scheduler.runUntil(future::isDone, 60 * Scheduler.SECOND))
                .as("the call of %s completes", host)
                .isTrue();
        return future.join();
    }

    long put(String key, String value) {
        return await(namespace.putAsync(key, value));
    }

    /** Returns null for an absent key. */
    String getValue(String key) {
        return await(namespace.getAsync(key)).map(Entry::valueString).orElse(null);
    }

    Session openSession() {
        return await(namespace.openSessionAsync(Duration.ofMillis(TTL_MILLIS)));
    }

    Leadership becomeLeader() {
        return await(openSession().campaignAsync(ELECTION, host));
    }

    /** Starts {@code count} calls, one per interval, and returns when the last has started. */
    <T> List<CompletableFuture<T>> startCalls(int count, long intervalMillis, IntFunction<CompletableFuture<T>> call) {
        List<CompletableFuture<T>> calls = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            calls.add(call.apply(index));
            cluster.runForMillis(intervalMillis);
        }
        return calls;
    }

    String findPrimary() {
        getValue("any");
        return await(client.getAdmin()
                        .callAsync(AdminRequest.newBuilder()
                                .setStatus(StatusRequest.newBuilder().setNamespace(NAMESPACE))
                                .build()))
                .getStatus()
                .getNamespaces(0)
                .getPrimary();
    }

    /** Drops all packets between this client and {@code nodes}. */
    void disconnectFrom(List<String> nodes, long durationMillis) {
        for (String node : nodes) {
            cluster.network.blockLink(host, node, durationMillis * Scheduler.MILLISECOND);
            cluster.network.blockLink(node, host, durationMillis * Scheduler.MILLISECOND);
        }
    }
}

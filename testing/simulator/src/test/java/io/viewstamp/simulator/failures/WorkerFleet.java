package io.viewstamp.simulator.failures;

import io.viewstamp.client.Leadership;
import io.viewstamp.client.Session;
import io.viewstamp.simulator.control.Requests;
import io.viewstamp.simulator.control.ScriptedCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Separate clients that each hold a grant with a TTL of 2 s, and use three of nine namespaces. */
final class WorkerFleet {
    private static final int NAMESPACE_COUNT = 9;
    private static final int NAMESPACES_PER_CLIENT = 3;
    private static final int CLIENT_COUNT = 90;

    final List<Leadership> leaderships;

    /** Of the puts of later loads. */
    String value = OpenLoopLoad.VALUE;

    private final ScriptedCluster cluster;
    private final List<ScriptedClient> workers;

    /** Creates the namespaces through {@code node}. */
    WorkerFleet(ScriptedCluster cluster, String node) {
        this.cluster = cluster;
        IntStream.range(0, NAMESPACE_COUNT).forEach(index -> cluster.run(node, Requests.create(getName(index))));
        workers = IntStream.range(0, CLIENT_COUNT)
                .mapToObj(index -> new ScriptedClient(cluster, "worker" + index))
                .toList();
        leaderships = IntStream.range(0, CLIENT_COUNT)
                .mapToObj(index -> becomeLeader(workers.get(index), index))
                .toList();
    }

    static String getName(int index) {
        return "ns" + index % NAMESPACE_COUNT;
    }

    /** Returns the loads of each client. */
    List<List<OpenLoopLoad>> startLoads(int callsPerSecondPerClient, int durationSeconds) {
        return IntStream.range(0, CLIENT_COUNT)
                .mapToObj(index -> startClientLoads(index, callsPerSecondPerClient, durationSeconds))
                .toList();
    }

    /** Also connects the client to the primaries of its load. */
    private static Leadership becomeLeader(ScriptedClient worker, int firstIndex) {
        for (int offset = 0; offset < NAMESPACES_PER_CLIENT; offset++) {
            worker.await(
                    worker.client.getNamespace(getName(firstIndex + offset)).putAsync("key", ""));
        }
        Session session =
                worker.await(worker.client.getNamespace(getName(firstIndex)).openSessionAsync(Duration.ofSeconds(2)));
        return worker.await(session.campaignAsync(worker.host, ""));
    }

    private List<OpenLoopLoad> startClientLoads(int clientIndex, int callsPerSecond, int durationSeconds) {
        cluster.runForMillis(1);
        return IntStream.range(0, NAMESPACES_PER_CLIENT)
                .mapToObj(offset -> new OpenLoopLoad(
                        cluster.scheduler,
                        List.of(workers.get(clientIndex)),
                        getName(clientIndex + offset),
                        callsPerSecond / NAMESPACES_PER_CLIENT,
                        durationSeconds,
                        value))
                .toList();
    }
}

package io.viewstamp.simulator.failures;

import static io.viewstamp.simulator.failures.ScriptedClient.NAMESPACE;
import static io.viewstamp.simulator.runtime.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Leadership;
import io.viewstamp.client.Session;
import io.viewstamp.server.api.NodeOptions;
import io.viewstamp.simulator.control.Requests;
import io.viewstamp.simulator.control.ScriptedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One-way and partial link faults that leave every worker a path to a majority. No worker may lose a grant. */
class LinkFaultTest extends ScriptedFailureTest {
    private static final Duration TTL = Duration.ofSeconds(2);
    private static final long FAULT_MILLIS = 8_000;

    /**
     * Each item {@code a>b} drops what a sends to b, and {@code a-b} does so in both directions. Digits are members in the order of
     * their views, so 0 is the primary, and w stands for all workers.
     */
    private static final List<String> FAULTS_OF_THREE = List.of(
            "0>1",
            "1>0",
            "0-1",
            "0>2",
            "2>0",
            "0-2",
            "1-2",
            "0>1 0>2",
            "1>0 2>0",
            "0-1 0-2",
            "0>1 2>0",
            "1>0 1>2",
            "0>1 2>1",
            "0>w",
            "w>0",
            "0-w",
            "1>w",
            "0-w 1-w",
            "0-w 2-w",
            "0>1 0>2 0>w",
            "1>0 2>0 w>0",
            "0-1 0-w",
            "0-2 0-w",
            "0-1 2-w",
            "0-1 0-2 1-w",
            "0-1 0-2 2-w");

    private static final List<String> FAULTS_OF_FIVE = List.of(
            "0-1 0-2",
            "0-1 0-2 0-3",
            "0-2 0-3 0-4",
            "0>1 0>2 0>3 0>4",
            "1>0 2>0 3>0 4>0",
            "0-2 0-3 0-4 1-2 1-3 1-4",
            "0>2 0>3 0>4 1>2 1>3 1>4",
            "2>0 3>0 4>0 2>1 3>1 4>1");

    private final List<ScriptedClient> workers = new ArrayList<>();
    private final List<String> losses = new ArrayList<>();
    private final List<String> members = new ArrayList<>();

    static Stream<Arguments> listFaults() {
        return Stream.of(false, true)
                .flatMap(spread -> Stream.concat(
                        FAULTS_OF_THREE.stream().map(fault -> Arguments.of(3, spread, fault)),
                        FAULTS_OF_FIVE.stream().map(fault -> Arguments.of(5, spread, fault))));
    }

    private void startMembers(int memberCount, boolean spreadsClients) {
        cluster = ScriptedCluster.startInitialized(
                memberCount,
                seed,
                spreadsClients ? NodeOptions.DEFAULT.withSpreadConnectionCount(1) : NodeOptions.DEFAULT);
        if (memberCount > 3) {
            cluster.waitUntilHealthy(NAMESPACE);
            cluster.run("n1", Requests.move(NAMESPACE, cluster.getNodeNames().toArray(String[]::new)));
            cluster.waitUntil(
                    "the group has all nodes",
                    () -> cluster.getStatus("n1", NAMESPACE).getMembersCount() == memberCount);
        }
        cluster.runForMillis(12_000);
        connectClient();
        cluster.getStatus(primary, NAMESPACE).getMembersList().forEach(member -> members.add(member.getNode()));
        Collections.rotate(members, -members.indexOf(primary));
    }

    private void startWorkers(int count) {
        for (int index = 0; index < count; index++) {
            ScriptedClient worker = new ScriptedClient(cluster, "worker-" + workers.size());
            workers.add(worker);
            Session session = worker.await(worker.namespace.openSessionAsync(TTL));
            worker.await(session.campaignAsync(worker.host, ""))
                    .onLost(reason -> losses.add(worker.host + " at " + cluster.getNowMillis() + " ms: " + reason));
            cluster.runForMillis(TTL.toMillis() / 3 / count);
        }
    }

    private List<String> listHosts(char party) {
        return party == 'w' ? workers.stream().map(worker -> worker.host).toList() : List.of(members.get(party - '0'));
    }

    private void blockLinks(char source, char target) {
        listHosts(source)
                .forEach(from -> listHosts(target)
                        .forEach(to -> cluster.network.blockLink(from, to, FAULT_MILLIS * MILLISECOND)));
    }

    private void injectFault(String fault) {
        for (String link : fault.split(" ", -1)) {
            blockLinks(link.charAt(0), link.charAt(2));
            if (link.charAt(1) == '-') {
                blockLinks(link.charAt(2), link.charAt(0));
            }
        }
    }

    /** The TTL is so long that no renewal reveals the fault, and the candidate has no standby connection yet. */
    @ParameterizedTest
    @ValueSource(strings = {"0-1 0-2", "0>1 0>2", "1>0 2>0"})
    void clientOfAPrimaryThatIsCutOffFromItsBackupsLearnsOfItsGrantWithinASecond(String fault) {
        startMembers(3, false);
        ScriptedClient owner = new ScriptedClient(cluster, "owner");
        owner.disconnectFrom(List.of(primary), 600_000);
        Leadership leadership = owner.becomeLeader();
        CompletableFuture<Leadership> grant = client.await(client.namespace.openSessionAsync(Duration.ofMinutes(1)))
                .campaignAsync(ScriptedClient.ELECTION, "successor");
        cluster.runForMillis(1_000);

        injectFault(fault);
        long startMillis = cluster.getNowMillis();
        var _ = leadership.resignAsync();
        client.await(grant);

        assertThat(cluster.getNowMillis() - startMillis).isLessThan(1_000);
    }

    @ParameterizedTest
    @MethodSource("listFaults")
    void noWorkerLosesItsGrant(int memberCount, boolean spreadsClients, String fault) {
        startMembers(memberCount, spreadsClients);
        // Only the first workers have had the time to open their standby connections.
        startWorkers(8);
        cluster.runForMillis(21_000);
        startWorkers(8);

        long startMillis = cluster.getNowMillis();
        injectFault(fault);
        cluster.runForMillis(FAULT_MILLIS + 2 * TTL.toMillis());

        assertThat(losses).as("losses in a fault from %d ms", startMillis).isEmpty();
    }
}

package io.viewstamp.testkit.etcd;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.proxy.FaultProxy;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;

/** Three nodes behind a fault proxy, and for each test a new namespace with an etcd client on one of its backups. */
@Timeout(300)
abstract class EtcdClusterTest {
    static final ByteString LARGE_VALUE = ByteString.copyFrom(new byte[1_000_000]);
    static LocalCluster cluster;
    private static ViewstampClient nativeClient;
    private static int namespaceCount;

    String namespace;
    Namespace keys;
    LocalNode backup;
    /** Connected to {@link #backup}. */
    EtcdClient client;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.start(new ClusterOptions(3)
                .setEtcdApi(true)
                .setProxied(true)
                .setEventLoopCount(1)
                .addJvmOptions("-XX:TieredStopAtLevel=1"));
        cluster.getAdmin().setBalancerPaused(true);
        nativeClient = cluster.newProxiedClientBuilder("majority")
                .timeout(EtcdClient.TIMEOUT)
                .build();
    }

    @AfterAll
    static void stopCluster() {
        try (LocalCluster _ = cluster;
                ViewstampClient _ = nativeClient) {
            assertThat(cluster.getUnexpectedExits()).isEmpty();
        }
    }

    @BeforeEach
    void createNamespace(TestInfo test) {
        namespace = test.getTestMethod().orElseThrow().getName().substring(0, 24) + "-" + namespaceCount++;
        cluster.createNamespace(namespace, 3);
        keys = nativeClient.getNamespace(namespace);
        // Release tickets need the current level, which rises only after gossip has reported every node's.
        Polling.waitUntil(
                "the current feature level",
                EtcdClient.TIMEOUT,
                () -> keys.getInfo().getFeatureLevel() == FeatureLevel.CURRENT);
        backup = listBackups(namespace).getFirst();
        client = new EtcdClient(backup.getEtcdAddress(), namespace);
    }

    @AfterEach
    void removeFaults() {
        client.close();
        cluster.removeFaults();
        cluster.waitUntilHealthy();
    }

    /** The proxy counts embedded clients among {@link FaultProxy#CLIENTS}. */
    void isolateBackup() {
        // Gossip may not have delivered the new namespace. This request makes the node look it up in the catalog.
        try (ViewstampClient direct = ViewstampClient.builder()
                .endpoints(backup.getDirectAddress())
                .timeout(EtcdClient.TIMEOUT)
                .build()) {
            direct.getAdmin()
                    .getStatus(StatusRequest.newBuilder()
                            .setNamespace(namespace)
                            .setLocalOnly(true)
                            .build());
        }
        List<String> others = cluster.getNodes().stream()
                .filter(node -> !node.equals(backup))
                .map(LocalNode::getName)
                .toList();
        cluster.getProxy().partition(List.of(backup.getName(), FaultProxy.CLIENTS), others);
    }

    static List<LocalNode> listBackups(String name) {
        LocalNode primary = cluster.findPrimary(name);
        return cluster.getNodes().stream().filter(node -> !node.equals(primary)).toList();
    }

    EtcdClient connectToOtherNode() {
        LocalNode other = cluster.getNodes().get(cluster.getNodes().indexOf(backup) == 0 ? 1 : 0);
        return new EtcdClient(other.getEtcdAddress(), namespace);
    }

    Etcd.LockRequest createLockRequest() {
        return Etcd.LockRequest.newBuilder()
                .setName(copyFromUtf8("lock"))
                .setLease(client.grantLease(600))
                .build();
    }

    /** Returns the transaction of the Go client's recipes, and of python-etcd3's lock. */
    static Etcd.TxnRequest createAcquisition(ByteString key, long lease) {
        return Etcd.TxnRequest.newBuilder()
                .addCompare(Etcd.Compare.newBuilder()
                        .setKey(key)
                        .setTarget(Etcd.Compare.Target.CREATE)
                        .setCreateRevision(0))
                .addSuccess(Etcd.RequestOp.newBuilder()
                        .setPut(Etcd.PutRequest.newBuilder()
                                .setKey(key)
                                .setValue(copyFromUtf8("holder"))
                                .setLease(lease)))
                .addFailure(Etcd.RequestOp.newBuilder()
                        .setRange(Etcd.RangeRequest.newBuilder().setKey(key)))
                .build();
    }

    /** These calls have the same steps as the delayed ones, and follow them. */
    void waitForDelayedCalls() {
        for (int index = 0; index < 5; index++) {
            client.call(
                    EtcdMethods.LEASE_REVOKE,
                    Etcd.LeaseId.newBuilder().setId(client.grantLease(600)).build());
        }
    }

    static Etcd.UnlockRequest createUnlockRequest(ByteString key) {
        return Etcd.UnlockRequest.newBuilder().setKey(key).build();
    }

    static Etcd.PutRequest createLeasedPut(ByteString key, long lease) {
        return Etcd.PutRequest.newBuilder().setKey(key).setLease(lease).build();
    }

    /**
     * Runs each of {@code actions} to its end while one PING of {@code release} is in transit, and then acknowledges that PING.
     * The primary cannot tell that from a release that is delayed after its PING, while its client gives up and runs the
     * action. The client acknowledges no further PING.
     */
    void runAbandonedRelease(Consumer<EtcdClient> release, Runnable... actions) {
        Queue<Runnable> remainingActions = new ConcurrentLinkedQueue<>(List.of(actions));
        CompletableFuture<Boolean> lastPing = new CompletableFuture<>();
        try (PingRelay relay = new PingRelay(backup.getEtcdAddress(), () -> {
                    Runnable action = remainingActions.poll();
                    if (action == null) {
                        lastPing.complete(true);
                        return false;
                    }
                    try {
                        action.run();
                    } catch (RuntimeException | AssertionError e) {
                        lastPing.completeExceptionally(e);
                    }
                    return true;
                });
                EtcdClient distant = new EtcdClient(relay.getAddress(), namespace)) {
            CompletableFuture.anyOf(lastPing, CompletableFuture.runAsync(() -> release.accept(distant)))
                    .join();
            assertThat(lastPing).as("a PING after the last action").isCompleted();
        }
    }
}

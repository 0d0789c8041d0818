package io.viewstamp.testkit.etcd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.NamespaceConfiguration;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The limits of a namespace apply to each etcd connection, although all share the node's embedded client. */
@Timeout(120)
class EtcdLimitsTest {
    private static final ByteString KEY = ByteString.copyFromUtf8("key");
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.start(new ClusterOptions(3).setEtcdApi(true).addJvmOptions("-XX:TieredStopAtLevel=1"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void limitsOnWatchesAndLeasesRefuseOnlyTheClientThatHasReachedThem() {
        createNamespace(
                "clients",
                NamespaceConfiguration.newBuilder().setWatchesPerClient(1).setSessionsPerClient(1));
        try (EtcdClient leaking = connect("clients");
                EtcdClient other = connect("clients");
                WatchStream leakingWatches = new WatchStream(leaking);
                WatchStream otherWatches = new WatchStream(other)) {
            leaking.grantLease(600);
            assertThatThrownBy(() -> leaking.grantLease(600))
                    .hasMessageContainingAll("RESOURCE_EXHAUSTED", "sessions_per_client=1");
            other.grantLease(600);

            for (WatchStream stream : List.of(leakingWatches, leakingWatches, otherWatches)) {
                stream.createWatch(Etcd.WatchCreateRequest.newBuilder().setKey(KEY));
                assertThat(stream.takeResponse().getCreated()).isTrue();
            }
            assertThat(leakingWatches.takeResponse().getCancelReason()).contains("watches_per_client=1");
            other.put("key", KEY);
            assertThat(leakingWatches.takeResponse().getEventsCount()).isOne();
            assertThat(otherWatches.takeResponse().getEventsCount()).isOne();
        }
    }

    @Test
    void observersCountForTheirOwnConnectionAndSkipNoLeader() throws InterruptedException {
        createNamespace("observers", NamespaceConfiguration.newBuilder().setWatchesPerClient(1));
        List<EtcdClient> observers =
                Stream.generate(() -> connect("observers")).limit(8).toList();
        try (EtcdClient leader = connect("observers")) {
            Etcd.CampaignRequest.Builder campaign =
                    Etcd.CampaignRequest.newBuilder().setName(KEY).setLease(leader.grantLease(600));
            Etcd.LeaderKey leaderKey =
                    leader.call(EtcdMethods.CAMPAIGN, campaign.build()).getLeader();
            Etcd.LeaderRequest election =
                    Etcd.LeaderRequest.newBuilder().setName(KEY).build();
            List<BlockingQueue<Long>> observedVersions = new ArrayList<>();
            for (EtcdClient observer : observers) {
                BlockingQueue<Long> versions = new LinkedBlockingQueue<>();
                observedVersions.add(versions);
                var stream = observer.openStream(
                        EtcdMethods.OBSERVE,
                        response -> versions.add(response.getKv().getVersion()),
                        _ -> versions.add(-1L));
                stream.request(Integer.MAX_VALUE);
                stream.sendMessage(election);
                stream.halfClose();
                assertThat(versions.take()).isOne();
            }

            for (int count = 0; count < 20; count++) {
                leader.call(
                        EtcdMethods.PROCLAIM,
                        Etcd.ProclaimRequest.newBuilder().setLeader(leaderKey).build());
            }

            for (BlockingQueue<Long> versions : observedVersions) {
                for (long version = 2; version <= 21; version++) {
                    assertThat(versions.take()).isEqualTo(version);
                }
            }
        } finally {
            observers.forEach(EtcdClient::close);
        }
    }

    @Test
    void observationBeyondTheLimitOfItsConnectionFails() {
        createNamespace("observer", NamespaceConfiguration.newBuilder().setWatchesPerClient(1));
        try (EtcdClient client = connect("observer");
                WatchStream watches = new WatchStream(client)) {
            watches.createWatch(Etcd.WatchCreateRequest.newBuilder().setKey(KEY));
            assertThat(watches.takeResponse().getCreated()).isTrue();

            assertThatThrownBy(client.startCall(
                                    EtcdMethods.OBSERVE,
                                    Etcd.LeaderRequest.newBuilder().setName(KEY).build(),
                                    1)
                            .firstResponse()::join)
                    .hasMessageContainingAll("RESOURCE_EXHAUSTED", "watches_per_client=1");
        }
    }

    @Test
    void backlogBehindTheWriteRateDelaysNoLock() {
        createNamespace("rate", NamespaceConfiguration.newBuilder().setWritesPerSecond(1));
        try (EtcdClient client = connect("rate")) {
            long lease = client.grantLease(600);
            Etcd.PutRequest put =
                    Etcd.PutRequest.newBuilder().setKey(KEY).setLease(lease).build();
            List<CompletableFuture<Etcd.PutResponse>> puts = Stream.generate(
                            () -> client.callAsync(EtcdMethods.PUT, put, Duration.ofMinutes(1)))
                    .limit(100)
                    .toList();

            for (int count = 0; count < 50; count++) {
                Etcd.TxnRequest.Builder acquisition = Etcd.TxnRequest.newBuilder();
                ByteString lock = ByteString.copyFromUtf8("lock");
                acquisition.addCompareBuilder().setKey(lock).setVersion(0);
                acquisition.addSuccessBuilder().getPutBuilder().setKey(lock).setLease(lease);
                assertThat(client.call(EtcdMethods.TXN, acquisition.build()).getSucceeded())
                        .isTrue();
                client.call(
                        EtcdMethods.DELETE_RANGE,
                        Etcd.DeleteRangeRequest.newBuilder().setKey(lock).build());
            }

            assertThat(puts.stream().filter(call -> call.state() == Future.State.SUCCESS))
                    .hasSizeLessThan(50);
        }
    }

    @RepeatedTest(4)
    void backlogBehindTheReadRateDelaysNoRenewalOrLock(RepetitionInfo repetition) {
        String namespace = "reads" + repetition.getCurrentRepetition();
        createNamespace(namespace, NamespaceConfiguration.newBuilder().setReadsPerSecond(1));
        try (EtcdClient client = connect(namespace)) {
            long lease = client.grantLease(600);
            Etcd.RangeRequest get = Etcd.RangeRequest.newBuilder().setKey(KEY).build();
            List<CompletableFuture<Etcd.RangeResponse>> gets = Stream.generate(
                            () -> client.callAsync(EtcdMethods.RANGE, get, Duration.ofMinutes(1)))
                    .limit(200)
                    .toList();

            // The first deletion of a key without a lease reads the namespace's feature level.
            client.call(
                    EtcdMethods.DELETE_RANGE,
                    Etcd.DeleteRangeRequest.newBuilder()
                            .setKey(ByteString.copyFromUtf8("absent/1"))
                            .build());

            // The gets end after 10 s, and the read rate would spread these locks over 15 s.
            for (int count = 0; count < 15; count++) {
                Etcd.LeaseId renewal = Etcd.LeaseId.newBuilder().setId(lease).build();
                client.startCall(EtcdMethods.LEASE_KEEP_ALIVE, renewal, 1)
                        .firstResponse()
                        .join();
                Etcd.LockRequest lock = Etcd.LockRequest.newBuilder()
                        .setName(KEY)
                        .setLease(lease)
                        .build();
                ByteString key = client.call(EtcdMethods.LOCK, lock).getKey();
                client.call(
                        EtcdMethods.UNLOCK,
                        Etcd.UnlockRequest.newBuilder().setKey(key).build());
            }

            // Behind the gets, the first renewal would have waited until all of them had ended.
            assertThat(gets).anyMatch(call -> !call.isDone());
        }
    }

    private static void createNamespace(String name, NamespaceConfiguration.Builder limits) {
        cluster.createNamespace(name, 3);
        cluster.getAdmin().configureNamespace(name, limits.build());
    }

    private static EtcdClient connect(String namespace) {
        return new EtcdClient(cluster.getEtcdEndpoints().getFirst(), namespace);
    }
}

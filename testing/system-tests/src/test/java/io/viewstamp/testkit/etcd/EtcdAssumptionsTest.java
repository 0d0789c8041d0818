package io.viewstamp.testkit.etcd;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.ClientCall;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.NettyServerBuilder;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.testkit.programs.Programs;
import io.viewstamp.testkit.programs.RunningProgram;
import io.viewstamp.testsupport.ExpectedFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The open bugs behind the assumptions of docs/reference/guarantees.md, and that the stated remedies work. */
class EtcdAssumptionsTest extends EtcdClusterTest {
    @Test
    @ExpectedFailure(
            "An etcd release that is abandoned without a cancellation deletes a later acquisition on another connection")
    void openUnlockKeepsALaterAcquisitionOfItsLeaseOnAnotherConnection() {
        assertThat(isAcquisitionKeptAfterOpenUnlock(false)).isTrue();
    }

    @Test
    void openUnlockKeepsALaterAcquisitionOfAnotherLease() {
        assertThat(isAcquisitionKeptAfterOpenUnlock(true)).isTrue();
    }

    /** With a short lease id, the deletion requests its ticket only after a first attempt has failed. */
    @ParameterizedTest
    @CsvSource({"Lock, ''", "Txn, ''", "Put, ''", "Put, lock0"})
    void openReleaseKeepsALaterAcquisitionOnItsOwnConnection(String method, String rangeEnd) {
        client.call(
                EtcdMethods.LEASE_GRANT,
                Etcd.LeaseGrantRequest.newBuilder().setId(12).setTtlSeconds(600).build());
        Etcd.LockRequest lock = createLockRequest().toBuilder().setLease(12).build();
        ByteString key = client.call(EtcdMethods.LOCK, lock).getKey();
        backup.pause();
        CompletableFuture<?> abandoned = client.callAsync(
                EtcdMethods.DELETE_RANGE,
                Etcd.DeleteRangeRequest.newBuilder()
                        .setKey(key)
                        .setRangeEnd(copyFromUtf8(rangeEnd))
                        .build());
        CompletableFuture<?> acquisition = switch (method) {
            case "Lock" -> client.callAsync(EtcdMethods.LOCK, lock);
            case "Txn" -> client.callAsync(EtcdMethods.TXN, createAcquisition(key, lock.getLease()));
            default -> client.callAsync(EtcdMethods.PUT, createLeasedPut(key, lock.getLease()));
        };
        long createRevision = keys.get(key).orElseThrow().createRevision();
        backup.resume();
        CompletableFuture.allOf(abandoned, acquisition).join();

        assertThat(keys.get(key))
                .hasValueSatisfying(entry -> assertThat(entry.createRevision()).isGreaterThan(createRevision));
    }

    private boolean isAcquisitionKeptAfterOpenUnlock(boolean usesNewLease) {
        Etcd.LockRequest lock = createLockRequest();
        Etcd.LockRequest nextLock = usesNewLease ? createLockRequest() : lock;
        Etcd.UnlockRequest unlock =
                createUnlockRequest(client.call(EtcdMethods.LOCK, lock).getKey());
        try (EtcdClient other = connectToOtherNode()) {
            backup.pause();
            CompletableFuture<Etcd.HeaderResponse> abandoned = client.callAsync(EtcdMethods.UNLOCK, unlock);
            other.call(EtcdMethods.UNLOCK, unlock);
            ByteString key = other.call(EtcdMethods.LOCK, nextLock).getKey();
            backup.resume();
            abandoned.join();

            return keys.get(key).isPresent();
        }
    }

    @Test
    @ExpectedFailure(
            "A cancelled etcd release that an HTTP/2 proxy or the JSON gateway delays deletes a later acquisition")
    void unlockThatAProxyForwardsWithoutItsCancellationKeepsALaterAcquisition() throws IOException {
        Etcd.LockRequest lock = createLockRequest();
        ByteString key = client.call(EtcdMethods.LOCK, lock).getKey();
        CompletableFuture<Etcd.UnlockRequest> bufferedRequest = new CompletableFuture<>();
        Server proxy = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0))
                .addService(ServerServiceDefinition.builder(EtcdMethods.UNLOCK.getServiceName())
                        .addMethod(EtcdMethods.UNLOCK, (call, _) -> {
                            call.request(1);
                            return new ServerCall.Listener<>() {
                                @Override
                                public void onMessage(Etcd.UnlockRequest request) {
                                    bufferedRequest.complete(request);
                                }
                            };
                        })
                        .build())
                .build()
                .start();
        try (EtcdClient distant = new EtcdClient("127.0.0.1:" + proxy.getPort(), namespace)) {
            ClientCall<Etcd.UnlockRequest, ?> unlock = distant.openStream(EtcdMethods.UNLOCK, _ -> {}, _ -> {});
            unlock.sendMessage(createUnlockRequest(key));
            unlock.halfClose();
            Etcd.UnlockRequest forwardedRequest = bufferedRequest.join();
            unlock.cancel("the application has timed out", null);

            client.call(EtcdMethods.LOCK, lock);
            client.call(EtcdMethods.UNLOCK, forwardedRequest);
        } finally {
            proxy.shutdownNow();
        }

        assertThat(keys.get(key)).isPresent();
    }

    /** The node cannot tell this keepalive from one that follows a cancellation which is still in transit. */
    @Test
    @ExpectedFailure("An etcd release can apply after a keepalive of its lease has succeeded")
    void keepAliveDuringAReleaseSucceedsOnlyIfTheKeyStays() {
        Etcd.LockRequest lock = createLockRequest();
        ByteString key = client.call(EtcdMethods.LOCK, lock).getKey();
        Etcd.LeaseId lease = Etcd.LeaseId.newBuilder().setId(lock.getLease()).build();
        AtomicBoolean isRenewed = new AtomicBoolean();
        try (PingRelay relay = new PingRelay(backup.getEtcdAddress(), () -> {
                    isRenewed.set(
                            client.call(EtcdMethods.LEASE_KEEP_ALIVE, lease).getTtlSeconds() > 0);
                    return true;
                });
                EtcdClient distant = new EtcdClient(relay.getAddress(), namespace)) {
            distant.call(EtcdMethods.UNLOCK, createUnlockRequest(key));
        }

        assertThat(keys.get(key).isPresent()).isEqualTo(isRenewed.get());
    }

    @Test
    void putThatHasTimedOutKeepsALaterValue() {
        client.put("key", copyFromUtf8("initial"));
        Etcd.PutRequest put = Etcd.PutRequest.newBuilder()
                .setKey(copyFromUtf8("key"))
                .setValue(copyFromUtf8("earlier"))
                .build();
        try (EtcdClient other = connectToOtherNode()) {
            backup.pause();
            client.callAsync(EtcdMethods.PUT, put, Duration.ofSeconds(4))
                    .exceptionally(_ -> null)
                    .join();
            other.put("key", copyFromUtf8("later"));
        }
        backup.resume();
        // It follows the delayed Put in its pipeline.
        client.put("other", ByteString.EMPTY);

        assertThat(keys.get("key").orElseThrow().value().toStringUtf8()).isEqualTo("later");
    }

    @Test
    @ExpectedFailure("npm's etcd3 repeats a write after a broken connection, and it applies twice")
    void putOfTheNodeClientAppliesOnceAcrossABrokenConnection() {
        assertThat(putAcrossABrokenConnection("default")).endsWith("applied_count=1");
    }

    @Test
    void putOfTheNodeClientWithoutRetriesAppliesOnceAcrossABrokenConnection() {
        assertThat(putAcrossABrokenConnection("no-retries")).endsWith("applied_count=1");
    }

    /** Returns the program's output. */
    private String putAcrossABrokenConnection(String retryPolicy) {
        Programs.requireNode();
        try (RunningProgram node = new RunningProgram(List.of(
                "node", "src/test/resources/etcd/node-broken-connection.js", backup.getEtcdAddress(), retryPolicy))) {
            if (node.waitForExit() != 0) {
                throw new IllegalStateException("the program has failed: " + node.getOutput());
            }
            return node.getOutput();
        }
    }
}

package io.viewstamp.testkit.etcd;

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
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What happens if a client breaks an assumption of docs/reference/guarantees.md, and that the stated remedy works. */
class EtcdAssumptionsTest extends EtcdClusterTest {

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void openUnlockReleasesALaterAcquisitionOnlyOfItsOwnLease(boolean usesNewLease) {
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

            assertThat(keys.get(key).isPresent()).isEqualTo(usesNewLease);
        }
    }

    @Test
    void unlockThatAProxyForwardsWithoutItsCancellationApplies() throws IOException {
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

        assertThat(keys.get(key)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"default, 2", "no-retries, 1"})
    void nodeClientRepeatsAPutAfterABrokenConnectionUnlessItsRetriesAreOff(String policy, int expectedVersion) {
        Programs.requireNode();
        try (RunningProgram node = new RunningProgram(List.of(
                "node", "src/test/resources/etcd/node-broken-connection.js", backup.getEtcdAddress(), policy))) {
            assertThat(node.waitForExit()).as(node.getOutput()).isZero();
            assertThat(node.getOutput()).endsWith("version=" + expectedVersion);
        }
    }
}

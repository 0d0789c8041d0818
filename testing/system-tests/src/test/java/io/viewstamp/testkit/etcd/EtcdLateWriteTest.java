package io.viewstamp.testkit.etcd;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write that has timed out takes no effect after a later write of its key. */
class EtcdLateWriteTest extends EtcdClusterTest {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final List<String> OVERWRITTEN_KEYS = List.of("put", "txn", "deletion", "range/key");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesThatHaveTimedOutKeepLaterValues(boolean hasConnectionWritten) {
        try (EtcdClient other = connectToOtherNode()) {
            client.grantLease(600);
            for (String key : OVERWRITTEN_KEYS) {
                (hasConnectionWritten ? client : other).put(key, copyFromUtf8("initial"));
            }
            backup.pause();
            assertTimeouts(List.of(
                    client.callAsync(EtcdMethods.PUT, createPut("put"), CALL_TIMEOUT),
                    client.callAsync(EtcdMethods.PUT, createPut("absent"), CALL_TIMEOUT),
                    client.callAsync(
                            EtcdMethods.TXN,
                            Etcd.TxnRequest.newBuilder()
                                    .addSuccess(Etcd.RequestOp.newBuilder().setPut(createPut("txn")))
                                    .build(),
                            CALL_TIMEOUT),
                    client.callAsync(EtcdMethods.DELETE_RANGE, createDeletion("deletion", ""), CALL_TIMEOUT),
                    client.callAsync(EtcdMethods.DELETE_RANGE, createDeletion("range/", "range0"), CALL_TIMEOUT)));
            OVERWRITTEN_KEYS.forEach(key -> other.put(key, copyFromUtf8("later")));
            other.call(EtcdMethods.DELETE_RANGE, createDeletion("absent", ""));
        }
        backup.resume();
        waitForDelayedCalls();

        assertThat(OVERWRITTEN_KEYS)
                .allSatisfy(key -> assertThat(
                                keys.get(key).map(entry -> entry.value().toStringUtf8()))
                        .contains("later"));
        assertThat(keys.get("absent")).isEmpty();
    }

    @Test
    void proclamationThatHasTimedOutKeepsALaterValue() {
        Etcd.LeaderKey leader = client.call(
                        EtcdMethods.CAMPAIGN,
                        Etcd.CampaignRequest.newBuilder()
                                .setName(copyFromUtf8("election"))
                                .setLease(client.grantLease(600))
                                .build())
                .getLeader();
        Etcd.ProclaimRequest.Builder proclamation =
                Etcd.ProclaimRequest.newBuilder().setLeader(leader);
        try (EtcdClient other = connectToOtherNode()) {
            backup.pause();
            assertTimeouts(List.of(client.callAsync(
                    EtcdMethods.PROCLAIM,
                    proclamation.setValue(copyFromUtf8("earlier")).build(),
                    CALL_TIMEOUT)));
            other.call(
                    EtcdMethods.PROCLAIM,
                    proclamation.setValue(copyFromUtf8("later")).build());
        }
        backup.resume();
        waitForDelayedCalls();

        assertThat(keys.get(leader.getKey()).orElseThrow().value().toStringUtf8())
                .isEqualTo("later");
    }

    /** The actions run while the PING is in transit, which the primary cannot tell from a delay of the write that follows it. */
    @Test
    void delayedWriteOfAFailedLockDoesNotFollowItsRepetitionAndUnlock() {
        Etcd.LockRequest lock = createLockRequest();

        runAbandonedRelease(
                distant -> distant.call(EtcdMethods.LOCK, lock),
                () -> client.call(
                        EtcdMethods.UNLOCK,
                        createUnlockRequest(client.call(EtcdMethods.LOCK, lock).getKey())));

        assertThat(keys.get("lock/" + Long.toHexString(lock.getLease()))).isEmpty();
    }

    @Test
    void putsOfKeysThatNoOtherConnectionWritesNeedOnePingInAll() {
        AtomicInteger pingCount = new AtomicInteger();
        // After a view change, the put of an absent key would need a ticket.
        IntStream.range(0, 20).forEach(index -> keys.put("key" + index, ""));
        try (PingRelay relay = new PingRelay(backup.getEtcdAddress(), () -> pingCount.incrementAndGet() > 0);
                EtcdClient distant = new EtcdClient(relay.getAddress(), namespace)) {
            for (int index = 0; index < 20; index++) {
                distant.put("key" + index, ByteString.EMPTY);
                distant.put("key" + index, ByteString.EMPTY);
                client.put("other", ByteString.EMPTY);
            }
        }

        assertThat(pingCount).hasValue(1);
    }

    private static void assertTimeouts(List<CompletableFuture<?>> calls) {
        assertThat(calls).allSatisfy(call -> assertThatThrownBy(call::join).hasMessageContaining("DEADLINE_EXCEEDED"));
    }

    private static Etcd.PutRequest createPut(String key) {
        return Etcd.PutRequest.newBuilder()
                .setKey(copyFromUtf8(key))
                .setValue(copyFromUtf8("earlier"))
                .build();
    }

    private static Etcd.DeleteRangeRequest createDeletion(String key, String rangeEnd) {
        return Etcd.DeleteRangeRequest.newBuilder()
                .setKey(copyFromUtf8(key))
                .setRangeEnd(copyFromUtf8(rangeEnd))
                .build();
    }
}

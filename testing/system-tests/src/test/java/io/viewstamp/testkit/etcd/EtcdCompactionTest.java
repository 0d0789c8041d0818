package io.viewstamp.testkit.etcd;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.viewstamp.client.Operation;
import io.viewstamp.client.Transaction;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.testkit.cluster.Polling;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Watches and ranges that overlap a compaction. */
class EtcdCompactionTest extends EtcdClusterTest {
    @Test
    void idleWatchOutlastsACompactionDuringTheIsolationOfItsNode() {
        try (WatchStream stream = new WatchStream(client)) {
            long revision = keys.put("lock", "");
            stream.createWatch(Etcd.WatchCreateRequest.newBuilder().setKey(copyFromUtf8("lock")));
            assertThat(stream.takeResponse().getCreated()).isTrue();

            isolateBackup();
            // By the end of this call the backup has ended its streams.
            assertThatThrownBy(() -> client.call(EtcdMethods.LEASE_LEASES, Etcd.NoFields.getDefaultInstance()))
                    .hasMessageContaining("no leader");
            waitForCompaction(revision + 1);
            cluster.getProxy().heal();

            long eventRevision = keys.put("lock", "");
            assertThat(stream.takeResponse().getEventsList())
                    .map(event -> event.getKv().getModRevision())
                    .containsExactly(eventRevision);
        }
    }

    private void waitForCompaction(long revision) {
        Polling.waitUntil("an automatic compaction", Duration.ofMinutes(2), () -> {
            keys.put(copyFromUtf8("other"), LARGE_VALUE);
            return keys.getInfo().getCompactRevision() > revision;
        });
    }

    @Test
    void resumedWatchEndsAsCompactedIfItsPreviousValueIsGone() {
        keys.put("key", "old");
        long revision = keys.put("key", "new");
        waitForCompaction(revision);
        try (WatchStream stream = new WatchStream(client)) {
            stream.createWatch(Etcd.WatchCreateRequest.newBuilder()
                    .setKey(copyFromUtf8("key"))
                    .setStartRevision(revision)
                    .setPrevKv(true));
            Etcd.WatchResponse created = stream.takeResponse();

            assertThat(stream.takeResponse().getCompactRevision()).isGreaterThan(revision);
            assertThat(created.getHeader().getRevision()).isEqualTo(revision - 1);
        }
    }

    /** jetcd and npm's etcd3 resume in this way. */
    @Test
    void watchThatResumesAfterItsCreatedResponseMissesNoEvent() {
        long revision = keys.put("key", "value");
        keys.put("other", "");
        Etcd.WatchCreateRequest.Builder watch =
                Etcd.WatchCreateRequest.newBuilder().setKey(copyFromUtf8("key")).setStartRevision(revision);
        try (WatchStream broken = new WatchStream(client)) {
            broken.createWatch(watch);
            watch.setStartRevision(broken.takeResponse().getHeader().getRevision() + 1);
        }
        keys.put("key", "later");

        try (WatchStream resumed = new WatchStream(client)) {
            resumed.createWatch(watch);
            resumed.takeResponse();
            assertThat(resumed.takeResponse().getEvents(0).getKv().getModRevision())
                    .isEqualTo(revision);
        }
    }

    @Test
    void slowWatcherKeepsItsHistoryBeyondThePinTimeout() throws InterruptedException {
        try (WatchStream stream = new WatchStream(client)) {
            stream.createWatch(Etcd.WatchCreateRequest.newBuilder().setKey(copyFromUtf8("key")));
            long nextRevision = stream.takeResponse().getHeader().getRevision() + 1;
            long lastRevision = 0;
            for (int index = 0; index < 30; index++) {
                lastRevision = keys.put(copyFromUtf8("key"), LARGE_VALUE);
            }
            Thread.sleep(Duration.ofSeconds(35));

            while (nextRevision <= lastRevision) {
                Etcd.WatchResponse response = stream.takeResponse();
                assertThat(response.getCanceled()).isFalse();
                for (Etcd.Event event : response.getEventsList()) {
                    assertThat(event.getKv().getModRevision()).isEqualTo(nextRevision++);
                }
            }
        }
    }

    @Test
    void rangeAtTheCurrentRevisionOutlastsACompaction() {
        int keyCount = 20_000;
        for (int start = 0; start < keyCount; start += 100) {
            keys.commit(Transaction.of(IntStream.range(start, start + 100)
                    .mapToObj(index -> Operation.put("k" + index, ""))
                    .toArray(Operation[]::new)));
        }
        Etcd.RangeRequest request = Etcd.RangeRequest.newBuilder()
                .setKey(copyFromUtf8("k"))
                .setRangeEnd(copyFromUtf8("l"))
                .build();

        for (int round = 0; round < 20; round++) {
            CompletableFuture<Etcd.RangeResponse> range = client.callAsync(EtcdMethods.RANGE, request);
            client.put("other", ByteString.EMPTY);
            client.call(
                    EtcdMethods.COMPACT,
                    Etcd.CompactionRequest.newBuilder()
                            .setRevision(client.put("other", ByteString.EMPTY))
                            .build());

            assertThat(range.join().getKvsList().stream()
                            .map(Etcd.KeyValue::getKey)
                            .distinct()
                            .count())
                    .isEqualTo(keyCount)
                    .isEqualTo(range.join().getKvsCount());
        }
    }
}

package io.viewstamp.testkit.etcd;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Ranges whose size is near the node's buffer budget, which is an eighth of its heap. */
@Timeout(300)
class EtcdLargeRangeTest {
    private static final ByteString VALUE = ByteString.copyFrom(new byte[1_000_000]);
    private static final Etcd.RangeRequest ALL_KEYS = Etcd.RangeRequest.newBuilder()
            .setKey(copyFromUtf8("k"))
            .setRangeEnd(copyFromUtf8("l"))
            .build();

    @Test
    void rangeWithALimitContinuesInPagesThatFitTheBudget() {
        int keyCount = 20;
        try (LocalCluster cluster = startNode(128);
                EtcdClient client = putKeys(cluster, keyCount)) {
            assertThat(client.startCall(EtcdMethods.RANGE, ALL_KEYS, 1).waitForCode())
                    .isEqualTo(Status.Code.RESOURCE_EXHAUSTED);

            Etcd.RangeRequest.Builder request = ALL_KEYS.toBuilder().setLimit(10_000);
            List<Etcd.KeyValue> received = new ArrayList<>();
            Etcd.RangeResponse page;
            do {
                page = client.call(EtcdMethods.RANGE, request.build());
                assertThat(page.getCount()).isEqualTo(keyCount - received.size());
                received.addAll(page.getKvsList());
                request.setKey(received.getLast().getKey().concat(ByteString.copyFrom(new byte[1])));
            } while (page.getMore());

            assertThat(received).map(Etcd.KeyValue::getKey).hasSize(keyCount).doesNotHaveDuplicates();
        }
    }

    @Test
    void rangeThatFitsTheBudgetIsComplete() {
        int keyCount = 80;
        try (LocalCluster cluster = startNode(1536);
                EtcdClient client = putKeys(cluster, keyCount)) {
            for (long limit : new long[] {0, 10_000}) {
                Etcd.RangeResponse range = client.call(
                        EtcdMethods.RANGE, ALL_KEYS.toBuilder().setLimit(limit).build());
                assertThat(range.getKvsCount()).isEqualTo(keyCount);
                assertThat(range.getMore()).isFalse();
            }
        }
    }

    private static LocalCluster startNode(int heapMegabytes) {
        return LocalCluster.start(new ClusterOptions(1)
                .setEtcdApi(true)
                .setHeapMegabytes(heapMegabytes)
                .addJvmOptions("-XX:TieredStopAtLevel=1"));
    }

    private static EtcdClient putKeys(LocalCluster cluster, int keyCount) {
        EtcdClient client = new EtcdClient(cluster.getEtcdEndpoints().getFirst(), "");
        for (int index = 0; index < keyCount; index++) {
            client.put("k" + index, VALUE);
        }
        return client;
    }
}

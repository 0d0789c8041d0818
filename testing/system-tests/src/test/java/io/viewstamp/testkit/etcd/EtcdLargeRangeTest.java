package io.viewstamp.testkit.etcd;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @ParameterizedTest
    @CsvSource({"128, 20, 1000000", "512, 60, 1000000", "256, 200000, 0"})
    void jsonRangeWithALimitContinuesInPagesThatFitTheBudget(int heapMegabytes, int keyCount, int valueBytes) {
        try (LocalCluster cluster = startNode(heapMegabytes);
                EtcdClient client = new EtcdClient(cluster.getEtcdEndpoints().getFirst(), "");
                GatewayClient gateway =
                        new GatewayClient(cluster.getEtcdEndpoints().getFirst())) {
            int batchSize = valueBytes == 0 ? 100 : 1;
            for (int start = 0; start < keyCount; start += batchSize) {
                Etcd.TxnRequest.Builder txn = Etcd.TxnRequest.newBuilder();
                for (int index = start; index < start + batchSize; index++) {
                    txn.addSuccessBuilder()
                            .getPutBuilder()
                            .setKey(copyFromUtf8("k" + index))
                            .setValue(VALUE.substring(0, valueBytes));
                }
                client.call(EtcdMethods.TXN, txn.build());
            }

            String startKey = "k";
            int receivedKeyCount = 0;
            JsonNode page;
            do {
                page = gateway.post("/v3/kv/range", "{'key':<" + startKey + ">,'range_end':<l>,'limit':1000000}")
                        .body();
                assertThat(page.path("count").asInt())
                        .as(page.path("error").asText())
                        .isEqualTo(keyCount - receivedKeyCount);
                JsonNode keyValues = page.path("kvs");
                receivedKeyCount += keyValues.size();
                String lastKey = keyValues.get(keyValues.size() - 1).path("key").asText();
                startKey = new String(Base64.getDecoder().decode(lastKey), UTF_8) + "\0";
            } while (page.path("more").asBoolean());

            assertThat(receivedKeyCount).isEqualTo(keyCount);
        }
    }

    /** Reading takes three of the node's intervals of 5 s, at about four times the rate that it requires. */
    @Test
    void slowJsonReaderKeepsItsConnectionWhileBuffersAreShort() throws IOException {
        try (LocalCluster cluster = startNode(640);
                EtcdClient client = putKeys(cluster, 20);
                Socket socket = new Socket()) {
            HostAndPort listener = HostAndPort.parse(cluster.getEtcdEndpoints().getFirst());
            socket.setReceiveBufferSize(65_536);
            socket.connect(new InetSocketAddress(listener.host(), listener.port()));
            String body = "{\"key\":\"aw==\",\"range_end\":\"bA==\"}";
            socket.getOutputStream()
                    .write(("POST /v3/kv/range HTTP/1.0\r\nContent-Length: " + body.length() + "\r\n\r\n" + body)
                            .getBytes(UTF_8));

            for (int index = 0; index < 26; index++) {
                assertThat(socket.getInputStream().readNBytes(700_000)).hasSize(700_000);
                assertThat(client.startCall(EtcdMethods.RANGE, ALL_KEYS, 1).waitForCode())
                        .isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
            }

            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .endsWith("}\n");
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

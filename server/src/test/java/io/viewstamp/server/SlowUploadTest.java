package io.viewstamp.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Request;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowUploadTest {
    @Test
    void nodeReportsTheProgressOfARequestFromFeatureLevelThree(@TempDir Path directory)
            throws IOException, InterruptedException {
        byte[] ping = Request.newBuilder()
                .setId(Long.MAX_VALUE)
                .setPing(Empty.getDefaultInstance())
                .build()
                .toByteArray();
        byte[] frame = ByteBuffer.allocate(Integer.BYTES + ping.length)
                .putInt(ping.length)
                .put(ping)
                .array();
        try (TestCluster cluster = new TestCluster(directory, 1, 1, 1, 1);
                WireConnection current = WireConnection.open(cluster.nodes.getFirst().port);
                WireConnection earlier = WireConnection.open(cluster.nodes.getFirst().port)) {
            current.exchangeHello(
                    WireConnection.CLIENT_HELLO.toBuilder().setFeatureLevel(3).build());
            earlier.exchangeHello(
                    WireConnection.CLIENT_HELLO.toBuilder().setFeatureLevel(2).build());
            for (byte next : frame) {
                for (WireConnection connection : List.of(current, earlier)) {
                    connection.sendBytes(new byte[] {next});
                }
                Thread.sleep(200);
            }

            assertThat(current.readResponse().hasUploadProgress()).isTrue();
            assertThat(earlier.readResponse().hasPing()).isTrue();
        }
    }
}

package io.viewstamp.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.PeerHello;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerTest {
    private final int port = TestCluster.findFreePort();

    @TempDir
    Path directory;

    private Server startServer(String name, int listenPort, String directoryName) throws IOException {
        return Server.start(
                ServerOptions.createBuilder(name, TestNode.formatAddress(listenPort), directory.resolve(directoryName))
                        .setRuntimeDirectory(directory.resolve("runtime-" + name))
                        .setEventLoopCount(1)
                        .build());
    }

    @Test
    void startNamesWhatItCannotUse() throws IOException {
        try (Server _ = startServer("n1", port, "first")) {
            assertThatThrownBy(() -> startServer("n2", port, "second"))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("cannot listen on 127.0.0.1:" + port);
            assertThatThrownBy(() -> startServer("n2", TestCluster.findFreePort(), "first"))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("already open");
        }
        Files.createFile(directory.resolve("file"));
        assertThatThrownBy(() -> startServer("n1", port, "file/data")).hasMessageContaining("not a writable directory");
        assertThatThrownBy(() -> startServer("n1", 70_000, "first")).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void closeReleasesThePortAndTheDirectory() throws IOException {
        startServer("n1", port, "data").close();
        try (Server _ = startServer("n1", port, "data");
                WireConnection connection = WireConnection.open(port)) {
            assertThat(connection.exchangeHello(WireConnection.CLIENT_HELLO).getNodeName())
                    .isEqualTo("n1");
        }
    }

    @Test
    void nodeWithoutClusterIdRefusesReplication() throws IOException {
        PeerHello.Builder peer = PeerHello.newBuilder()
                .setNodeName("n2")
                .setAdvertisedAddress(TestNode.formatAddress(port))
                .setPurpose(PeerHello.Purpose.REPLICATION);
        Hello hello = WireConnection.CLIENT_HELLO.toBuilder()
                .setClusterId(1)
                .setFeatureLevel(FeatureLevel.CURRENT)
                .setPeer(peer)
                .build();
        try (Server _ = startServer("n1", port, "data");
                WireConnection connection = WireConnection.open(port)) {
            assertThat(connection.exchangeHello(hello).getFailure().getCode()).isEqualTo(FailureCode.UNAVAILABLE);
        }
    }
}

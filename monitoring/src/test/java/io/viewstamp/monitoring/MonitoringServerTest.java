package io.viewstamp.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The listener of a node that has not started yet. */
@Timeout(60)
class MonitoringServerTest {
    @AutoClose
    private MonitoringServer server;

    @BeforeEach
    void startServer() throws IOException {
        server = MonitoringServer.start(new MonitoringOptions("n1", "127.0.0.1:1", "127.0.0.1", 0, null));
    }

    private Socket openSocket() throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
        socket.setSoTimeout(30_000);
        return socket;
    }

    private String sendRequest(String requestLine, String headers) throws IOException {
        try (Socket socket = openSocket()) {
            socket.getOutputStream().write((requestLine + " HTTP/1.1\r\n" + headers + "\r\n").getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    @Test
    void startingNodeIsLiveAndNotReady() throws IOException {
        assertThat(sendRequest("GET /live", "")).startsWith("HTTP/1.1 200").endsWith("\r\n\r\n");
        assertThat(sendRequest("GET /ready", "")).startsWith("HTTP/1.1 503").endsWith("\r\n\r\n");
        assertThat(sendRequest("GET /", "")).startsWith("HTTP/1.1 503").contains("Node n1 is unavailable");
        assertThat(sendRequest("HEAD /", "")).startsWith("HTTP/1.1 503").endsWith("\r\n\r\n");
        assertThat(sendRequest("GET /metrics", ""))
                .contains("viewstamp_ready 0", "viewstamp_storage_failures_total 0", "jvm_gc_collection_seconds")
                .doesNotContain("viewstamp_groups_not_serving");
    }

    @Test
    void refusesInvalidRequests() throws IOException {
        assertThat(sendRequest("POST /", "Content-Length: 1000000000\r\n")).startsWith("HTTP/1.1 405");
        assertThat(sendRequest("GET /style.css", "")).startsWith("HTTP/1.1 404").contains("There is no page");
        assertThat(sendRequest("GET /namespace?name=%zz", "")).startsWith("HTTP/1.1 400");
        assertThat(sendRequest("GET /" + "x".repeat(5000), "")).startsWith("HTTP/1.1 400");
        assertThat(sendRequest("GET /live", "Cookie: " + "x".repeat(17_000) + "\r\n"))
                .startsWith("HTTP/1.1 400");
    }

    @Test
    void releasesEachAnsweredConnection() throws IOException {
        for (int index = 0; index < 300; index++) {
            assertThat(sendRequest("GET /live", "")).startsWith("HTTP/1.1 200");
        }
    }

    @Test
    void silentConnectionsAreClosedAndDoNotBlockAProbe() throws IOException {
        List<Socket> sockets = new ArrayList<>();
        for (int index = 0; index < 3 * ConnectionTable.MAX_WAITING_COUNT; index++) {
            sockets.add(openSocket());
        }
        assertThat(sendRequest("GET /live", "")).startsWith("HTTP/1.1 200");
        // The oldest was closed to admit a later one, and the newest is closed by its timeout.
        sockets.getFirst().setSoTimeout(1000);
        for (Socket socket : sockets) {
            try (socket) {
                assertThat(socket.getInputStream().read()).isEqualTo(-1);
            }
        }
    }

    @Test
    void namesAPortThatIsInUse() {
        MonitoringOptions options = new MonitoringOptions("n2", "127.0.0.1:1", "127.0.0.1", server.getPort(), null);
        assertThatIOException()
                .isThrownBy(() -> MonitoringServer.start(options))
                .withMessageContaining("127.0.0.1:" + server.getPort());
    }
}

package io.viewstamp.testkit.etcd;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Clients that stall in or after large headers, which together exceed the node's memory. */
@Timeout(300)
class EtcdHeaderBudgetTest {
    private static final String PUT_LINE = "POST /v3/kv/put HTTP/1.1\r\n";
    private static final String MANY_HEADERS = "a:b\r\n".repeat(20_000);
    private static final String LONG_HEADER = "a:" + "b".repeat(65_000);

    static Stream<Arguments> listRequests() {
        return Stream.of(
                Arguments.argumentSet("many headers", PUT_LINE + MANY_HEADERS, 200),
                Arguments.argumentSet("no body", PUT_LINE + "Content-Length: 9\r\n" + MANY_HEADERS + "\r\n", 200),
                Arguments.argumentSet(
                        "many trailers", PUT_LINE + "Transfer-Encoding: chunked\r\n\r\n0\r\n" + MANY_HEADERS, 200),
                Arguments.argumentSet("an incomplete line", PUT_LINE + LONG_HEADER, 3000),
                Arguments.argumentSet(
                        "a finished request", "GET /version HTTP/1.1\r\n" + LONG_HEADER + "\r\n\r\n", 3000),
                Arguments.argumentSet(
                        "an HTTP/2 header block",
                        "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + "\0\0\0\4\0\0\0\0\0" + formatFrame(1)
                                + formatFrame(9).repeat(4),
                        3000));
    }

    /** Returns a frame of stream 1 with 16,000 bytes and without END_HEADERS. */
    private static String formatFrame(int type) {
        return "\0\76\200" + (char) type + "\0\0\0\0\1" + "x".repeat(16_000);
    }

    @ParameterizedTest(name = "{argumentSetName}")
    @MethodSource("listRequests")
    void stalledHeadersLeaveMemoryForOtherClients(String request, int connectionCount) throws IOException {
        List<Socket> sockets = new ArrayList<>();
        try (LocalCluster cluster = LocalCluster.start(new ClusterOptions(1)
                .setEtcdApi(true)
                .setHeapMegabytes(128)
                .addJvmOptions("-XX:TieredStopAtLevel=1"))) {
            String address = cluster.getEtcdEndpoints().getFirst();
            HostAndPort listener = HostAndPort.parse(address);
            for (int index = 0; index < connectionCount; index++) {
                Socket socket = new Socket(listener.host(), listener.port());
                sockets.add(socket);
                try {
                    socket.getOutputStream().write(request.getBytes(ISO_8859_1));
                } catch (SocketException _) {
                    // The node has closed a connection that did not fit.
                }
            }

            try (EtcdClient client = new EtcdClient(address, "");
                    GatewayClient gateway = new GatewayClient(address)) {
                assertThat(client.put("key", copyFromUtf8("value"))).isPositive();
                assertThat(gateway.post("/v3/kv/range", "{'key':<key>}").status())
                        .isEqualTo(200);
            }
            assertThat(cluster.getUnexpectedExits()).isEmpty();
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }
}

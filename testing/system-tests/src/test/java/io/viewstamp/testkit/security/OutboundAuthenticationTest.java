package io.viewstamp.testkit.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.cli.security.AccessFile;
import io.viewstamp.cli.security.AccessFileRevocations;
import io.viewstamp.cli.security.Credential;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.HelloReply;
import io.viewstamp.protocol.Limits;
import io.viewstamp.security.Identity;
import io.viewstamp.security.NodeSecurity;
import io.viewstamp.security.TlsFiles;
import io.viewstamp.server.Server;
import io.viewstamp.server.ServerOptions;
import io.viewstamp.testkit.cluster.ClusterCredentials;
import io.viewstamp.testkit.cluster.PortAllocator;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node and a client connect to a mock that claims to be the node n2. */
@Timeout(120)
class OutboundAuthenticationTest {
    @TempDir
    Path directory;

    private ClusterCredentials credentials;

    @BeforeEach
    void createCredentials() {
        credentials = ClusterCredentials.createDirectory(directory.resolve("trusted"));
    }

    private ServerSocket startMock(boolean trusted, Identity identity) throws Exception {
        TlsFiles files = (trusted ? credentials : ClusterCredentials.createDirectory(directory.resolve("foreign")))
                .issueCertificate(identity);
        ServerSocket mock = FixedKeyManager.createContext(files)
                .getServerSocketFactory()
                .createServerSocket(0, 8, InetAddress.getLoopbackAddress());
        mock.setSoTimeout(RawConnection.TIMEOUT_MILLIS);
        return mock;
    }

    private static byte[] readControlMessage(ServerSocket mock) throws IOException {
        try (RawConnection connection = new RawConnection(mock.accept())) {
            connection.readFrame();
            connection.sendFrame(HelloReply.newBuilder()
                    .setFeatureLevel(FeatureLevel.CURRENT)
                    .setProtocolVersion(Limits.PROTOCOL_VERSION)
                    .setNodeName("n2")
                    .build());
            return connection.readFrame();
        }
    }

    @ParameterizedTest
    @CsvSource({"true, NODE, n2, true", "true, NODE, n3, false", "true, CLIENT, n2, false", "false, NODE, n2, false"})
    void nodeSendsOnlyToTheOwnerOfTheName(boolean trusted, Identity.Kind kind, String name, boolean accepted)
            throws Exception {
        TlsFiles files = credentials.issueCertificate(new Identity(Identity.Kind.NODE, "n1"));
        try (PortAllocator ports = new PortAllocator();
                ServerSocket mock = startMock(trusted, new Identity(kind, name));
                NodeSecurity security = NodeSecurity.start(
                        "n1",
                        files,
                        credentials.getAccessFile(),
                        AccessFile::parsePolicy,
                        AccessFileRevocations::applyRevocations);
                Server _ = Server.start(ServerOptions.createBuilder(
                                "n1", "127.0.0.1:" + ports.allocatePort(), directory.resolve("data"))
                        .setSeeds(List.of("127.0.0.1:" + mock.getLocalPort()))
                        .setRuntimeDirectory(directory.resolve("runtime"))
                        .setEventLoopCount(1)
                        .setSecurity(security)
                        .build())) {
            if (accepted) {
                assertThat(readControlMessage(mock)).isNotEmpty();
            } else {
                assertThatThrownBy(() -> readControlMessage(mock))
                        .isInstanceOf(IOException.class)
                        .isNotInstanceOf(SocketTimeoutException.class);
            }
        }
    }

    @Test
    void embeddedClientLeavesARevokedNode() throws Exception {
        Identity stolen = new Identity(Identity.Kind.NODE, "n2");
        TlsFiles files = credentials.issueCertificate(new Identity(Identity.Kind.NODE, "n1"));
        try (ServerSocket mock = startMock(true, stolen);
                NodeSecurity security = NodeSecurity.start(
                        "n1",
                        files,
                        credentials.getAccessFile(),
                        AccessFile::parsePolicy,
                        AccessFileRevocations::applyRevocations);
                ViewstampClient client = ViewstampClient.builder()
                        .endpoints("127.0.0.1:" + mock.getLocalPort())
                        .tls(security.getClientTls())
                        .timeout(Duration.ofMinutes(2))
                        .build()) {
            var _ = client.getNamespace("default").getAsync("key");
            try (RawConnection connection = new RawConnection(mock.accept())) {
                connection.readFrame();
                BigInteger serialNumber = Credential.readFiles(credentials.getFiles(stolen))
                        .certificate()
                        .getSerialNumber();
                Files.writeString(
                        credentials.getAccessFile(),
                        "revoked-serial-numbers = ['%X']\n%s".formatted(serialNumber, ClusterCredentials.ADMIN_TABLE));
                assertThatThrownBy(connection::readFrame)
                        .isInstanceOf(IOException.class)
                        .isNotInstanceOf(SocketTimeoutException.class);
            }
            try (RawConnection connection = new RawConnection(mock.accept())) {
                assertThatThrownBy(connection::readFrame)
                        .isInstanceOf(IOException.class)
                        .isNotInstanceOf(SocketTimeoutException.class);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"true, NODE, true", "true, CLIENT, false", "false, NODE, false"})
    void clientSendsItsTokenOnlyToANode(boolean trusted, Identity.Kind kind, boolean accepted) throws Exception {
        try (ServerSocket mock = startMock(trusted, new Identity(kind, "n2"));
                ViewstampClient client = ViewstampClient.builder()
                        .endpoints("127.0.0.1:" + mock.getLocalPort())
                        .tls(credentials.loadClientTls(ClusterCredentials.ADMIN))
                        .accessToken(() -> "token")
                        .build()) {
            var _ = client.getNamespace("default").getAsync("key");
            try (RawConnection connection = new RawConnection(mock.accept())) {
                if (accepted) {
                    assertThat(Hello.parseFrom(connection.readFrame()).getAccessToken())
                            .isEqualTo("token");
                } else {
                    assertThatThrownBy(connection::readFrame)
                            .isInstanceOf(IOException.class)
                            .isNotInstanceOf(SocketTimeoutException.class);
                }
            }
        }
    }
}

package io.viewstamp.testkit.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.cli.security.Credential;
import io.viewstamp.client.ClientBuilder;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Hello;
import io.viewstamp.security.AccessPolicy;
import io.viewstamp.security.ClientTls;
import io.viewstamp.security.Identity;
import io.viewstamp.security.TlsFiles;
import io.viewstamp.testkit.cluster.ClusterCredentials;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Starts a secured cluster for each subclass, with clients of every kind of right. */
@Timeout(120)
abstract class SecuredClusterFixture {
    static final Duration TIMEOUT = Duration.ofSeconds(60);
    static final String WRITER_TOKEN = "secret-of-the-writer";
    static final String MONITOR_TOKEN = "secret-of-the-monitor";
    static final List<String> HTTP_PATHS = List.of("/", "/metrics", "/namespace?name=orders", "/live/../metrics");
    static final String EXPIRED_TOKEN = "secret-that-expired";
    static final List<String> CLIENT_TABLES = new ArrayList<>();
    static final List<String> REVOKED_SERIAL_NUMBERS = new ArrayList<>();

    @TempDir
    static Path directory;

    static ClusterCredentials credentials;
    static Path caFile;
    static LocalCluster cluster;
    static LocalNode node;
    static long ordersGroupId;
    static long secretsGroupId;

    @BeforeAll
    static void startCluster() throws IOException {
        credentials = ClusterCredentials.createDirectory(directory.resolve("cluster"));
        caFile = credentials.getFiles(ClusterCredentials.ADMIN).caFile();
        CLIENT_TABLES.clear();
        REVOKED_SERIAL_NUMBERS.clear();
        CLIENT_TABLES.add(ClusterCredentials.ADMIN_TABLE);
        addClient("reader", "read = ['orders']");
        addClient(
                "monitor",
                "read = ['*']\ntokens = [{ sha256 = '%s' }]".formatted(AccessPolicy.hashToken(MONITOR_TOKEN)));
        addClient("owner", "admin = ['owned']");
        addClient("global-writer", "write = ['*']");
        addClient("orders-admin", "admin = ['orders']");
        addClient("n1", "admin = ['*']");
        addClient(
                "writer",
                "write = ['orders']\ntokens = [{ sha256 = '%s' }, { sha256 = '%s', expires = 2020-01-01T00:00:00Z }]"
                        .formatted(AccessPolicy.hashToken(WRITER_TOKEN), AccessPolicy.hashToken(EXPIRED_TOKEN)));
        revokeCertificate(addClient("revoked", "admin = ['*']"));
        CLIENT_TABLES.add("[clients.expired]\nadmin = ['*']\n");
        writeAccessFile();
        cluster = LocalCluster.start(new ClusterOptions(3)
                .setCredentials(credentials)
                .setEtcdApi(true)
                .setHttpListener(true)
                .setEventLoopCount(2)
                .addServerArguments("--log-level=debug", "--audit-log=" + directory.resolve("audit.log")));
        ordersGroupId = cluster.getAdmin().createNamespace("orders", 3).getGroupId();
        secretsGroupId = cluster.getAdmin().createNamespace("secrets", 3).getGroupId();
        cluster.getClient().getNamespace("secrets").put("key", "secret value");
        cluster.waitUntilHealthy();
        node = cluster.findPrimary("secrets");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        try (LocalCluster running = cluster) {
            assertThat(running.getUnexpectedExits()).isEmpty();
            for (LocalNode logged : running.getNodes()) {
                assertThat(Files.readString(logged.getLogFile())).doesNotContain("secret-", "PRIVATE KEY");
            }
        }
    }

    static Identity toClient(String name) {
        return new Identity(Identity.Kind.CLIENT, name);
    }

    static TlsFiles addClient(String name, String rights) {
        CLIENT_TABLES.add("[clients." + name + "]\n" + rights + "\n");
        return credentials.issueCertificate(toClient(name));
    }

    static void revokeCertificate(TlsFiles files) throws IOException {
        REVOKED_SERIAL_NUMBERS.add(
                "'%X'".formatted(Credential.readFiles(files).certificate().getSerialNumber()));
    }

    static void writeAccessFile() throws IOException {
        Path file = Files.writeString(
                directory.resolve("access.new"),
                "revoked-serial-numbers = " + REVOKED_SERIAL_NUMBERS + "\n" + String.join("", CLIENT_TABLES));
        Files.move(file, credentials.getAccessFile(), StandardCopyOption.ATOMIC_MOVE);
    }

    static ViewstampClient openClient(TlsFiles files, String token) throws IOException {
        return createBuilder()
                .tls(files == null ? ClientTls.loadFiles(caFile) : ClientTls.loadFiles(files))
                .accessToken(() -> token)
                .build();
    }

    static ViewstampClient openClient(String name) throws IOException {
        return openClient(credentials.getFiles(toClient(name)), "");
    }

    static ClientBuilder createBuilder() {
        return ViewstampClient.builder().endpoints(cluster.getEndpoints()).timeout(TIMEOUT);
    }

    static RawConnection connectRaw(TlsFiles files) throws Exception {
        return RawConnection.connect(node.getAddress(), FixedKeyManager.createContext(files));
    }

    static RawConnection connectAs(String name) throws Exception {
        RawConnection connection = connectRaw(credentials.getFiles(toClient(name)));
        assertThat(connection.sendHello(Hello.newBuilder()).hasFailure()).isFalse();
        return connection;
    }

    static void assertFailure(ThrowingCallable call, FailureCode code, String message) {
        assertThatThrownBy(call)
                .hasMessageContaining(message)
                .isInstanceOfSatisfying(
                        ViewstampException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(code));
    }

    static void assertClosed(ThrowingCallable read) {
        assertThatThrownBy(read).isInstanceOf(IOException.class).isNotInstanceOf(SocketTimeoutException.class);
    }

    static void assertHttpRefusal(TlsFiles files, String token, int expectedStatus) {
        HttpCaller http = new HttpCaller(node.getHttpAddress(), files, token.isEmpty() ? "" : "Bearer " + token);
        assertThat(HTTP_PATHS).map(http::getPath).containsOnly(new HttpCaller.Reply(expectedStatus, ""));
    }
}

package io.viewstamp.testkit.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.handler.ssl.SslContext;
import io.viewstamp.cli.security.Credential;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.Request;
import io.viewstamp.security.ClientTls;
import io.viewstamp.security.Identity;
import io.viewstamp.security.TlsFiles;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.etcd.EtcdClient;
import java.io.IOException;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Callers that have no credential, or one that the operator has tried to revoke. */
class UntrustedCallerTest extends SecuredClusterFixture {
    @Test
    void connectionWithoutACredentialCannotHoldManyCalls() throws IOException {
        SslContext tls =
                GrpcSslContexts.forClient().trustManager(caFile.toFile()).build();
        Consumer<NettyChannelBuilder> settings =
                builder -> builder.useTransportSecurity().sslContext(tls);
        Etcd.AuthenticateRequest.Builder request =
                Etcd.AuthenticateRequest.newBuilder().setName("writer");
        try (EtcdClient anonymous = new EtcdClient(node.getEtcdAddress(), "", settings);
                EtcdClient writer = new EtcdClient(node.getEtcdAddress(), "", settings)) {
            AtomicInteger openCount = new AtomicInteger(2_000);
            for (int index = 0; index < 2_000; index++) {
                anonymous.openStream(EtcdMethods.AUTHENTICATE, _ -> {}, _ -> openCount.decrementAndGet());
            }
            // The node has handled all earlier calls when this one ends.
            anonymous
                    .startCall(EtcdMethods.AUTHENTICATE, request.build(), 1)
                    .status()
                    .join();

            assertThat(writer.call(
                                    EtcdMethods.AUTHENTICATE,
                                    request.setPassword(WRITER_TOKEN).build())
                            .getToken())
                    .isEqualTo(WRITER_TOKEN);
            assertThat(openCount).hasValueLessThanOrEqualTo(256);
        }
    }

    @Test
    void revocationAppliesDespiteAnErrorElsewhereInTheAccessFile() throws Exception {
        TlsFiles files = credentials.getFiles(toClient("owner"));
        revokeCertificate(files);
        CLIENT_TABLES.add("[clients.misspelled]\nreed = ['orders']\n");
        try {
            writeAccessFile();
            Polling.waitUntil(
                    "the node has read the file",
                    TIMEOUT,
                    () -> node.readLogLines().stream().anyMatch(line -> line.contains("reed")));
            waitForRefusal(files);
        } finally {
            CLIENT_TABLES.removeLast();
            writeAccessFile();
        }
    }

    @Test
    void emptyAccessFileRevokesNothing() throws Exception {
        try (ViewstampClient client = openClient("reader")) {
            Files.writeString(credentials.getAccessFile(), "");
            for (LocalNode reloading : cluster.getNodes()) {
                Polling.waitUntil(
                        "the refusal of the file",
                        TIMEOUT,
                        () -> reloading.readLogLines().stream().anyMatch(line -> line.contains("names no client")));
            }
            assertThat(client.getNamespace("orders").get("absent")).isEmpty();
        } finally {
            writeAccessFile();
        }
    }

    @Test
    void halfWrittenAccessFileRevokesOnlyItsSerialNumbers() throws Exception {
        TlsFiles stolen = addClient("stolen", "read = ['orders']");
        TlsFiles removed = addClient("removed", "read = ['orders']");
        writeAccessFile();
        Polling.waitUntil("the new clients", TIMEOUT, () -> isAccepted(stolen) && isAccepted(removed));
        revokeCertificate(stolen);
        CLIENT_TABLES.removeLast();
        try (RawConnection reader = connectAs("reader")) {
            try (Writer writer = Files.newBufferedWriter(credentials.getAccessFile())) {
                writer.write("revoked-serial-numbers = " + REVOKED_SERIAL_NUMBERS + "\n" + CLIENT_TABLES.getFirst());
                writer.flush();
                waitForRefusal(stolen);
                assertThat(isAccepted(removed)).isTrue();
                writer.write(String.join("", CLIENT_TABLES.subList(1, CLIENT_TABLES.size())));
            }
            Request.Builder ping = Request.newBuilder().setPing(Empty.getDefaultInstance());
            waitForRefusal(removed);
            assertThat(reader.callNode(ping).hasPing()).isTrue();
        } finally {
            writeAccessFile();
        }
    }

    private static boolean isAccepted(TlsFiles files) {
        try (RawConnection connection = connectRaw(files)) {
            return !connection.sendHello(Hello.newBuilder()).hasFailure();
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    @Test
    void clientSendsNoTokenToANodeInItsRevocationList(@TempDir Path listDirectory) throws Exception {
        TlsFiles stolen = credentials.issueCertificate(new Identity(Identity.Kind.NODE, "retired"));
        Path listFile = Files.writeString(listDirectory.resolve("revoked"), "# No certificate yet\n");
        ClientTls tls = ClientTls.loadFiles(caFile, listFile);
        try (ServerSocket server = FixedKeyManager.createContext(stolen)
                .getServerSocketFactory()
                .createServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            assertThat(receiveHello(server, tls)).as("before the revocation").contains(WRITER_TOKEN);

            Files.writeString(
                    listFile,
                    "serial=%X\r\n"
                            .formatted(
                                    Credential.readFiles(stolen).certificate().getSerialNumber()));
            assertThat(receiveHello(server, tls)).as("after the revocation").isEmpty();

            Files.writeString(listFile, "");
            assertThat(receiveHello(server, tls))
                    .as("while the file is rewritten")
                    .isEmpty();
        }
    }

    /** Returns the first frame of a new client, or an empty string if that refuses {@code server}. */
    private static String receiveHello(ServerSocket server, ClientTls tls) throws IOException {
        try (ViewstampClient client = ViewstampClient.builder()
                .endpoints("127.0.0.1:" + server.getLocalPort())
                .tls(tls)
                .accessToken(() -> WRITER_TOKEN)
                .timeout(Duration.ofSeconds(30))
                .build()) {
            String hello = acceptHello(server, client.getNamespace("orders").getAsync("key"));
            client.abort();
            return hello;
        }
    }

    private static String acceptHello(ServerSocket server, CompletableFuture<?> call) throws IOException {
        server.setSoTimeout(1000);
        byte[] hello = new byte[0];
        while (hello.length == 0 && !call.isDone()) {
            try (RawConnection connection = new RawConnection(server.accept())) {
                hello = connection.readFrame();
            } catch (IOException _) {
                // The client also closes a connection whose handshake is slow, and then opens another.
            }
        }
        return new String(hello, StandardCharsets.UTF_8);
    }

    private void waitForRefusal(TlsFiles files) throws Exception {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (true) {
            try (RawConnection connection = connectRaw(files)) {
                if (connection.sendHello(Hello.newBuilder()).hasFailure()) {
                    return;
                }
            }
            assertThat(deadlineNanos - System.nanoTime())
                    .as("the time left for the revocation")
                    .isPositive();
        }
    }
}

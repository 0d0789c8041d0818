package io.viewstamp.testkit.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Metadata;
import io.grpc.Status;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.HelloReply;
import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.protocol.PeerHello;
import io.viewstamp.security.Identity;
import io.viewstamp.security.TlsFiles;
import io.viewstamp.testkit.cluster.ClusterCredentials;
import io.viewstamp.testkit.etcd.EtcdClient;
import io.viewstamp.testkit.etcd.GatewayClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Which credentials the listeners of a secured cluster accept. */
class AuthenticationTest extends SecuredClusterFixture {
    private static final Status USER_EMPTY = Status.INVALID_ARGUMENT.withDescription("etcdserver: user name is empty");
    private static final Status INVALID_TOKEN =
            Status.UNAUTHENTICATED.withDescription("etcdserver: invalid auth token");
    private static final Status AUTHENTICATION_FAILED =
            Status.INVALID_ARGUMENT.withDescription("etcdserver: authentication failed, invalid user ID or password");

    /** {@code files} is null for no certificate. {@code problem} is a part of the expected refusal. */
    record Caller(String problem, TlsFiles files, String token) {}

    static Stream<Caller> listInvalidCallers() {
        return Stream.of(
                new Caller("no token and no certificate", null, ""),
                new Caller("token is not in the access file", null, "secret-of-nobody"),
                new Caller("token is not in the access file", credentials.getFiles(toClient("reader")), "secret-wrong"),
                new Caller("expired at 2020", null, EXPIRED_TOKEN),
                new Caller("is not in the access file", credentials.issueCertificate(toClient("unlisted")), ""),
                new Caller("is revoked", credentials.getFiles(toClient("revoked")), ""),
                new Caller("is revoked", credentials.getFiles(toClient("revoked")), WRITER_TOKEN));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listInvalidCallers")
    void invalidCredentialGetsNothing(Caller caller) throws Exception {
        assertHttpRefusal(caller.files, caller.token, 401);
        try (ViewstampClient client = openClient(caller.files, caller.token);
                RawConnection raw = connectRaw(caller.files);
                EtcdCaller etcd = new EtcdCaller(node.getEtcdAddress(), caFile, caller.files, caller.token)) {
            assertFailure(() -> client.getNamespace("orders").get("key"), FailureCode.UNAUTHENTICATED, caller.problem);
            assertFailure(() -> client.getAdmin().getStatus(), FailureCode.UNAUTHENTICATED, caller.problem);

            HelloReply reply = raw.sendHello(Hello.newBuilder().setAccessToken(caller.token));
            assertThat(reply.toBuilder().clearFailure().build()).isEqualTo(HelloReply.getDefaultInstance());
            assertClosed(raw::readFrame);

            for (EtcdClient.Call<?> call :
                    List.of(etcd.readKey("orders"), etcd.writeKey("orders"), etcd.watchKey("orders"))) {
                assertEtcdError(call, caller.token.isEmpty() ? USER_EMPTY : INVALID_TOKEN, caller.problem);
            }
        }
    }

    private static void assertEtcdError(EtcdClient.Call<?> call, Status expected, String cause) {
        Status actual = call.status().join();
        assertThat(actual.getCode()).isEqualTo(expected.getCode());
        assertThat(actual.getDescription()).isEqualTo(expected.getDescription());
        assertThat(Status.trailersFromThrowable(actual.getCause())
                        .get(Metadata.Key.of("viewstamp-cause-bin", Metadata.BINARY_BYTE_MARSHALLER)))
                .asString(StandardCharsets.UTF_8)
                .contains(cause);
    }

    @Test
    void jsonGatewayChecksTheSameCredentialsAndRights() throws Exception {
        String key = "{'key':<key>}";
        try (GatewayClient anonymous = openGateway(null, "secrets", "");
                GatewayClient writer = openGateway(null, "orders", WRITER_TOKEN);
                GatewayClient stranger = openGateway(null, "secrets", WRITER_TOKEN);
                GatewayClient expired = openGateway(null, "orders", EXPIRED_TOKEN);
                GatewayClient reader = openGateway(credentials.getFiles(toClient("reader")), "orders", "")) {
            assertThat(anonymous.post("/v3/kv/range", key).body().toString())
                    .contains(USER_EMPTY.getDescription(), "no token and no certificate");
            assertThat(anonymous.post("/v3/cluster/member/list", "").status()).isEqualTo(400);
            assertThat(anonymous.get("/health").status()).isEqualTo(200);
            assertThat(anonymous
                            .post("/v3/auth/authenticate", "{'name':'writer','password':'" + WRITER_TOKEN + "'}")
                            .body()
                            .path("token")
                            .asText())
                    .isEqualTo(WRITER_TOKEN);
            assertThat(writer.post("/v3/kv/put", key).status()).isEqualTo(200);
            assertThat(stranger.post("/v3/kv/range", key).status()).isEqualTo(403);
            assertThat(stranger.post("/v3/watch", "{'create_request':" + key + "}")
                            .status())
                    .isEqualTo(403);
            assertThat(expired.post("/v3/kv/range", key).status()).isEqualTo(401);
            assertThat(reader.post("/v3/kv/range", key).status()).isEqualTo(200);
            assertThat(reader.post("/v3/kv/put", key).status()).isEqualTo(403);
        }
    }

    /** The client offers both HTTP/2 and HTTP/1.1, as curl does. */
    private static GatewayClient openGateway(TlsFiles files, String namespace, String token) throws Exception {
        return new GatewayClient(
                HttpClient.newBuilder().sslContext(FixedKeyManager.createContext(files)),
                "https://" + node.getEtcdAddress(),
                "viewstamp-namespace",
                namespace,
                "Authorization",
                token);
    }

    @Test
    void expiredOrForeignCertificateFailsTheHandshake() throws Exception {
        ClusterCredentials foreign = ClusterCredentials.createDirectory(directory.resolve("foreign"));
        TlsFiles expired =
                credentials.issueCertificate(toClient("expired"), Instant.now().minusSeconds(60));
        for (TlsFiles files : List.of(
                expired,
                foreign.getFiles(ClusterCredentials.ADMIN),
                foreign.issueCertificate(new Identity(Identity.Kind.NODE, "n1")))) {
            assertHttpRefusal(files, "", 0);
            try (RawConnection raw = connectRaw(files);
                    EtcdCaller etcd = new EtcdCaller(node.getEtcdAddress(), caFile, files, "")) {
                assertClosed(() -> raw.sendHello(Hello.newBuilder()));
                assertThat(etcd.readKey("orders").waitForCode()).isEqualTo(Status.Code.UNAVAILABLE);
            }
        }
        try (ViewstampClient expiredClient = openClient(expired, "");
                ViewstampClient foreignClient = openClient(foreign.getFiles(ClusterCredentials.ADMIN), "")) {
            assertFailure(() -> expiredClient.getAdmin().getStatus(), FailureCode.UNAUTHENTICATED, "TLS handshake");
            assertFailure(
                    () -> foreignClient.getAdmin().getStatus(),
                    FailureCode.UNAUTHENTICATED,
                    "CA file does not validate");
        }
    }

    @Test
    void plaintextGetsNothing() throws Exception {
        assertThat(new HttpCaller(node.getHttpAddress(), null, "Bearer " + MONITOR_TOKEN)
                        .getPathWithoutTls("/metrics")
                        .status())
                .isZero();
        try (ViewstampClient client = createBuilder().build();
                RawConnection raw = new RawConnection(new Socket(
                        InetAddress.getLoopbackAddress(),
                        HostAndPort.parse(node.getAddress()).port()));
                EtcdCaller etcd = new EtcdCaller(node.getEtcdAddress(), null, null, WRITER_TOKEN)) {
            assertFailure(() -> client.getAdmin().getStatus(), FailureCode.UNAUTHENTICATED, "requires TLS");
            assertThat(raw.sendHello(Hello.newBuilder().setAccessToken(WRITER_TOKEN))
                            .getFailure()
                            .getCode())
                    .isEqualTo(FailureCode.UNAUTHENTICATED);
            assertClosed(raw::readFrame);
            assertThat(etcd.readKey("orders").waitForCode()).isEqualTo(Status.Code.UNAVAILABLE);
        }
        assertThatThrownBy(() -> createBuilder().accessToken(() -> WRITER_TOKEN).build())
                .hasMessageContaining("without tls");
    }

    @Test
    void onlyTheNodeCertificateOfTheClaimedNameActsAsANode() throws Exception {
        TlsFiles nodeFiles = credentials.issueCertificate(new Identity(Identity.Kind.NODE, "n9"));
        for (TlsFiles files : new TlsFiles[] {credentials.getFiles(toClient("n1")), nodeFiles, null}) {
            for (PeerHello.Purpose purpose : List.of(PeerHello.Purpose.CONTROL, PeerHello.Purpose.REPLICATION)) {
                try (RawConnection raw = connectRaw(files)) {
                    HelloReply reply = raw.sendHello(Hello.newBuilder()
                            .setAccessToken(WRITER_TOKEN)
                            .setPeer(PeerHello.newBuilder()
                                    .setNodeName("n1")
                                    .setAdvertisedAddress(node.getAddress())
                                    .setPurpose(purpose)));
                    assertThat(reply.getFailure().getCode()).isEqualTo(FailureCode.UNAUTHENTICATED);
                    assertClosed(raw::readFrame);
                }
            }
        }
    }

    @Test
    void etcdApiAcceptsATokenInTheAuthorizationHeader() throws IOException {
        for (String value : List.of(WRITER_TOKEN, "Bearer " + WRITER_TOKEN, "Bearer invalid")) {
            try (EtcdCaller etcd =
                    new EtcdCaller(node.getEtcdAddress(), caFile, null, value).setTokenHeader("authorization")) {
                assertThat(etcd.writeKey("orders").waitForCode())
                        .isEqualTo(value.endsWith(WRITER_TOKEN) ? Status.Code.OK : Status.Code.UNAUTHENTICATED);
            }
        }
    }

    @Test
    void etcdAuthenticateAcceptsOnlyATokenOfTheNamedClient() throws IOException {
        try (EtcdCaller etcd = new EtcdCaller(node.getEtcdAddress(), caFile, null, "")) {
            Etcd.AuthenticateRequest.Builder request =
                    Etcd.AuthenticateRequest.newBuilder().setName("writer").setPassword(WRITER_TOKEN);
            assertThat(etcd.startCall(EtcdMethods.AUTHENTICATE, "orders", request.build())
                            .firstResponse()
                            .join()
                            .getToken())
                    .isEqualTo(WRITER_TOKEN);
            assertEtcdError(
                    etcd.startCall(
                            EtcdMethods.AUTHENTICATE,
                            "orders",
                            request.setName("admin").build()),
                    AUTHENTICATION_FAILED,
                    "not a token of this client");
            assertEtcdError(etcd.readKey("orders"), USER_EMPTY, "no token");
        }
    }

    @Test
    void connectionWithoutACredentialIsClosedUnlessItIsAnUnusedEtcdConnection() throws Exception {
        try (EtcdCaller unused = new EtcdCaller(node.getEtcdAddress(), caFile, null, WRITER_TOKEN)) {
            unused.waitUntilConnected();
            // The silent connections are younger by more than the interval of the node's checks.
            Thread.sleep(1000);
            assertSilentConnectionsAreClosed();
            assertThat(unused.isConnected()).isTrue();
        }
    }

    private void assertSilentConnectionsAreClosed() throws Exception {
        for (RawConnection silent : List.of(
                new RawConnection(new Socket(
                        InetAddress.getLoopbackAddress(),
                        HostAndPort.parse(node.getAddress()).port())),
                new RawConnection(new Socket(
                        InetAddress.getLoopbackAddress(),
                        HostAndPort.parse(node.getEtcdAddress()).port())))) {
            try (silent) {
                assertClosed(silent::readFrame);
            }
        }
    }
}

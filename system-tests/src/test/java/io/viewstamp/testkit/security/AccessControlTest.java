package io.viewstamp.testkit.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.grpc.Status;
import io.viewstamp.cli.security.Credential;
import io.viewstamp.client.ClientBuilder;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.NamespaceNotFoundException;
import io.viewstamp.client.Session;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardSetAdmin;
import io.viewstamp.client.ShardSetOverview;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.Watch;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.HelloReply;
import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.protocol.ImportKeysRequest;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.PeerHello;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import io.viewstamp.security.AccessPolicy;
import io.viewstamp.security.ClientTls;
import io.viewstamp.security.Identity;
import io.viewstamp.security.TlsFiles;
import io.viewstamp.testkit.cluster.ClusterCredentials;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.Polling;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What each kind of credential gets from the listeners of a secured cluster. */
@Timeout(120)
class AccessControlTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final String WRITER_TOKEN = "secret-of-the-writer";
    private static final String MONITOR_TOKEN = "secret-of-the-monitor";
    private static final List<String> HTTP_PATHS =
            List.of("/", "/metrics", "/namespace?name=orders", "/live/../metrics");
    private static final String EXPIRED_TOKEN = "secret-that-expired";
    private static final List<String> CLIENT_TABLES = new ArrayList<>();
    private static final List<String> REVOKED_SERIAL_NUMBERS = new ArrayList<>();

    @TempDir
    static Path directory;

    private static ClusterCredentials credentials;
    private static Path caFile;
    private static LocalCluster cluster;
    private static LocalNode node;
    private static long ordersGroupId;
    private static long secretsGroupId;

    /** {@code files} is null for no certificate. {@code problem} is a part of the expected refusal. */
    record Caller(String problem, TlsFiles files, String token) {}

    @BeforeAll
    static void startCluster() throws IOException {
        credentials = ClusterCredentials.createDirectory(directory.resolve("cluster"));
        caFile = credentials.getFiles(ClusterCredentials.ADMIN).caFile();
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
                .addServerArguments("--log-level=debug"));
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

    private static Identity toClient(String name) {
        return new Identity(Identity.Kind.CLIENT, name);
    }

    private static TlsFiles addClient(String name, String rights) {
        CLIENT_TABLES.add("[clients." + name + "]\n" + rights + "\n");
        return credentials.issueCertificate(toClient(name));
    }

    private static void revokeCertificate(TlsFiles files) throws IOException {
        REVOKED_SERIAL_NUMBERS.add(
                "'%X'".formatted(Credential.readFiles(files).certificate().getSerialNumber()));
    }

    private static void writeAccessFile() throws IOException {
        Files.writeString(
                credentials.getAccessFile(),
                "revoked-serial-numbers = " + REVOKED_SERIAL_NUMBERS + "\n" + String.join("", CLIENT_TABLES));
    }

    private static ViewstampClient openClient(TlsFiles files, String token) throws IOException {
        return createBuilder()
                .tls(files == null ? ClientTls.loadFiles(caFile) : ClientTls.loadFiles(files))
                .accessToken(() -> token)
                .build();
    }

    private static ViewstampClient openClient(String name) throws IOException {
        return openClient(credentials.getFiles(toClient(name)), "");
    }

    private static ClientBuilder createBuilder() {
        return ViewstampClient.builder().endpoints(cluster.getEndpoints()).timeout(TIMEOUT);
    }

    private static RawConnection connectRaw(TlsFiles files) throws Exception {
        return RawConnection.connect(node.getAddress(), FixedKeyManager.createContext(files));
    }

    private static RawConnection connectAs(String name) throws Exception {
        RawConnection connection = connectRaw(credentials.getFiles(toClient(name)));
        assertThat(connection.sendHello(Hello.newBuilder()).hasFailure()).isFalse();
        return connection;
    }

    private static void assertFailure(ThrowingCallable call, FailureCode code, String message) {
        assertThatThrownBy(call)
                .hasMessageContaining(message)
                .isInstanceOfSatisfying(
                        ViewstampException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(code));
    }

    private static void assertClosed(ThrowingCallable read) {
        assertThatThrownBy(read).isInstanceOf(IOException.class).isNotInstanceOf(SocketTimeoutException.class);
    }

    private static void assertHttpRefusal(TlsFiles files, String token, int expectedStatus) {
        HttpCaller http = new HttpCaller(node.getHttpAddress(), files, token.isEmpty() ? "" : "Bearer " + token);
        assertThat(HTTP_PATHS).map(http::getPath).containsOnly(new HttpCaller.Answer(expectedStatus, ""));
    }

    @Test
    void httpListenerNeedsTheReadRightOnAllNamespaces() {
        assertHttpRefusal(credentials.getFiles(toClient("reader")), "", 403);
        assertHttpRefusal(null, WRITER_TOKEN, 403);
        String address = node.getHttpAddress();
        String password = Base64.getEncoder().encodeToString(("any:" + MONITOR_TOKEN).getBytes(StandardCharsets.UTF_8));
        for (HttpCaller http : List.of(
                new HttpCaller(address, credentials.getFiles(toClient("monitor")), ""),
                new HttpCaller(address, null, "Bearer " + MONITOR_TOKEN),
                new HttpCaller(address, null, "Basic " + password))) {
            assertThat(HTTP_PATHS).map(path -> http.getPath(path).status()).containsExactly(200, 200, 200, 404);
        }
        assertThat(new HttpCaller(address, null, "Basic !").getPath("/").status())
                .isEqualTo(401);
        HttpCaller anonymous = new HttpCaller(address, null, "");
        assertThat(anonymous.getPath("/live")).isEqualTo(new HttpCaller.Answer(200, ""));
        Polling.waitUntil(
                "readiness", TIMEOUT, () -> anonymous.getPath("/ready").equals(new HttpCaller.Answer(200, "")));
    }

    @Test
    void shardSetsAreReadWithTheReadRightAndOperatedWithTheAdminRight() throws IOException {
        try (ViewstampClient reader = openClient("reader");
                ViewstampClient writer = openClient("writer");
                ViewstampClient globalWriter = openClient("global-writer");
                ViewstampClient admin = openClient("orders-admin");
                Session session = writer.getNamespace("orders").openSession(TIMEOUT)) {
            session.joinShardSet("loads", 2, "worker", new ShardListener() {
                @Override
                public void onAcquired(int shard, long token) {}

                @Override
                public void onReleased(int shard) {}
            });
            for (ViewstampClient client : List.of(writer, globalWriter)) {
                ShardSetAdmin shardSet = client.getNamespace("orders").getShardSetAdmin("loads");
                assertFailure(() -> shardSet.resize(4), FailureCode.PERMISSION_DENIED, "admin");
                assertFailure(() -> shardSet.evictWorker("worker"), FailureCode.PERMISSION_DENIED, "admin");
            }
            admin.getNamespace("orders").getShardSetAdmin("loads").resize(3);
            Namespace readable = reader.getNamespace("orders");
            assertThat(readable.listShardSets())
                    .map(ShardSetOverview::shardCount)
                    .containsExactly(3);
            assertThat(readable.listSessions()).isNotEmpty();
            readable.observeShardSet("loads", _ -> {}).close();
            assertFailure(() -> readable.getShardSetAdmin("loads").resize(4), FailureCode.PERMISSION_DENIED, "reader");
            assertFailure(() -> readable.revokeSession(session.getId()), FailureCode.PERMISSION_DENIED, "write");
        }
    }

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

            for (EtcdCaller.Call<?> call :
                    List.of(etcd.readKey("orders"), etcd.writeKey("orders"), etcd.watchKey("orders"))) {
                assertThat(call.waitForCode()).isEqualTo(Status.Code.UNAUTHENTICATED);
                assertThat(call.status().join().getDescription()).contains(caller.problem);
            }
        }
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

    /** Walks the schema, so that a new kind of request is covered without a change here. */
    @Test
    void everyRequestToAnotherNamespaceIsDenied() throws Exception {
        Set<String> exempt = Set.of("ping", "cancel_stream", "request_progress", "admin", "list_namespaces");
        try (RawConnection raw = connectAs("writer")) {
            List<Request.Builder> requests = new ArrayList<>();
            for (FieldDescriptor field :
                    Request.getDescriptor().getOneofs().getFirst().getFields()) {
                if (!exempt.contains(field.getName())) {
                    requests.add(setBody(Request.newBuilder().setGroupId(secretsGroupId), field, "secrets"));
                }
            }
            for (FieldDescriptor field :
                    AdminRequest.getDescriptor().getOneofs().getFirst().getFields()) {
                if (!exempt.contains(field.getName())) {
                    // The group id of the client's own namespace must not count for an admin request.
                    requests.add(Request.newBuilder()
                            .setGroupId(ordersGroupId)
                            .setAdmin(setBody(AdminRequest.newBuilder(), field, "secrets")));
                    if (!field.getName().equals("status")) {
                        requests.add(
                                Request.newBuilder().setAdmin(setBody(AdminRequest.newBuilder(), field, "orders")));
                    }
                }
            }
            assertThat(requests).hasSizeGreaterThan(35);
            for (Request.Builder request : requests) {
                Response response = raw.callNode(request);
                assertThat(response.getFailure().getCode()).as("%s", request).isEqualTo(FailureCode.PERMISSION_DENIED);
                assertThat(response.getFailure().hasRoute()).isFalse();
            }
        }
    }

    private static <B extends Message.Builder> B setBody(B builder, FieldDescriptor field, String namespace) {
        Message.Builder body = builder.newBuilderForField(field);
        FieldDescriptor namespaceField = body.getDescriptorForType().findFieldByName("namespace");
        if (namespaceField != null) {
            body.setField(namespaceField, namespace);
        }
        builder.setField(field, body.build());
        return builder;
    }

    @Test
    void tokenAndCertificateGiveTheRightsOfTheirClient() throws Exception {
        try (ViewstampClient writer = openClient(null, WRITER_TOKEN);
                ViewstampClient reader = openClient("reader")) {
            writer.getNamespace("orders").put("rights", "written");
            Namespace orders = reader.getNamespace("orders");

            assertFailure(() -> orders.put("rights", "x"), FailureCode.PERMISSION_DENIED, "no write right");
            assertFailure(() -> orders.openSession(TIMEOUT), FailureCode.PERMISSION_DENIED, "no write right");
            assertThat(orders.get("rights").orElseThrow().valueString()).isEqualTo("written");
            assertThat(reader.getAdmin().listNamespaces())
                    .map(Route::getNamespace)
                    .containsExactly("orders");
            assertThat(reader.getAdmin().getStatus().getNamespacesList())
                    .map(NamespaceStatus::getName)
                    .containsExactly("orders");
            for (String name : List.of("secrets", "absent")) {
                assertFailure(
                        () -> writer.getAdmin().backupNamespace(name, OutputStream.nullOutputStream(), _ -> {}),
                        FailureCode.PERMISSION_DENIED,
                        "no read right on namespace " + name);
            }
        }
    }

    @Test
    void readOnlyTransactionCannotWrite() throws Exception {
        Request.Builder request = Request.newBuilder().setGroupId(ordersGroupId);
        request.getReadTxnBuilder()
                .addSuccessBuilder()
                .getTxnBuilder()
                .addSuccessBuilder()
                .getPutBuilder()
                .setKey(ByteString.copyFromUtf8("nested"));
        try (RawConnection raw = RawConnection.connect(
                cluster.findPrimary("orders").getAddress(),
                FixedKeyManager.createContext(credentials.getFiles(toClient("reader"))))) {
            raw.sendHello(Hello.newBuilder());
            assertThat(raw.callNode(request).getFailure().getCode()).isEqualTo(FailureCode.INVALID_ARGUMENT);
        }
        assertThat(cluster.getClient().getNamespace("orders").get("nested")).isEmpty();
    }

    @Test
    void etcdApiEnforcesTheRightsOfItsCaller() throws IOException {
        Etcd.TxnRequest.Builder nestedPut = Etcd.TxnRequest.newBuilder();
        nestedPut
                .addFailureBuilder()
                .getTxnBuilder()
                .addSuccessBuilder()
                .getPutBuilder()
                .setKey(EtcdCaller.KEY);
        for (String address : cluster.getEtcdEndpoints()) {
            try (EtcdCaller writer = new EtcdCaller(address, caFile, null, WRITER_TOKEN);
                    EtcdCaller reader = new EtcdCaller(address, caFile, credentials.getFiles(toClient("reader")), "")) {
                assertThat(List.of(writer.writeKey("orders"), reader.readKey("orders")))
                        .map(EtcdCaller.Call::waitForCode)
                        .containsOnly(Status.Code.OK);
                assertThat(List.of(
                                reader.writeKey("orders"),
                                reader.startCall(EtcdMethods.TXN, "orders", nestedPut.build()),
                                writer.readKey("secrets"),
                                writer.readKey("absent"),
                                writer.writeKey("secrets"),
                                writer.watchKey("secrets"),
                                writer.startCall(EtcdMethods.STATUS, "secrets", Etcd.NoFields.getDefaultInstance())))
                        .map(EtcdCaller.Call::waitForCode)
                        .containsOnly(Status.Code.PERMISSION_DENIED);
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
            assertThat(List.of(
                            etcd.startCall(
                                    EtcdMethods.AUTHENTICATE,
                                    "orders",
                                    request.setName("admin").build()),
                            etcd.readKey("orders")))
                    .map(EtcdCaller.Call::waitForCode)
                    .containsOnly(Status.Code.UNAUTHENTICATED);
        }
    }

    @Test
    void administratorOfANamespaceRestoresOnlyThatOne() throws Exception {
        Path file = directory.resolve("backup");
        try (ViewstampClient owner = openClient("owner")) {
            owner.getAdmin().createNamespace("owned", 3);
            Namespace owned = owner.getNamespace("owned");
            owned.put("key", "value");
            try (OutputStream output = Files.newOutputStream(file)) {
                owner.getAdmin().backupNamespace("owned", output, _ -> {});
            }
            owner.getAdmin().deleteNamespace("owned");
            assertThatThrownBy(() -> owned.get("key")).isInstanceOf(NamespaceNotFoundException.class);
            owner.getAdmin().restoreNamespace("owned", 3, file, _ -> {});
            assertThat(owned.get("key").orElseThrow().valueString()).isEqualTo("value");

            long otherGroupId = cluster.getAdmin()
                    .createNamespace(CreateNamespaceRequest.newBuilder()
                            .setNamespace("restoring")
                            .setRestore(true)
                            .build())
                    .getGroupId();
            Consumer<String> importKeys = claimedName -> owner.getAdmin()
                    .call(AdminRequest.newBuilder()
                            .setImportKeys(ImportKeysRequest.newBuilder()
                                    .setGroupId(otherGroupId)
                                    .setNamespace(claimedName)));
            assertFailure(() -> importKeys.accept("owned"), FailureCode.FAILED_PRECONDITION, "no restore");
            assertFailure(() -> importKeys.accept(""), FailureCode.PERMISSION_DENIED, "no admin right");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"revocation", "removal", "restriction", "certificate-expiry", "token-expiry"})
    void openStreamsEndWithTheirCredential(String name) throws Exception {
        Instant expiry = Instant.now().plusSeconds(name.endsWith("expiry") ? 10 : 3600);
        String token = name.equals("token-expiry") ? "secret-of-" + name : "";
        TlsFiles files = token.isEmpty() ? credentials.issueCertificate(toClient(name), expiry) : null;
        String table = "[clients.%s]\nread = ['orders']\ntokens = [{ sha256 = '%s', expires = %s }]\n"
                .formatted(name, AccessPolicy.hashToken("secret-of-" + name), expiry);
        CLIENT_TABLES.add(table);
        writeAccessFile();
        for (LocalNode reloading : cluster.getNodes()) {
            try (EtcdCaller etcd = new EtcdCaller(reloading.getEtcdAddress(), caFile, files, token)) {
                Polling.waitUntil(
                        "the reload", TIMEOUT, () -> etcd.readKey("orders").waitForCode() == Status.Code.OK);
            }
        }
        try (ViewstampClient client = openClient(files, token);
                RawConnection raw = connectRaw(files);
                RawConnection unaffected = connectAs("reader");
                EtcdCaller etcd = new EtcdCaller(node.getEtcdAddress(), caFile, files, token)) {
            assertThat(raw.sendHello(Hello.newBuilder().setAccessToken(token)).hasFailure())
                    .isFalse();
            Watch watch = client.getNamespace("orders").watch("", _ -> {});
            EtcdCaller.Call<Etcd.WatchResponse> etcdWatch = etcd.watchKey("orders");
            assertThat(etcdWatch.firstResponse().join().getCreated()).isTrue();

            switch (name) {
                case "revocation" -> revokeCertificate(files);
                case "removal" -> CLIENT_TABLES.remove(table);
                case "restriction" -> CLIENT_TABLES.set(CLIENT_TABLES.indexOf(table), table.replace("orders", "other"));
                default -> {}
            }
            writeAccessFile();

            assertClosed(raw::readFrame);
            assertThat(etcdWatch.waitForCode()).isEqualTo(Status.Code.UNAVAILABLE);
            assertThat(etcd.readKey("orders").waitForCode()).isNotEqualTo(Status.Code.OK);
            if (name.equals("restriction")) {
                assertThatThrownBy(watch.whenEnded()::join).hasMessageContaining("no read right");
            }
            Namespace orders = client.getNamespace("orders").withTimeout(Duration.ofSeconds(1));
            Polling.waitUntil(
                    "the primary to refuse the client",
                    TIMEOUT,
                    () -> orders.getAsync("key")
                            .handle((_, failure) ->
                                    failure != null && !failure.getMessage().contains("no response"))
                            .join());
            Request.Builder ping = Request.newBuilder();
            ping.getPingBuilder();
            assertThat(unaffected.callNode(ping).hasPing()).isTrue();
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

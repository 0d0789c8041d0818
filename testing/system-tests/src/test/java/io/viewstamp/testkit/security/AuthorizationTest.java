package io.viewstamp.testkit.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.grpc.Status;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.NamespaceNotFoundException;
import io.viewstamp.client.Session;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardSetAdmin;
import io.viewstamp.client.ShardSetOverview;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.WatchEvent;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.ImportKeysRequest;
import io.viewstamp.protocol.NamespaceName;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.SessionInfo;
import io.viewstamp.protocol.SessionSecrets;
import io.viewstamp.protocol.SetLockWaitRequest;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.etcd.EtcdClient;
import io.viewstamp.testsupport.ExpectedFailure;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What the rights of a valid credential allow, on every listener. */
class AuthorizationTest extends SecuredClusterFixture {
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
        assertThat(anonymous.getPath("/live")).isEqualTo(new HttpCaller.Reply(200, ""));
        Polling.waitUntil(
                "readiness", TIMEOUT, () -> anonymous.getPath("/ready").equals(new HttpCaller.Reply(200, "")));
    }

    /** The node passes one buffer to the TLS handlers of all these connections. */
    @Test
    void largeEventReachesEachReaderIntactOverTls() throws Exception {
        byte[] value = new byte[300_000];
        new Random(1).nextBytes(value);
        BlockingQueue<WatchEvent> events = new LinkedBlockingQueue<>();
        try (ViewstampClient reader = openClient("reader");
                ViewstampClient writer = openClient("writer")) {
            for (int index = 0; index < 20; index++) {
                (index % 2 == 0 ? reader : writer).getNamespace("orders").watch(KeyRange.key("large"), 0, events::add);
            }
            writer.getNamespace("orders").put("large", value);
            Polling.waitUntil("all events", TIMEOUT, () -> events.size() == 20);
            assertThat(events)
                    .allMatch(event -> Arrays.equals(event.entry().value().toByteArray(), value));
        }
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
                Command statement = Command.newBuilder()
                        .setSetLockWait(SetLockWaitRequest.getDefaultInstance())
                        .build();
                assertThatThrownBy(() -> client.getNamespace("orders")
                                .getRaw()
                                .execute(statement)
                                .join())
                        .hasMessageContaining("no admin right");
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

    @Test
    void processNumberNeedsTheWriteRight() throws Exception {
        Request.Builder request = Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder()
                        .setAllocateProcessNumber(NamespaceName.newBuilder().setNamespace("orders")));
        try (RawConnection reader = connectAs("reader");
                RawConnection writer = connectAs("writer")) {
            assertThat(reader.callNode(request).getFailure().getCode()).isEqualTo(FailureCode.PERMISSION_DENIED);
            assertThat(writer.callNode(request).getAdmin().getProcessNumber()).isPositive();
        }
    }

    @Test
    void reportOfAnExitNeedsNoRightButTheNameAndTheGroupId() throws Exception {
        ByteString secret = ByteString.copyFromUtf8("secret");
        Command.Builder opening = Command.newBuilder();
        opening.getOpenSessionBuilder()
                .setTtlMillis(600_000)
                .setSecretHash(ByteString.copyFrom(SessionSecrets.computeHash(secret)));
        SessionInfo session = cluster.getClient()
                .getNamespace("secrets")
                .getRaw()
                .execute(opening.build())
                .join()
                .getSession();
        Request.Builder report = Request.newBuilder().setGroupId(secretsGroupId);
        report.getReportExitBuilder()
                .setNamespace("orders")
                .setGroupId(secretsGroupId)
                .setSecret(secret)
                .getSessionBuilder()
                .setSessionId(session.getSessionId())
                .setGeneration(session.getGeneration());
        try (RawConnection raw = connectAs("reader");
                ViewstampClient agent = openClient("reader")) {
            assertThat(raw.callNode(report).getFailure().getCode()).isEqualTo(FailureCode.PERMISSION_DENIED);
            Request.Builder resolve = Request.newBuilder();
            resolve.getResolveBuilder().setNamespace("secrets").setKnownGroupId(ordersGroupId);
            assertThat(raw.callNode(resolve).getFailure().getCode()).isEqualTo(FailureCode.PERMISSION_DENIED);

            report.getReportExitBuilder().setNamespace("secrets");
            Namespace secrets = agent.getNamespace("secrets");
            assertThat(secrets.getRaw()
                            .call(report.build())
                            .join()
                            .getReportExit()
                            .getEnded())
                    .isTrue();
            assertFailure(() -> secrets.get("key"), FailureCode.PERMISSION_DENIED, "no read right");
        }
    }

    @Test
    @ExpectedFailure("an agent presents only a name and a group id, and needs a refusal if they do not belong together")
    void resolveWithoutARightDoesNotConfirmAName() throws Exception {
        try (RawConnection raw = connectAs("reader")) {
            Request.Builder resolve = Request.newBuilder();
            resolve.getResolveBuilder().setNamespace("absent").setKnownGroupId(secretsGroupId);
            Response.BodyCase wrongGuess = raw.callNode(resolve).getBodyCase();
            resolve.getResolveBuilder().setNamespace("secrets");

            assertThat(raw.callNode(resolve).getBodyCase()).isEqualTo(wrongGuess);
        }
    }

    /** A worker of another cluster can register such a session with the same agent. */
    @Test
    void reportWithTheGroupIdOfAnotherNamespaceDoesNotMisrouteLaterReports() throws Exception {
        try (ViewstampClient agent = openClient("owner")) {
            Namespace orders = agent.getNamespace("orders");
            Request.Builder report = Request.newBuilder();
            report.getReportExitBuilder().setNamespace("orders").setGroupId(secretsGroupId);
            orders.getRaw()
                    .call(report.build())
                    .exceptionally(_ -> Response.getDefaultInstance())
                    .join();

            report.getReportExitBuilder().setGroupId(ordersGroupId);
            assertThat(orders.getRaw().call(report.build()).join().hasReportExit())
                    .isTrue();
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
                    if (!Set.of("status", "allocate_process_number").contains(field.getName())) {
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
        if (field.getJavaType() != FieldDescriptor.JavaType.MESSAGE) {
            builder.setField(field, field.getDefaultValue());
            return builder;
        }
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
            assertThat(reader.getAdmin()
                            .call(AdminRequest.newBuilder().setListNamespaces(Empty.getDefaultInstance()))
                            .getNamespaces()
                            .getIncompleteReason())
                    .contains("no read right");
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
                        .map(EtcdClient.Call::waitForCode)
                        .containsOnly(Status.Code.OK);
                assertThat(List.of(
                                reader.writeKey("orders"),
                                reader.startCall(EtcdMethods.TXN, "orders", nestedPut.build()),
                                writer.readKey("secrets"),
                                writer.readKey("absent"),
                                writer.writeKey("secrets"),
                                writer.watchKey("secrets"),
                                writer.startCall(EtcdMethods.STATUS, "secrets", Etcd.NoFields.getDefaultInstance())))
                        .map(EtcdClient.Call::waitForCode)
                        .containsOnly(Status.Code.PERMISSION_DENIED);
            }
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
}

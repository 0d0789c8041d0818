package io.viewstamp.testkit.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.security.ClientTls;
import io.viewstamp.testkit.cluster.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The three nodes append to one audit file. */
class AuditTest extends SecuredClusterFixture {
    private static final String VALUE = "secret-value";

    /** Returns the only record that contains {@code text}, apart from repetitions on other nodes. */
    private static JsonNode waitForRecord(String text) throws IOException {
        Path file = directory.resolve("audit.log");
        Polling.waitUntilAsserted(TIMEOUT, () -> assertThat(file).content().contains(text));
        assertThat(file).content().doesNotContain(VALUE);
        List<JsonNode> records = new ArrayList<>();
        for (String line : Files.readAllLines(file)) {
            if (line.contains(text)) {
                records.add(((ObjectNode) new ObjectMapper().readTree(line)).remove(List.of("time", "address")));
            }
        }
        assertThat(Set.copyOf(records)).hasSize(1);
        return records.getFirst();
    }

    private static boolean isInNodeLog(String text) {
        return cluster.getNodes().stream()
                .flatMap(logged -> logged.readLogLines().stream())
                .anyMatch(line -> line.contains("Audit: ") && line.contains(text));
    }

    private static List<String> getFields(JsonNode record, String... names) {
        return Stream.of(names).map(name -> record.at("/" + name).asText()).toList();
    }

    @Test
    void nativeChangesAreRecordedWithTheirPrincipalAlsoIfRefused() throws IOException {
        try (ViewstampClient writer = openClient("writer");
                ViewstampClient owner = openClient("owner")) {
            long revision = writer.getNamespace("orders").put("plain\nkey", VALUE);
            assertThat(getFields(
                            waitForRecord("plain\\nkey"), "principal", "namespace", "operation", "result", "revision"))
                    .containsExactly("writer", "orders", "put", "ok", Long.toString(revision));
            writer.getNamespace("orders").delete(KeyRange.prefix("native/"));
            assertThat(getFields(waitForRecord("native/"), "principal", "changes/0/type", "changes/0/range_end"))
                    .containsExactly("writer", "delete", "native0");

            owner.getAdmin().createNamespace("owned", 3);
            assertThat(getFields(waitForRecord("\\\"owned\\\""), "principal", "operation", "result"))
                    .containsExactly("owner", "create_namespace", "ok");
            assertFailure(() -> writer.getAdmin().setQuota("orders", 424242), FailureCode.PERMISSION_DENIED, "admin");
            assertThat(getFields(waitForRecord("quota_bytes: 424242"), "principal", "namespace", "result"))
                    .containsExactly("writer", "orders", "permission_denied");
        }
        Polling.waitUntil(
                "the node's log",
                TIMEOUT,
                () -> isInNodeLog("native/") && isInNodeLog("owned") && isInNodeLog("424242"));
        assertThat(isInNodeLog("plain")).isFalse();
    }

    /** The client sends no write before its registration has succeeded. */
    @Test
    void deniedDeletionOfAReaderIsRecordedAsItsRegistration() throws IOException {
        try (ViewstampClient reader = openClient("reader")) {
            assertFailure(
                    () -> reader.getNamespace("orders").delete(KeyRange.prefix("denied/")),
                    FailureCode.PERMISSION_DENIED,
                    "write");
        }
        String principalField = "\"principal\":\"reader\"";
        assertThat(getFields(waitForRecord(principalField), "namespace", "operation", "result"))
                .containsExactly("orders", "register_client", "permission_denied");
        Polling.waitUntil("the node's log", TIMEOUT, () -> isInNodeLog(principalField));
    }

    @Test
    void deniedEtcdDeletionOfAReaderIsRecorded() throws IOException {
        Etcd.DeleteRangeRequest deletion = Etcd.DeleteRangeRequest.newBuilder()
                .setKey(ByteString.copyFromUtf8("monitored/"))
                .setRangeEnd(ByteString.copyFromUtf8("monitored0"))
                .build();
        try (EtcdCaller caller = new EtcdCaller(node.getEtcdAddress(), caFile, null, MONITOR_TOKEN)) {
            assertThat(caller.startCall(EtcdMethods.DELETE_RANGE, "orders", deletion)
                            .waitForCode())
                    .isEqualTo(Status.Code.PERMISSION_DENIED);
        }
        assertThat(getFields(waitForRecord("monitored/"), "principal", "operation", "result"))
                .containsExactly("monitor", "DeleteRange", "permission_denied");
    }

    @Test
    void etcdDeletionIsRecordedOnceUnderItsCallerAfterARotation() throws IOException {
        waitForRecord("\\\"secrets\\\"");
        Files.move(directory.resolve("audit.log"), directory.resolve("audit.log.1"));
        Etcd.TxnRequest.Builder txn = Etcd.TxnRequest.newBuilder();
        txn.addSuccessBuilder().getPutBuilder().setKey(EtcdCaller.KEY).setValue(ByteString.copyFromUtf8(VALUE));
        txn.addSuccessBuilder()
                .getDeleteRangeBuilder()
                .setKey(ByteString.copyFromUtf8("etcd/"))
                .setRangeEnd(ByteString.copyFromUtf8("etcd0"));
        try (EtcdCaller caller = new EtcdCaller(node.getEtcdAddress(), caFile, null, WRITER_TOKEN)) {
            assertThat(caller.startCall(EtcdMethods.TXN, "orders", txn.build()).waitForCode())
                    .isEqualTo(Status.Code.OK);
        }
        assertThat(getFields(
                        waitForRecord("etcd/"),
                        "principal",
                        "api",
                        "namespace",
                        "operation",
                        "result",
                        "changes/0/key"))
                .containsExactly("writer", "etcd", "orders", "Txn", "ok", "key");
        Polling.waitUntil("the node's log", TIMEOUT, () -> isInNodeLog("etcd/"));
    }

    @Test
    void clientCannotAvoidTheLogByClaimingToBeAGateway() throws IOException {
        try (ViewstampClient writer = createBuilder()
                .tls(ClientTls.loadFiles(credentials.getFiles(toClient("n1"))))
                .gateway()
                .build()) {
            writer.getNamespace("orders").delete(KeyRange.prefix("claimed/"));
        }
        assertThat(waitForRecord("claimed/").get("principal").asText()).isEqualTo("n1");
    }
}

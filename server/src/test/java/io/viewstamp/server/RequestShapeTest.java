package io.viewstamp.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnknownFieldSet;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that protobuf accepts, but whose nesting or element count would harm other clients. */
class RequestShapeTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, 0x1234, 1, 1, 1);
        try (WireConnection connection = connectToBackup()) {
            TestCluster.waitUntil("the backup forwards writes", () -> {
                try {
                    return callNode(connection, cluster.createPut("key", "")).hasWrite();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    private static WireConnection connectToBackup() throws IOException {
        WireConnection connection = WireConnection.open(cluster.findBackups().getFirst().port);
        connection.exchangeHello(WireConnection.CLIENT_HELLO.toBuilder()
                .setFeatureLevel(FeatureLevel.CURRENT)
                .build());
        return connection;
    }

    /** Skips route notices. */
    private static Response callNode(WireConnection connection, Request.Builder request) throws IOException {
        Response response = connection.call(request);
        while (response.getId() == 0) {
            response = connection.readResponse();
        }
        return response;
    }

    private static UnknownFieldSet nestUnknownFields(int depth) {
        return depth == 0
                ? UnknownFieldSet.getDefaultInstance()
                : UnknownFieldSet.newBuilder()
                        .addField(
                                999,
                                UnknownFieldSet.Field.newBuilder()
                                        .addGroup(nestUnknownFields(depth - 1))
                                        .build())
                        .build();
    }

    @Test
    void unknownFieldsAtTheParsersLimitAreNotPassedOn() throws IOException {
        for (int depth = 97; depth <= 99; depth++) {
            try (WireConnection connection = connectToBackup()) {
                Request.Builder put = cluster.createPut("key", "value");
                put.getWriteBuilder().setUnknownFields(nestUnknownFields(depth));
                assertThat(callNode(connection, put).getBodyCase()).isEqualTo(Response.BodyCase.WRITE);
            }
            for (TestNode node : cluster.nodes) {
                try (WireConnection connection = WireConnection.openClient(node.port)) {
                    Request.Builder list = Request.newBuilder();
                    list.getAdminBuilder()
                            .setUnknownFields(nestUnknownFields(depth))
                            .getListNamespacesBuilder();
                    assertThat(connection.call(list).getAdmin().hasNamespaces()).isTrue();
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {17, 48, 49, 50, 200})
    void deepTransactionFailsAndItsConnectionSurvives(int depth) throws IOException {
        TxnRequest.Builder txn = TxnRequest.newBuilder().addCompares(Compare.getDefaultInstance());
        for (int level = 1; level < depth; level++) {
            txn = TxnRequest.newBuilder().addSuccess(TxnOperation.newBuilder().setTxn(txn));
        }
        assertRefused(txn, "transaction depth");
    }

    @Test
    void requestOfEmptyElementsIsRefusedWithoutBeingParsed() throws IOException {
        assertRefused(
                TxnRequest.newBuilder().addAllCompares(Collections.nCopies(700_000, Compare.getDefaultInstance())),
                "element count");
    }

    private static void assertRefused(TxnRequest.Builder txn, String expectedMessage) throws IOException {
        Request.Builder request = cluster.createPut("key", "");
        request.getWriteBuilder().getCommandBuilder().setTxn(txn);
        try (WireConnection connection = connectToBackup()) {
            Failure failure = callNode(connection, request).getFailure();
            assertThat(failure.getCode()).isEqualTo(FailureCode.LIMIT_EXCEEDED);
            assertThat(failure.getMessage()).contains(expectedMessage);
            assertThat(callNode(connection, cluster.createPut("key", "")).hasWrite())
                    .isTrue();
        }
    }
}

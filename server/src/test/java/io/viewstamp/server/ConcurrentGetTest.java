package io.viewstamp.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Gets on every loop of every member, while a writer overwrites their records in place. */
class ConcurrentGetTest {
    private static final int LOOP_COUNT = 3;
    private static final int KEY_COUNT = 7;
    private static final int VERSION_COUNT = 60;

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, 1, LOOP_COUNT, LOOP_COUNT, LOOP_COUNT);
        Request.Builder info =
                Request.newBuilder().setGroupId(cluster.groupId).setGetNamespaceInfo(Empty.getDefaultInstance());
        TestCluster.waitUntil(
                "backups may serve",
                () -> cluster.callUntilSuccess(info).getGetNamespaceInfo().getFeatureLevel() == FeatureLevel.CURRENT);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    private static WireConnection openClient(TestNode node) throws IOException {
        WireConnection connection = WireConnection.open(node.port);
        connection.exchangeHello(WireConnection.CLIENT_HELLO.toBuilder()
                .setFeatureLevel(FeatureLevel.CURRENT)
                .build());
        return connection;
    }

    /** The records of the last keys are too large to be overwritten. */
    private static String createValue(int keyIndex, long version) {
        return "%04d:%d ".formatted(version, keyIndex).repeat(1 + 35 * keyIndex);
    }

    private static Response readResult(WireConnection connection, List<Route> notices) throws IOException {
        Response response = connection.readResponse();
        for (; response.hasRouteChange(); response = connection.readResponse()) {
            notices.add(response.getRouteChange());
        }
        return response;
    }

    @Test
    void getReturnsAWholeValueThatIsAtLeastAsNewAsTheLastAcknowledgedOne() throws Exception {
        AtomicLongArray acknowledgedVersions = new AtomicLongArray(KEY_COUNT);
        writeVersion(1, acknowledgedVersions);
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            List<Future<List<Route>>> readers = new ArrayList<>();
            for (TestNode node : cluster.nodes) {
                // Consecutive connections go to different loops.
                for (int loopIndex = 0; loopIndex < LOOP_COUNT; loopIndex++) {
                    WireConnection connection = openClient(node);
                    readers.add(threads.submit(() -> readUntilLastVersion(connection, acknowledgedVersions)));
                }
            }
            for (int version = 2; version <= VERSION_COUNT; version++) {
                writeVersion(version, acknowledgedVersions);
            }
            for (Future<List<Route>> reader : readers) {
                assertThat(reader.get(1, TimeUnit.MINUTES)).as("route notices").isNotEmpty();
            }
        } finally {
            threads.shutdownNow();
        }
    }

    private static void writeVersion(long version, AtomicLongArray acknowledgedVersions) {
        for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
            cluster.put("key" + keyIndex, createValue(keyIndex, version));
            acknowledgedVersions.set(keyIndex, version);
        }
    }

    private static List<Route> readUntilLastVersion(WireConnection connection, AtomicLongArray acknowledgedVersions)
            throws IOException {
        record Expectation(int keyIndex, long minVersion) {}
        Map<Long, Expectation> expectationsById = new HashMap<>();
        List<Route> notices = new ArrayList<>();
        try (connection) {
            for (long version = 0; version < VERSION_COUNT && !Thread.interrupted(); ) {
                for (int count = 0; count < 100; count++) {
                    Expectation expected =
                            new Expectation(count % KEY_COUNT, acknowledgedVersions.get(count % KEY_COUNT));
                    expectationsById.put(
                            connection.sendRequest(cluster.createGet("key" + expected.keyIndex())), expected);
                }
                while (!expectationsById.isEmpty()) {
                    Response response = readResult(connection, notices);
                    Expectation expected = expectationsById.remove(response.getId());
                    if (response.getFailure().getCode() == FailureCode.NOT_PRIMARY) {
                        continue;
                    }
                    KeyValue keyValue = response.getRange().getKeyValues(0);
                    String value = keyValue.getValue().toStringUtf8();
                    version = Long.parseLong(value.substring(0, 4));
                    assertThat(value).isEqualTo(createValue(expected.keyIndex(), version));
                    assertThat(version).isGreaterThanOrEqualTo(expected.minVersion());
                    assertThat(keyValue.getModRevision())
                            .isLessThanOrEqualTo(response.getRange().getRevision());
                }
            }
        }
        return notices;
    }

    @Test
    void connectionWithGetsAndWritesReceivesEachRouteOnceAndBeforeItsFirstResult() throws IOException {
        List<Route> notices = new ArrayList<>();
        try (WireConnection connection = openClient(cluster.findPrimary())) {
            for (Request.Builder request : List.of(
                    cluster.createGet("other"), cluster.createPut("other", "value"), cluster.createGet("other"))) {
                connection.sendRequest(request);
                readResult(connection, notices);
                assertThat(notices).isNotEmpty().doesNotHaveDuplicates();
            }
        }
    }

    @Test
    void everyGetOfAFailedBatchReceivesTheFailureAndAnInvalidKeyFailsAlone() throws IOException {
        try (WireConnection connection = openClient(cluster.findPrimary())) {
            Map<Long, FailureCode> expectedCodes = new HashMap<>();
            for (int count = 0; count < 50; count++) {
                expectedCodes.put(
                        connection.sendRequest(cluster.createGet("other").setGroupId(999)), FailureCode.NOT_PRIMARY);
                expectedCodes.put(connection.sendRequest(cluster.createGet("")), FailureCode.INVALID_ARGUMENT);
                expectedCodes.put(connection.sendRequest(cluster.createGet("other")), FailureCode.forNumber(0));
            }
            while (!expectedCodes.isEmpty()) {
                Response response = readResult(connection, new ArrayList<>());
                assertThat(response.getFailure().getCode()).isEqualTo(expectedCodes.remove(response.getId()));
            }
        }
    }
}

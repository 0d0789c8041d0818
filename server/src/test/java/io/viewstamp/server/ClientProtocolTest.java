package io.viewstamp.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.PeerHello;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.RouteMember;
import io.viewstamp.protocol.WatchRequest;
import io.viewstamp.server.api.ControlPlane;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a healthy cluster does with correct and incorrect input. */
class ClientProtocolTest {
    private static final long CLUSTER_ID = 0x1234;
    private static final byte[] GARBAGE = {-1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1};

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, CLUSTER_ID, 2, 2, 2);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    private static Request.Builder createPing() {
        return Request.newBuilder().setPing(Empty.getDefaultInstance());
    }

    @Test
    void silentConnectionsDoNotBlockAClient() throws IOException {
        int port = getPort();
        List<WireConnection> silent = new ArrayList<>();
        try {
            while (silent.size() < 2200) {
                silent.add(WireConnection.open(port));
            }
            try (WireConnection client = WireConnection.openClient(port)) {
                assertThat(client.call(createPing()).hasPing()).isTrue();
            }
            assertThatThrownBy(() -> silent.getFirst().exchangeHello(Hello.getDefaultInstance()))
                    .isInstanceOf(IOException.class);
        } finally {
            for (WireConnection connection : silent) {
                connection.close();
            }
        }
    }

    private static int getPort() {
        return cluster.findPrimary().port;
    }

    private static String getRefusal(Hello.Builder hello) throws IOException {
        try (WireConnection connection = WireConnection.open(getPort())) {
            Failure failure = connection.exchangeHello(hello.build()).getFailure();
            assertThat(failure.getCode()).isEqualTo(FailureCode.HANDSHAKE_MISMATCH);
            assertThat(connection.isClosedByRemote()).isTrue();
            return failure.getMessage();
        }
    }

    @Test
    void peerBelowThePreviousFeatureLevelIsRefusedWithTheRemedy() throws IOException {
        for (int featureLevel : List.of(0, 2)) {
            for (PeerHello.Purpose purpose : List.of(PeerHello.Purpose.CONTROL, PeerHello.Purpose.REPLICATION)) {
                PeerHello.Builder peer = PeerHello.newBuilder()
                        .setNodeName("n9")
                        .setAdvertisedAddress(TestNode.formatAddress(getPort()))
                        .setPurpose(purpose);
                assertThat(getRefusal(WireConnection.CLIENT_HELLO.toBuilder()
                                .setClusterId(CLUSTER_ID)
                                .setFeatureLevel(featureLevel)
                                .setPeer(peer)))
                        .contains("node n9 has feature_level=" + Math.max(1, featureLevel), "0.3.0", "stop all nodes");
            }
        }
    }

    @Test
    void handshakeNamesBothSidesOfAMismatch() throws IOException {
        Hello hello = WireConnection.CLIENT_HELLO;
        assertThat(getRefusal(hello.toBuilder().setProtocolVersion(77))).contains("protocol_version=1", "77");
        assertThat(getRefusal(hello.toBuilder().setClusterId(0x5678))).contains("1234", "5678");
        assertThat(getRefusal(hello.toBuilder().setExpectedNodeName("n9\nforged")))
                .contains(cluster.findPrimary().name, "n9?forged");
    }

    @Test
    void backupRedirectsToThePrimary() throws IOException {
        TestNode primary = cluster.findPrimary();
        try (WireConnection connection =
                WireConnection.openClient(cluster.findBackups().getFirst().port)) {
            Failure failure = connection.call(cluster.createGet("key")).getFailure();
            assertThat(failure.getCode()).isEqualTo(FailureCode.NOT_PRIMARY);
            assertThat(failure.getRoute().getPrimary()).isEqualTo(primary.name);
            assertThat(failure.getRoute().getMembersList())
                    .extracting(RouteMember::getAddress)
                    .contains(TestNode.formatAddress(primary.port));
            Response located = connection.call(
                    Request.newBuilder().setGroupId(cluster.groupId).setLocatePrimary(Empty.getDefaultInstance()));
            assertThat(located.getRoute().getPrimary()).isEqualTo(primary.name);
        }
    }

    @Test
    void clientCannotAddressTheCatalog() throws IOException {
        long catalogId = cluster.findPrimary().reports.keySet().stream()
                .filter(ControlPlane::isCatalogGroup)
                .findAny()
                .orElseThrow();
        for (TestNode node : cluster.nodes) {
            try (WireConnection connection = WireConnection.openClient(node.port)) {
                Response response =
                        connection.call(cluster.createPut("key", "value").setGroupId(catalogId));
                assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.INVALID_ARGUMENT);
            }
        }
    }

    @Test
    void malformedInputClosesOnlyItsOwnConnection() throws IOException {
        int port = getPort();
        try (WireConnection healthy = WireConnection.openClient(port);
                WireConnection http = WireConnection.open(port);
                WireConnection badHello = WireConnection.open(port);
                WireConnection badRequest = WireConnection.openClient(port);
                WireConnection badPeer = WireConnection.open(port)) {
            http.sendBytes("GET /index.html HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            badHello.sendFrame(GARBAGE);
            badRequest.sendFrame(GARBAGE);
            PeerHello.Builder peer = PeerHello.newBuilder()
                    .setNodeName("n9")
                    .setAdvertisedAddress(TestNode.formatAddress(port))
                    .setPurpose(PeerHello.Purpose.REPLICATION);
            Hello peerHello = WireConnection.CLIENT_HELLO.toBuilder()
                    .setClusterId(CLUSTER_ID)
                    .setFeatureLevel(FeatureLevel.MIN_SUPPORTED)
                    .setPeer(peer)
                    .build();
            assertThat(badPeer.exchangeHello(peerHello).hasFailure()).isFalse();
            badPeer.sendFrame(GARBAGE);
            for (WireConnection connection : List.of(http, badHello, badRequest, badPeer)) {
                assertThat(connection.isClosedByRemote()).isTrue();
            }
            assertThat(healthy.call(createPing()).hasPing()).isTrue();
        }
    }

    @Test
    void oversizedRequestFailsAndTheConnectionSurvives() throws IOException {
        try (WireConnection connection = WireConnection.openClient(getPort())) {
            long requestId = connection.sendRequest(cluster.createPut("big", "x".repeat(2 * Limits.MAX_REQUEST_BYTES)));
            Response response = connection.readResponse();
            assertThat(response.getId()).isEqualTo(requestId);
            assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.LIMIT_EXCEEDED);
            assertThat(connection.call(createPing()).hasPing()).isTrue();
        }
    }

    @Test
    void clientThatDoesNotReadGetsOneResponsePerRequestLater() throws IOException {
        cluster.put("large", "x".repeat(500_000));
        int requestCount = 200;
        try (WireConnection connection = WireConnection.openClient(getPort())) {
            for (int index = 0; index < requestCount; index++) {
                connection.sendRequest(cluster.createGet("large"));
            }
            assertThat(cluster.get("large")).hasSize(500_000);
            Set<Long> completedIds = new HashSet<>();
            int overloadedCount = 0;
            for (int index = 0; index < requestCount; index++) {
                Response response = connection.readResponse();
                completedIds.add(response.getId());
                if (!response.hasRange()) {
                    assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.OVERLOADED);
                    assertThat(response.getFailure().getRetryDelayMillis()).isPositive();
                    overloadedCount++;
                }
            }
            assertThat(completedIds).hasSize(requestCount);
            assertThat(overloadedCount).isBetween(1, requestCount - 1);
            assertThat(connection.call(createPing()).hasPing()).isTrue();
        }
    }

    @Test
    void pausedWatchResumesWhenTheClientReads() throws IOException {
        // Consecutive connections go to different loops, and only one of those is the group's.
        int port = getPort();
        try (WireConnection first = WireConnection.openClient(port);
                WireConnection second = WireConnection.openClient(port)) {
            WatchRequest watch = WatchRequest.newBuilder()
                    .setKey(ByteString.copyFromUtf8("watched/"))
                    .setRangeEnd(ByteString.copyFromUtf8("watched0"))
                    .build();
            for (WireConnection connection : List.of(first, second)) {
                assertThat(connection
                                .call(Request.newBuilder()
                                        .setGroupId(cluster.groupId)
                                        .setWatch(watch))
                                .hasWatch())
                        .isTrue();
            }
            List<String> keys = LongStream.range(0, 100)
                    .mapToObj(index -> "watched/" + index)
                    .toList();
            keys.forEach(key -> cluster.put(key, "x".repeat(100_000)));
            for (WireConnection connection : List.of(first, second)) {
                List<String> watchedKeys = new ArrayList<>();
                while (watchedKeys.size() < keys.size()) {
                    Response response = connection.readResponse();
                    assertThat(response.hasWatch())
                            .as("%s", response.getFailure())
                            .isTrue();
                    response.getWatch()
                            .getEventsList()
                            .forEach(event ->
                                    watchedKeys.add(event.getKeyValue().getKey().toStringUtf8()));
                }
                assertThat(watchedKeys).isEqualTo(keys);
            }
        }
    }
}

package io.viewstamp.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.InitRequest;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ResolveRequest;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Write;
import io.viewstamp.replication.ReplicaReport;
import io.viewstamp.replication.ReplicaStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** An initialized cluster in this JVM, and requests to its namespace "default". */
final class TestCluster implements AutoCloseable {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** Bound but not listening: the kernel gives their ports to no other socket, and a node can still bind them. */
    private static final List<Socket> PORT_RESERVATIONS = new CopyOnWriteArrayList<>();

    final List<TestNode> nodes = new ArrayList<>();
    final long groupId;
    private TestNode primary;

    /** Starts one node for each loop count. */
    TestCluster(Path directory, long clusterId, int... loopCounts) throws IOException {
        List<Integer> ports = new ArrayList<>();
        while (ports.size() < loopCounts.length) {
            ports.add(findFreePort());
        }
        List<String> seeds = ports.stream().map(TestNode::formatAddress).toList();
        for (int index = 0; index < loopCounts.length; index++) {
            String name = "n" + (index + 1);
            nodes.add(new TestNode(name, ports.get(index), directory.resolve(name), seeds, loopCounts[index]));
            nodes.getLast().start();
        }
        try (WireConnection connection = WireConnection.openClient(ports.getFirst())) {
            Response initialized = connection.call(Request.newBuilder()
                    .setAdmin(AdminRequest.newBuilder()
                            .setTimeoutMillis(30_000)
                            .setInit(InitRequest.newBuilder()
                                    .addAllEndpoints(seeds)
                                    .setClusterId(clusterId))));
            assertThat(initialized.hasAdmin()).as("%s", initialized).isTrue();
        }
        groupId = callUntilSuccess(Request.newBuilder()
                        .setResolve(ResolveRequest.newBuilder().setNamespace("default")))
                .getRoute()
                .getGroupId();
        nodes.forEach(this::waitUntilNormal);
    }

    static int findFreePort() {
        try {
            Socket reservation = new Socket();
            PORT_RESERVATIONS.add(reservation);
            reservation.setReuseAddress(true);
            reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            return reservation.getLocalPort();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void waitUntil(String description, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - startNanos)
                    .as("nanoseconds until " + description)
                    .isLessThan(TIMEOUT_NANOS);
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
    }

    void waitUntilNormal(TestNode node) {
        waitUntil(node.name + " is normal", () -> {
            ReplicaReport report = node.reports.get(groupId);
            return report != null && report.status() == ReplicaStatus.NORMAL;
        });
    }

    /** Tries every node in turn, so the request must be idempotent. */
    Response callUntilSuccess(Request.Builder request) {
        long startNanos = System.nanoTime();
        for (int attempt = Math.max(0, nodes.indexOf(primary)); ; attempt++) {
            TestNode node = nodes.get(attempt % nodes.size());
            Object failure;
            try (WireConnection connection = WireConnection.openClient(node.port)) {
                Response response = connection.call(request);
                if (!response.hasFailure()) {
                    primary = node;
                    return response;
                }
                failure = response;
            } catch (IOException e) {
                failure = e;
            }
            assertThat(System.nanoTime() - startNanos)
                    .as("last failure: %s", failure)
                    .isLessThan(TIMEOUT_NANOS);
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
        }
    }

    Request.Builder createPut(String key, String value) {
        PutRequest.Builder put =
                PutRequest.newBuilder().setKey(ByteString.copyFromUtf8(key)).setValue(ByteString.copyFromUtf8(value));
        return Request.newBuilder()
                .setGroupId(groupId)
                .setWrite(Write.newBuilder().setCommand(Command.newBuilder().setPut(put)));
    }

    Request.Builder createGet(String key) {
        return Request.newBuilder()
                .setGroupId(groupId)
                .setRange(RangeRequest.newBuilder().setKey(ByteString.copyFromUtf8(key)));
    }

    void put(String key, String value) {
        callUntilSuccess(createPut(key, value));
    }

    String get(String key) {
        return callUntilSuccess(createGet(key))
                .getRange()
                .getKeyValues(0)
                .getValue()
                .toStringUtf8();
    }

    TestNode findPrimary() {
        callUntilSuccess(createGet("any"));
        return primary;
    }

    List<TestNode> findBackups() {
        TestNode current = findPrimary();
        return nodes.stream().filter(node -> !node.equals(current)).toList();
    }

    @Override
    public void close() {
        nodes.forEach(TestNode::stop);
        for (TestNode node : nodes) {
            assertThat(node.replicaFailures).isEmpty();
            assertThat(node.internalErrors).isEmpty();
            assertThat(node.exitMessages).isEmpty();
        }
    }
}

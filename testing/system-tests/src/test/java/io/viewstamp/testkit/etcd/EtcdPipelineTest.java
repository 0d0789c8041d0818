package io.viewstamp.testkit.etcd;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.viewstamp.etcd.EtcdAddress;
import io.viewstamp.etcd.EtcdDomain;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.EtcdOptions;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.etcd.server.EtcdServer;
import io.viewstamp.protocol.ConnectionBudget;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.HelloReply;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Write;
import io.viewstamp.security.AuditLog;
import io.viewstamp.testkit.cluster.PortAllocator;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** gRPC calls through the real etcd listener and its embedded client, to a mock primary that decides each write's outcome. */
@Timeout(120)
class EtcdPipelineTest {
    private static final ByteString LARGE_VALUE = ByteString.copyFrom(new byte[20_000]);

    private final AtomicLong lastClientId = new AtomicLong();
    private final List<Write> executedWrites = new CopyOnWriteArrayList<>();
    private final Map<Long, FailureCode> refusalsByClientId = new ConcurrentHashMap<>();
    private final CompletableFuture<Write> firstRefusedWrite = new CompletableFuture<>();
    private final PortAllocator ports = new PortAllocator();
    private ServerSocket primary;
    private EtcdServer server;
    private EtcdClient client;

    @BeforeEach
    void startServers() throws IOException {
        primary = new ServerSocket(0, 16, InetAddress.ofLiteral("127.0.0.1"));
        Thread.ofPlatform().daemon().start(this::serveConnection);
        String address = "127.0.0.1:" + ports.allocatePort();
        server = EtcdServer.start(new EtcdOptions(
                "n1",
                "127.0.0.1:" + primary.getLocalPort(),
                List.of(EtcdAddress.parse(address)),
                EtcdDomain.NONE,
                1,
                new ResourceBudget("buffer_bytes", "n1", 64 << 20),
                new ConnectionBudget(new ResourceBudget("connections", "n1", 1000)),
                null,
                AuditLog.NONE));
        client = new EtcdClient(address, "orders");
    }

    @AfterEach
    void stopServers() throws IOException {
        client.close();
        server.close();
        primary.close();
        ports.close();
    }

    @Test
    void delayedLargePutBlocksNoWriteOfAnotherClass() {
        client.put("large", LARGE_VALUE);
        refusalsByClientId.put(executedWrites.removeFirst().getClientId(), FailureCode.OVERLOADED);
        var _ = client.callAsync(
                EtcdMethods.PUT,
                Etcd.PutRequest.newBuilder()
                        .setKey(copyFromUtf8("large"))
                        .setValue(LARGE_VALUE)
                        .build());
        assertThat(firstRefusedWrite.join().getCommand().getPut().getValue()).isEqualTo(LARGE_VALUE);

        writeInOtherClasses();

        assertThat(executedWrites).map(Write::getClientId).hasSize(4).doesNotHaveDuplicates();
    }

    @Test
    void evictionAfterALostResponseRepeatsNoWriteAndSparesOtherPipelines() {
        writeInOtherClasses();
        List<Long> clientIds = executedWrites.stream().map(Write::getClientId).toList();

        assertThatThrownBy(() -> client.put("evict", LARGE_VALUE)).hasMessageContaining("DATA_LOSS");
        client.put("large", LARGE_VALUE);
        writeInOtherClasses();

        assertThat(executedWrites).hasSize(10);
        assertThat(executedWrites.subList(4, 6))
                .map(write -> write.getCommand().getPut().getKey().toStringUtf8())
                .containsExactly("evict", "large");
        assertThat(executedWrites.subList(6, 10)).map(Write::getClientId).isEqualTo(clientIds);
    }

    @Test
    void eachWriteAppliesOnceAfterTheEvictionOfIdlePipelines() {
        writeInOtherClasses();
        executedWrites.forEach(write -> refusalsByClientId.put(write.getClientId(), FailureCode.CLIENT_EVICTED));

        writeInOtherClasses();

        assertThat(executedWrites).map(Write::getClientId).hasSize(8).doesNotHaveDuplicates();
    }

    /** Writes once in each of the four classes other than that of large writes. */
    private void writeInOtherClasses() {
        Etcd.DeleteRangeRequest.Builder deletion =
                Etcd.DeleteRangeRequest.newBuilder().setKey(copyFromUtf8("small"));
        client.grantLease(60);
        client.put("small", ByteString.EMPTY);
        client.call(EtcdMethods.DELETE_RANGE, deletion.build());
        client.call(EtcdMethods.DELETE_RANGE, deletion.setPrevKv(true).build());
    }

    /** A put of the key "evict" executes, but its client is evicted and its connection closes before the response. */
    private void serveConnection() {
        try (Socket socket = primary.accept()) {
            Thread.ofPlatform().daemon().start(this::serveConnection);
            DataInputStream input = new DataInputStream(socket.getInputStream());
            input.skipNBytes(input.readInt());
            sendFrame(
                    socket,
                    HelloReply.newBuilder()
                            .setFeatureLevel(FeatureLevel.CURRENT)
                            .setProtocolVersion(Limits.PROTOCOL_VERSION)
                            .setClusterId(1)
                            .setNodeName("n1")
                            .build());
            while (true) {
                Request request = Request.parseFrom(input.readNBytes(input.readInt()));
                Response response = handleRequest(request);
                if (response.hasWrite()
                        && request.getWrite().getCommand().getPut().getKey().equals(copyFromUtf8("evict"))) {
                    refusalsByClientId.put(request.getWrite().getClientId(), FailureCode.CLIENT_EVICTED);
                    return;
                }
                sendFrame(socket, response);
            }
        } catch (IOException _) {
            // The connection or the listener is closed.
        }
    }

    private synchronized Response handleRequest(Request request) {
        Response.Builder response = Response.newBuilder().setId(request.getId());
        Write write = request.getWrite();
        FailureCode refusal = refusalsByClientId.get(write.getClientId());
        if (request.hasAdmin()) {
            response.getAdminBuilder().getStatusBuilder().setClusterId(1);
        } else if (request.hasPing()) {
            response.setPing(request.getPing());
        } else if (request.hasGetNamespaceInfo()) {
            response.getGetNamespaceInfoBuilder().setFeatureLevel(FeatureLevel.CURRENT);
        } else if (!request.hasWrite()) {
            response.getRouteBuilder()
                    .setNamespace("orders")
                    .setGroupId(2)
                    .setEpoch(1)
                    .setPrimary("n1")
                    .addMembersBuilder()
                    .setNode("n1")
                    .setAddress("127.0.0.1:" + primary.getLocalPort());
        } else if (refusal != null) {
            firstRefusedWrite.complete(write);
            response.getFailureBuilder().setCode(refusal);
        } else if (write.getCommand().hasRegisterClient()) {
            response.getWriteBuilder().setClientId(lastClientId.incrementAndGet());
        } else {
            if (executedWrites.stream()
                    .noneMatch(executed -> executed.getClientId() == write.getClientId()
                            && executed.getRequestNumber() == write.getRequestNumber())) {
                executedWrites.add(write);
            }
            response.getWriteBuilder().setRevision(1);
        }
        return response.build();
    }

    private static void sendFrame(Socket socket, MessageLite message) throws IOException {
        byte[] bytes = message.toByteArray();
        socket.getOutputStream()
                .write(ByteBuffer.allocate(Integer.BYTES + bytes.length)
                        .putInt(bytes.length)
                        .put(bytes)
                        .array());
    }
}

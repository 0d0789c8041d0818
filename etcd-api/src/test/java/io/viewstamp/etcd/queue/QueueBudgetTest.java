package io.viewstamp.etcd.queue;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.viewstamp.client.Admin;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.RawNamespace;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.budget.BufferBudget;
import io.viewstamp.etcd.call.ClientConnection;
import io.viewstamp.etcd.call.EtcdCall;
import io.viewstamp.etcd.call.LoopConnections;
import io.viewstamp.etcd.call.StubCall;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.protocol.Response;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a waiting Campaign retains is reserved, and released after its end. */
class QueueBudgetTest {
    private static final int VALUE_BYTES = 900_000;

    private final ResourceBudget budget = new ResourceBudget("buffer_bytes", "n1", 10_000_000);
    private final EventLoop loop = createStub(EventLoop.class, (_, _, _) -> null);
    private final LoopConnections connections = new LoopConnections(loop, null, new BufferBudget(budget), 1);
    private final EmbeddedChannel channel = new EmbeddedChannel(new Http2ConnectionHandlerBuilder()
            .server(true)
            .frameListener(new Http2FrameAdapter())
            .build());
    private final Queue<CompletableFuture<Object>> nativeCalls = new ArrayDeque<>();
    private final Metadata headers = new Metadata();
    private QueueHandler.Campaign handler;

    @AfterEach
    void checkRelease() {
        cancelCall();
        channel.finishAndReleaseAll();
        while (!nativeCalls.isEmpty()) {
            nativeCalls.remove().cancel(false);
        }
        assertThat(budget.getUsed()).isZero();
    }

    @Test
    void waitingCallReservesItsKeysButNotItsValue() {
        startCampaign("n".repeat(4000));
        completeWrite(true);

        assertThat(budget.getUsed()).isBetween(16_000L, 32_000L);
    }

    @Test
    void waitingCallReservesItsHeaders() {
        for (int index = 0; index < 190; index++) {
            headers.put(Metadata.Key.of("h" + index, Metadata.ASCII_STRING_MARSHALLER), "x");
        }
        startCampaign("n");
        completeWrite(true);

        assertThat(budget.getUsed()).isBetween(11_000L, 32_000L);
    }

    @Test
    void repeatedCampaignReservesItsValueDuringThePing() {
        startCampaign("n");
        completeWrite(false);
        assertThat(handler.isEnded()).isFalse();
        assertThat(budget.getUsed()).isGreaterThan(VALUE_BYTES);

        cancelCall();
        assertThat(budget.getUsed()).isGreaterThan(VALUE_BYTES);
    }

    private void startCampaign(String name) {
        channel.freezeTime();
        RawNamespace raw = createStub(RawNamespace.class, (_, _, _) -> {
            CompletableFuture<Object> result = new CompletableFuture<>();
            nativeCalls.add(result);
            return result;
        });
        Keyspace keyspace = new Keyspace(
                loop,
                createStub(Admin.class, (_, _, _) -> null),
                createStub(Namespace.class, (_, method, _) -> method.getName().equals("getRaw") ? raw : "default"),
                ClusterStatus.getDefaultInstance(),
                "n1");
        ClientConnection connection = new ClientConnection(channel, connections, null);
        handler = new QueueHandler.Campaign(
                new EtcdCall<>(
                        new StubCall<>(EtcdMethods.CAMPAIGN, connection),
                        headers,
                        connections,
                        BufferBudget.Priority.LONG_CALL),
                keyspace);
        handler.call.reserveParsedRequest(VALUE_BYTES);
        handler.onRequest(Etcd.CampaignRequest.newBuilder()
                .setName(ByteString.copyFromUtf8(name))
                .setLease(1)
                .setValue(ByteString.copyFrom(new byte[VALUE_BYTES]))
                .build());
        nativeCalls.remove().complete(Response.getDefaultInstance());
        connection.onPingAcknowledged(
                ByteBuffer.wrap("viewstmp".getBytes(US_ASCII)).getLong());
    }

    private void completeWrite(boolean isSuccessful) {
        CommandResult.Builder result = CommandResult.newBuilder();
        result.getTxnBuilder()
                .setSucceeded(isSuccessful)
                .addResultsBuilder()
                .getRangeBuilder()
                .addKeyValuesBuilder()
                .setCreateRevision(2)
                .setModRevision(2);
        nativeCalls.remove().complete(result.build());
    }

    private void cancelCall() {
        handler.call.onStreamClosed();
        handler.onCancel();
    }

    private static <T> T createStub(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}

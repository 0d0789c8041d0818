package io.viewstamp.etcd.release;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Context;
import io.grpc.Metadata;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.ScheduledFuture;
import io.viewstamp.client.Admin;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.RawNamespace;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.budget.BufferBudget;
import io.viewstamp.etcd.call.ClientConnection;
import io.viewstamp.etcd.call.EtcdCall;
import io.viewstamp.etcd.call.LoopConnections;
import io.viewstamp.etcd.call.StubCall;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The primary reports a conflict for each write, and answers no request for a ticket. No timer fires. */
class OrderedWriteTest {
    private static final Command PUT = Command.newBuilder()
            .setPut(PutRequest.newBuilder().setKey(copyFromUtf8("key")))
            .build();

    private final List<Integer> writePipelineIndexes = new ArrayList<>();
    private int ticketRequestCount;
    private int featureLevel = FeatureLevel.RELEASE_TICKETS;
    private boolean answersWrites = true;

    private final RawNamespace raw = createStub(RawNamespace.class, (_, method, arguments) -> {
        if (method.getName().equals("call")) {
            if (((Request) arguments[0]).hasGetNamespaceInfo()) {
                return CompletableFuture.completedFuture(Response.newBuilder()
                        .setGetNamespaceInfo(NamespaceInfo.newBuilder().setFeatureLevel(featureLevel))
                        .build());
            }
            ticketRequestCount += ((Request) arguments[0]).hasAcquireTicket() ? 1 : 0;
            return new CompletableFuture<>();
        }
        writePipelineIndexes.add((int) arguments[1]);
        return answersWrites
                ? CompletableFuture.failedFuture(ViewstampException.of(FailureCode.FENCED, "conflict"))
                : new CompletableFuture<>();
    });
    private final EventLoop loop =
            createStub(EventLoop.class, (_, _, _) -> createStub(ScheduledFuture.class, (_, _, _) -> true));
    private final Keyspace keyspace = new Keyspace(
            loop,
            createStub(Admin.class, (_, _, _) -> null),
            createStub(Namespace.class, (_, method, _) -> method.getName().equals("getRaw") ? raw : "default"),
            ClusterStatus.getDefaultInstance(),
            "n1");
    private final LoopConnections connections =
            new LoopConnections(loop, null, new BufferBudget(new ResourceBudget("buffer_bytes", "n1", 100_000_000)), 1);

    @Test
    void connectionsShareOneTicketLimit() {
        TxnRequest.Builder txn = TxnRequest.newBuilder();
        for (int index = 0; index < 128; index++) {
            txn.addSuccess(
                    TxnOperation.newBuilder().setPut(PutRequest.newBuilder().setKey(copyFromUtf8("key" + index))));
        }

        startWrites(256, Command.newBuilder().setTxn(txn).build());

        assertThat(ticketRequestCount).isEqualTo(2);
    }

    @Test
    void writeOfAKeyWithAKnownConflictMakesNoAttemptWithoutATicket() {
        startWrites(100, PUT);

        assertThat(writePipelineIndexes).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"3, 100", "4, 1"})
    void keyHasOneOpenAttemptIfThePrimaryGrantsTickets(int level, int expectedAttemptCount) {
        featureLevel = level;
        answersWrites = false;

        startWrites(100, PUT);

        assertThat(writePipelineIndexes).hasSize(expectedAttemptCount);
    }

    @Test
    void waitingPutsDelayNoDeletion() {
        startWrites(100, PUT);
        ticketRequestCount = 0;
        Command.Builder deletion = Command.newBuilder();
        deletion.getDeleteRangeBuilder().setKey(copyFromUtf8("lock"));

        startWrites(1, deletion.build());

        assertThat(ticketRequestCount).isOne();
    }

    @Test
    void writeWithATicketSharesNoPipelineWithFirstAttempts() {
        var _ = keyspace.executeOnce(PUT, Request.newBuilder());
        var _ = keyspace.executeOnce(PUT, Request.newBuilder().setReleaseTicket(5));

        assertThat(writePipelineIndexes).hasSize(2).doesNotHaveDuplicates();
    }

    private void startWrites(int connectionCount, Command command) {
        assertThat(keyspace.fetchInfo()).isCompleted();
        for (int index = 0; index < connectionCount; index++) {
            EtcdCall<?> call = new EtcdCall<>(
                    new StubCall<>(EtcdMethods.TXN, new ClientConnection(new EmbeddedChannel(), connections, null)),
                    new Metadata(),
                    connections,
                    BufferBudget.Priority.SHORT_CALL);
            call.getConnection().getConfirmedRevisions(keyspace.getName()).onPingAcknowledged(1);
            assertThat(new OrderedWrite(keyspace, call, Context.ROOT, command).executeCommand())
                    .isNotDone();
        }
    }

    private static <T> T createStub(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}

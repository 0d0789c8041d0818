package io.viewstamp.etcd.keyspace;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import io.viewstamp.client.Admin;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.RawNamespace;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.etcd.queue.QueueCalls;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.protocol.TxnResponse;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A write waits for the earlier writes of its pipeline, whichever etcd client has sent them. */
class KeyspaceTest {
    private static final ByteString KEY = copyFromUtf8("lock/7");

    private final List<Integer> pipelineIndexes = new ArrayList<>();
    private final RawNamespace raw = createStub(RawNamespace.class, (_, _, arguments) -> {
        pipelineIndexes.add(arguments.length == 1 ? 0 : (int) arguments[1]);
        return CompletableFuture.completedFuture(CommandResult.getDefaultInstance());
    });
    private final Keyspace keyspace = new Keyspace(
            createStub(EventLoop.class, (_, _, _) -> null),
            createStub(Admin.class, (_, _, _) -> null),
            createStub(Namespace.class, (_, _, _) -> raw),
            ClusterStatus.getDefaultInstance(),
            "n1");

    @Test
    void writesWithDifferentAllowancesShareNoPipeline() {
        DeleteRangeRequest deletion =
                DeleteRangeRequest.newBuilder().setKey(KEY).build();
        TxnOperation.Builder delete = TxnOperation.newBuilder().setDeleteRange(deletion);
        TxnOperation.Builder get =
                TxnOperation.newBuilder().setRange(RangeRequest.newBuilder().setKey(KEY));

        int largeIndex = findCommonPipeline(
                Command.newBuilder().setPut(createPut(500_000, 0)),
                Command.newBuilder().setPut(createPut(17_000, 7)),
                Command.newBuilder().setPut(createPut(0, 7).setReturnPrevious(true)),
                Command.newBuilder().setPut(createPut(0, 7).setKeepValue(true)),
                createTxn(TxnOperation.newBuilder().setPut(createPut(500_000, 0)), get));
        int smallIndex = findCommonPipeline(
                Command.newBuilder().setPut(createPut(100, 0)),
                createTxn(TxnOperation.newBuilder().setPut(createPut(500, 0)), get));
        int ephemeralIndex = findCommonPipeline(
                Command.newBuilder().setPut(createPut(0, 7)),
                createTxn(TxnOperation.newBuilder().setPut(createPut(0, 7)), get));
        Command.Builder acquisition = createTxn(
                TxnOperation.newBuilder().setPut(createPut(0, 7)),
                get,
                TxnOperation.newBuilder().setRange(QueueCalls.selectFirstCandidate(copyFromUtf8("lock"))));
        acquisition.getTxnBuilder().addComparesBuilder().setKey(KEY).setModRevision(0);
        int leaseIndex = findCommonPipeline(
                Command.newBuilder().setOpenSession(OpenSessionRequest.getDefaultInstance()),
                acquisition,
                createRewritingAcquisition(acquisition));
        int deletionIndex = findCommonPipeline(
                Command.newBuilder().setDeleteRange(deletion),
                Command.newBuilder().setRevokeSession(SessionRef.getDefaultInstance()),
                createTxn(delete, QueueCalls.selectKey(KEY)),
                createTxn(TxnOperation.newBuilder().setTxn(createTxn(delete).getTxn())));
        int readingDeletionIndex = findCommonPipeline(
                Command.newBuilder().setDeleteRange(deletion.toBuilder().setReturnPrevious(true)),
                createTxn(delete, get));

        TxnOperation.Builder deleteLongKey =
                TxnOperation.newBuilder().setDeleteRange(deletion.toBuilder().setKey(copyFromUtf8("k".repeat(4000))));
        int largeDeletionIndex = findCommonPipeline(
                createTxn(Collections.nCopies(17, delete).toArray(TxnOperation.Builder[]::new)),
                createTxn(deleteLongKey, deleteLongKey));

        assertThat(List.of(
                        largeDeletionIndex,
                        largeIndex,
                        smallIndex,
                        ephemeralIndex,
                        leaseIndex,
                        deletionIndex,
                        readingDeletionIndex))
                .doesNotHaveDuplicates();
    }

    private static Command.Builder createRewritingAcquisition(Command.Builder acquisition) {
        Command.Builder command = acquisition.clone();
        command.getTxnBuilder()
                .addFailureBuilder()
                .setPut(createPut(0, 7).setKeepValue(true).setReacquiresLock(true));
        return command;
    }

    @Test
    void deletionThatIsNoReleaseWaitsInAnotherPipeline() {
        List<Boolean> releaseFlags = new ArrayList<>();
        RawNamespace fullNamespace = createStub(RawNamespace.class, (_, _, arguments) -> {
            pipelineIndexes.add((int) arguments[1]);
            releaseFlags.add(((Request) arguments[2]).getWrite().getWaitsOnlyAsRelease());
            return releaseFlags.getLast()
                    ? CompletableFuture.failedFuture(ViewstampException.of(FailureCode.UNSUPPORTED, "no release"))
                    : CompletableFuture.completedFuture(CommandResult.getDefaultInstance());
        });
        Keyspace fullKeyspace = new Keyspace(
                createStub(EventLoop.class, (_, _, _) -> null),
                createStub(Admin.class, (_, _, _) -> null),
                createStub(Namespace.class, (_, _, _) -> fullNamespace),
                ClusterStatus.getDefaultInstance(),
                "n1");

        assertThat(fullKeyspace.execute(Command.newBuilder()
                        .setDeleteRange(DeleteRangeRequest.newBuilder().setKey(KEY))))
                .isCompleted();

        assertThat(releaseFlags).containsExactly(true, false);
        assertThat(pipelineIndexes).doesNotHaveDuplicates();
    }

    @Test
    void proclaimIsRepeatedWhileATicketDelaysIt() {
        ViewstampException refusal = ViewstampException.from(Failure.newBuilder()
                .setCode(FailureCode.FAILED_PRECONDITION)
                .setRetryDelayMillis(50)
                .build());
        Iterator<CompletableFuture<CommandResult>> results = List.<CompletableFuture<CommandResult>>of(
                        CompletableFuture.failedFuture(refusal),
                        CompletableFuture.completedFuture(CommandResult.newBuilder()
                                .setTxn(TxnResponse.newBuilder()
                                        .setSucceeded(true)
                                        .setRevision(9))
                                .build()))
                .iterator();
        RawNamespace delayedNamespace = createStub(RawNamespace.class, (_, _, _) -> results.next());
        List<Runnable> scheduledTasks = new ArrayList<>();
        Keyspace delayedKeyspace = new Keyspace(
                createStub(EventLoop.class, (_, _, arguments) -> {
                    scheduledTasks.add((Runnable) arguments[0]);
                    return null;
                }),
                createStub(Admin.class, (_, _, _) -> null),
                createStub(Namespace.class, (_, _, _) -> delayedNamespace),
                ClusterStatus.getDefaultInstance(),
                "n1");

        CompletableFuture<Etcd.HeaderResponse> response = QueueCalls.proclaimValue(
                delayedKeyspace,
                Etcd.ProclaimRequest.newBuilder()
                        .setLeader(Etcd.LeaderKey.newBuilder().setKey(KEY))
                        .build(),
                delayedKeyspace::execute);

        assertThat(response).isNotDone();
        scheduledTasks.getFirst().run();
        assertThat(response).isCompletedWithValue(delayedKeyspace.createHeaderResponse(9));
    }

    private int findCommonPipeline(Command.Builder... commands) {
        pipelineIndexes.clear();
        for (Command.Builder command : commands) {
            keyspace.execute(command).join();
        }
        assertThat(pipelineIndexes).containsOnly(pipelineIndexes.getFirst());
        return pipelineIndexes.getFirst();
    }

    private static PutRequest.Builder createPut(int valueBytes, long sessionId) {
        return PutRequest.newBuilder()
                .setKey(KEY)
                .setValue(ByteString.copyFrom(new byte[valueBytes]))
                .setSessionId(sessionId);
    }

    private static Command.Builder createTxn(TxnOperation.Builder... operations) {
        TxnRequest.Builder txn = TxnRequest.newBuilder();
        List.of(operations).forEach(txn::addSuccess);
        return Command.newBuilder().setTxn(txn);
    }

    private static <T> T createStub(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}

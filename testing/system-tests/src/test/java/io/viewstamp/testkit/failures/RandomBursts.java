package io.viewstamp.testkit.failures;

import static com.google.protobuf.ByteString.copyFromUtf8;

import com.google.protobuf.ByteString;
import io.grpc.ClientCall;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Operation;
import io.viewstamp.client.RawNamespace;
import io.viewstamp.client.Transaction;
import io.viewstamp.client.Watch;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.CampaignRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.CompactRequest;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.testkit.etcd.EtcdClient;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Bursts of pipelined requests of one random type and size, through both APIs. Their outcomes are only counted. */
final class RandomBursts {
    private static final int[] VALUE_SIZES = {1, 300, 5_000, 50_000, 300_000, Limits.MAX_VALUE_BYTES};
    private static final ByteString MAX_VALUE = ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]);
    private static final int BURST_BYTES = 8 << 20;
    private static final int MAX_BURST_CALL_COUNT = 500;
    private static final Duration ETCD_TIMEOUT = Duration.ofSeconds(5);

    private final SplittableRandom random;
    private final Namespace namespace;
    private final RawNamespace raw;
    private final EtcdClient etcd;
    private final ByteString value;
    private final int callCount;
    private final String prefix;

    /** The keys of one burst share a prefix and a value size, and later bursts draw the same prefixes again. */
    RandomBursts(SplittableRandom random, Namespace namespace, EtcdClient etcd) {
        this.random = random;
        this.namespace = namespace;
        this.raw = namespace.getRaw();
        this.etcd = etcd.withNamespace(namespace.getName());
        value = MAX_VALUE.substring(0, VALUE_SIZES[random.nextInt(VALUE_SIZES.length)]);
        callCount = Math.min(MAX_BURST_CALL_COUNT, BURST_BYTES / value.size());
        prefix = "load/" + value.size() + "/" + random.nextInt(2) + "/";
    }

    /** Starts a burst that adds keys. */
    List<CompletableFuture<?>> startGrowth() {
        String newPrefix = "load/" + value.size() + "/new/" + random.nextLong() + "/";
        int putCount = Math.clamp(100_000 / value.size(), 1, Limits.MAX_TXN_OPERATIONS);
        return startCalls(
                Math.min(callCount, 80),
                call -> namespace.commitAsync(Transaction.of(IntStream.range(0, putCount)
                        .mapToObj(index -> Operation.put(copyFromUtf8(newPrefix + (call * putCount + index)), value))
                        .toArray(Operation[]::new))));
    }

    List<CompletableFuture<?>> startBurst() {
        KeyRange range = KeyRange.prefix(random.nextInt(4) == 0 ? "load/" + value.size() + "/" : prefix);
        RangeRequest read = RangeRequest.newBuilder()
                .setKey(range.start())
                .setRangeEnd(range.end())
                .setSortTargetValue(random.nextInt(8) == 0 ? random.nextInt(5) : 0)
                .build();
        Etcd.RangeRequest etcdRead = Etcd.RangeRequest.newBuilder()
                .setKey(range.start())
                .setRangeEnd(range.end())
                .setLimit(callCount)
                .build();
        TxnRequest readTxn = TxnRequest.newBuilder()
                .addSuccess(TxnOperation.newBuilder().setRange(read))
                .build();
        return switch (random.nextInt(24)) {
            case 0, 1, 2 -> startGrowth();
            case 3, 4, 5, 6 -> startCalls(callCount, index -> namespace.putAsync(getKey(index), value));
            case 7 -> startCalls(callCount, index -> namespace.compareAndSetAsync(getKey(index), ByteString.EMPTY, 1));
            case 8 ->
                startCalls(
                        MAX_BURST_CALL_COUNT,
                        index -> execute(Command.newBuilder().setPut(createKeepingPut(index))));
            case 9 -> {
                TxnRequest.Builder txn = TxnRequest.newBuilder();
                IntStream.range(0, Math.min(callCount, Limits.MAX_TXN_OPERATIONS))
                        .forEach(index -> txn.addSuccessBuilder().setPut(createKeepingPut(index)));
                yield startCalls(20, _ -> execute(Command.newBuilder().setTxn(txn)));
            }
            case 10 ->
                startCalls(
                        8,
                        _ -> execute(Command.newBuilder()
                                .setTxn(readTxn.toBuilder()
                                        .addCompares(Compare.newBuilder()
                                                .setKey(range.start())
                                                .setRangeEnd(range.end())
                                                .setOperator(Compare.Operator.GREATER)
                                                .setVersion(0))
                                        .addSuccess(TxnOperation.newBuilder()
                                                .setPut(PutRequest.newBuilder().setKey(copyFromUtf8("load/own")))))));
            case 11 ->
                startCalls(
                        8,
                        index -> raw.call((index % 2 == 0
                                        ? Request.newBuilder().setRange(read)
                                        : Request.newBuilder().setReadTxn(readTxn))
                                .build()));
            case 12 ->
                startCalls(
                        callCount,
                        index -> index == 0 ? namespace.listAsync(prefix) : namespace.getAsync(getKey(index)));
            case 13 -> List.of(namespace.deleteAsync(range));
            // The put names no session, so the deletion is rolled back.
            case 14 ->
                List.of(execute(Command.newBuilder()
                        .setTxn(TxnRequest.newBuilder()
                                .addSuccess(Operation.delete(range).operation())
                                .addSuccess(TxnOperation.newBuilder()
                                        .setPut(PutRequest.newBuilder()
                                                .setKey(copyFromUtf8("load/own"))
                                                .setSessionId(Long.MAX_VALUE))))));
            case 15 ->
                List.of(namespace
                        .getInfoAsync()
                        .thenCompose(info -> execute(Command.newBuilder()
                                .setCompact(CompactRequest.newBuilder().setRevision(info.getRevision())))));
            case 16 ->
                startSessionCalls(
                        MAX_BURST_CALL_COUNT,
                        (session, index) -> index % 2 == 0
                                ? Command.newBuilder()
                                        .setCampaign(CampaignRequest.newBuilder()
                                                .setElection("e" + session.getSessionId() % 8 + "-" + index)
                                                .setSession(session))
                                : Command.newBuilder()
                                        .setPut(PutRequest.newBuilder()
                                                .setKey(copyFromUtf8(
                                                        "load/session/" + session.getSessionId() + "/" + index))
                                                .setSessionId(session.getSessionId())));
            case 17 -> {
                int shardCount = 1 << random.nextInt(13);
                yield startSessionCalls(
                        2,
                        (session, index) -> Command.newBuilder()
                                .setJoinShardSet(JoinShardSetRequest.newBuilder()
                                        .setShardSet("s" + shardCount + "-" + index)
                                        .setShardCount(shardCount)
                                        .setSession(session)));
            }
            case 18 ->
                startCalls(
                        4,
                        _ -> namespace
                                .watchAsync(range, 0, _ -> {})
                                .thenAcceptAsync(Watch::close, CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS)));
            case 19 ->
                startCalls(
                        callCount,
                        index -> etcd.callAsync(
                                EtcdMethods.PUT,
                                Etcd.PutRequest.newBuilder()
                                        .setKey(getKey(index))
                                        .setValue(value)
                                        .setPrevKv(true)
                                        .build(),
                                ETCD_TIMEOUT));
            case 20 -> startCalls(8, _ -> etcd.callAsync(EtcdMethods.RANGE, etcdRead, ETCD_TIMEOUT));
            case 21 ->
                startCalls(
                        20,
                        index -> etcd.callAsync(
                                EtcdMethods.TXN,
                                Etcd.TxnRequest.newBuilder()
                                        .addSuccess(Etcd.RequestOp.newBuilder()
                                                .setPut(Etcd.PutRequest.newBuilder()
                                                        .setKey(getKey(index))
                                                        .setIgnoreValue(true)))
                                        .addSuccess(Etcd.RequestOp.newBuilder()
                                                .setRange(etcdRead.toBuilder().setLimit(callCount / 8)))
                                        .build(),
                                ETCD_TIMEOUT));
            case 22 ->
                startCalls(
                        100,
                        index -> etcd.callAsync(
                                        EtcdMethods.LEASE_GRANT,
                                        Etcd.LeaseGrantRequest.newBuilder()
                                                .setTtlSeconds(3)
                                                .build(),
                                        ETCD_TIMEOUT)
                                .thenCompose(lease -> etcd.callAsync(
                                        EtcdMethods.LOCK,
                                        Etcd.LockRequest.newBuilder()
                                                .setName(copyFromUtf8("load/lock/" + lease.getId() + "-" + index))
                                                .setLease(lease.getId())
                                                .build(),
                                        ETCD_TIMEOUT)));
            default -> {
                ClientCall<Etcd.WatchRequest, Etcd.WatchResponse> stream = etcd.openWatchStream(_ -> {}, _ -> {});
                stream.sendMessage(Etcd.WatchRequest.newBuilder()
                        .setCreate(Etcd.WatchCreateRequest.newBuilder()
                                .setKey(range.start())
                                .setRangeEnd(range.end())
                                .setPrevKv(true))
                        .build());
                yield List.of(CompletableFuture.runAsync(
                        () -> stream.cancel("the burst has ended", null),
                        CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS)));
            }
        };
    }

    private ByteString getKey(int index) {
        return copyFromUtf8(prefix + index % callCount);
    }

    private PutRequest.Builder createKeepingPut(int index) {
        return PutRequest.newBuilder().setKey(getKey(index)).setKeepValue(true);
    }

    private CompletableFuture<CommandResult> execute(Command.Builder command) {
        return raw.execute(command.build());
    }

    /** The session is left to expire. */
    private List<CompletableFuture<?>> startSessionCalls(
            int count, BiFunction<SessionRef, Integer, Command.Builder> factory) {
        CompletableFuture<SessionRef> opened = execute(Command.newBuilder()
                        .setOpenSession(OpenSessionRequest.newBuilder().setTtlMillis(3000)))
                .thenApply(result -> SessionRef.newBuilder()
                        .setSessionId(result.getSession().getSessionId())
                        .build());
        return startCalls(count, index -> opened.thenCompose(session -> execute(factory.apply(session, index))));
    }

    private static List<CompletableFuture<?>> startCalls(int count, IntFunction<CompletableFuture<?>> call) {
        return IntStream.range(0, count)
                .<CompletableFuture<?>>mapToObj(index -> call.apply(index).thenRun(() -> {}))
                .toList();
    }
}

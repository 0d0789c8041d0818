package io.viewstamp.client.internal;

import com.google.protobuf.ByteString;
import io.viewstamp.client.CasResult;
import io.viewstamp.client.Condition;
import io.viewstamp.client.DeleteResult;
import io.viewstamp.client.Entry;
import io.viewstamp.client.FencingToken;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Leader;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Operation;
import io.viewstamp.client.Page;
import io.viewstamp.client.PrefixCache;
import io.viewstamp.client.Session;
import io.viewstamp.client.SessionOverview;
import io.viewstamp.client.ShardHandler;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.client.ShardOwners;
import io.viewstamp.client.ShardSetAdmin;
import io.viewstamp.client.ShardSetOverview;
import io.viewstamp.client.ShardSetStatus;
import io.viewstamp.client.StreamListener;
import io.viewstamp.client.Subscription;
import io.viewstamp.client.Transaction;
import io.viewstamp.client.TransactionResult;
import io.viewstamp.client.Utf8;
import io.viewstamp.client.Watch;
import io.viewstamp.client.WatchListener;
import io.viewstamp.client.core.call.Call;
import io.viewstamp.client.core.runtime.Completion;
import io.viewstamp.client.core.runtime.Durations;
import io.viewstamp.client.internal.concurrent.ClientFuture;
import io.viewstamp.client.internal.request.DefaultRawNamespace;
import io.viewstamp.client.internal.session.DefaultSession;
import io.viewstamp.client.internal.session.SessionKeeper;
import io.viewstamp.client.internal.session.SessionListing;
import io.viewstamp.client.internal.shardset.DefaultShardSetAdmin;
import io.viewstamp.client.internal.shardset.ShardOwnersStream;
import io.viewstamp.client.internal.shardset.ShardSetDecoder;
import io.viewstamp.client.internal.watch.DefaultPrefixCache;
import io.viewstamp.client.internal.watch.WatchEventDispatcher;
import io.viewstamp.client.internal.worker.WorkerRunner;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.GetLeaderRequest;
import io.viewstamp.protocol.GetShardSetRequest;
import io.viewstamp.protocol.LeaderInfo;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.ObserveShardSetRequest;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.protocol.TxnResponse;
import io.viewstamp.protocol.WatchRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Translates the operations of one view into protocol messages. Immutable. */
final class DefaultNamespace implements Namespace {
    private static final int LIST_PAGE_KEY_COUNT = 2000;

    private final DefaultRawNamespace raw;
    private final SessionKeeper sessionKeeper;
    private final @Nullable DefaultSession session;
    private final long revision;

    DefaultNamespace(DefaultRawNamespace raw, SessionKeeper sessionKeeper) {
        this(raw, sessionKeeper, null, 0);
    }

    private DefaultNamespace(
            DefaultRawNamespace raw, SessionKeeper sessionKeeper, @Nullable DefaultSession session, long revision) {
        this.raw = raw;
        this.sessionKeeper = sessionKeeper;
        this.session = session;
        this.revision = revision;
    }

    SessionKeeper getSessionKeeper() {
        return sessionKeeper;
    }

    @Override
    public String getName() {
        return raw.getChannel().getName();
    }

    @Override
    public DefaultRawNamespace getRaw() {
        return raw;
    }

    @Override
    public Namespace withTimeout(Duration timeout) {
        long timeoutNanos = Durations.toPositiveNanos("timeout", timeout);
        return new DefaultNamespace(raw.withTimeoutNanos(timeoutNanos), sessionKeeper, session, revision);
    }

    @Override
    public Namespace withFence(FencingToken token) {
        return new DefaultNamespace(raw.withFence(token.toFence()), sessionKeeper, session, revision);
    }

    @Override
    public Namespace withSession(Session newSession) {
        if (newSession instanceof DefaultSession owned && owned.getKeeper() == sessionKeeper) {
            return new DefaultNamespace(raw.withPinnedGroup(owned.getGroupId()), sessionKeeper, owned, revision);
        }
        throw new IllegalArgumentException(
                "session " + newSession.getId() + " was not opened by this client in namespace '" + getName() + "'");
    }

    @Override
    public Namespace atRevision(long newRevision) {
        if (newRevision < 0) {
            throw new IllegalArgumentException("revision=" + newRevision + " is negative");
        }
        return new DefaultNamespace(raw, sessionKeeper, session, newRevision);
    }

    @Override
    public CompletableFuture<Optional<Entry>> getAsync(ByteString key) {
        RangeRequest range =
                RangeRequest.newBuilder().setKey(key).setRevision(revision).build();
        return raw.readRange(range, response -> findFirstEntry(response.getRange()));
    }

    @Override
    public CompletableFuture<Page> getRangeAsync(KeyRange keys, int limit) {
        RangeRequest range = createRange(keys, limit, revision);
        return raw.readRange(
                range,
                response -> new Page(
                        response.getRange().getKeyValuesList().stream()
                                .map(Entry::from)
                                .toList(),
                        revision != 0 ? revision : response.getRange().getRevision(),
                        response.getRange().getMore()));
    }

    @Override
    public CompletableFuture<Page> listAsync(KeyRange keys) {
        ClientFuture<Page> future = new ClientFuture<>(raw.getContext().getResultExecutor());
        listRemainingPages(keys, revision, new ArrayList<>(), future);
        return future;
    }

    @Override
    public CompletableFuture<Long> putAsync(ByteString key, ByteString value) {
        PutRequest.Builder put =
                PutRequest.newBuilder().setKey(key).setValue(value).setSessionId(session == null ? 0 : session.getId());
        return write(
                Command.newBuilder().setPut(put),
                response -> response.getWrite().getRevision());
    }

    @Override
    public CompletableFuture<CasResult> compareAndSetAsync(ByteString key, ByteString value, long expectedRevision) {
        Transaction transaction = Transaction.when(Condition.modRevisionEquals(key, expectedRevision))
                .then(Operation.put(key, value))
                .otherwise(Operation.get(KeyRange.key(key)));
        return write(Command.newBuilder().setTxn(attachSession(transaction.request())), response -> {
            TxnResponse txn = response.getWrite().getTxn();
            boolean hasCurrent = !txn.getSucceeded() && txn.getResultsCount() > 0;
            return new CasResult(
                    txn.getSucceeded(),
                    response.getWrite().getRevision(),
                    hasCurrent ? findFirstEntry(txn.getResults(0).getRange()) : Optional.empty());
        });
    }

    @Override
    public CompletableFuture<DeleteResult> deleteAsync(KeyRange keys) {
        return write(
                Command.newBuilder()
                        .setDeleteRange(DeleteRangeRequest.newBuilder()
                                .setKey(keys.start())
                                .setRangeEnd(keys.end())),
                response -> new DeleteResult(
                        response.getWrite().getDeleteRange().getDeletedCount(),
                        response.getWrite().getRevision()));
    }

    @Override
    public CompletableFuture<TransactionResult> commitAsync(Transaction transaction) {
        TxnRequest txn = transaction.request();
        if (!raw.hasFence() && isReadOnly(txn)) {
            return raw.read(
                    Request.newBuilder().setReadTxn(txn),
                    txn,
                    response -> toResult(
                            response.getReadTxn(), response.getReadTxn().getRevision()));
        }
        return write(
                Command.newBuilder().setTxn(attachSession(txn)),
                response -> toResult(
                        response.getWrite().getTxn(), response.getWrite().getRevision()));
    }

    @Override
    public void runWorker(
            String shardSet,
            int shardCount,
            String workerName,
            Duration ttl,
            ShardOptions options,
            ShardHandler handler)
            throws InterruptedException {
        new WorkerRunner(this, raw.getContext(), handler).runWorker(shardSet, shardCount, workerName, ttl, options);
    }

    @Override
    public CompletableFuture<Session> openSessionAsync(Duration ttl) {
        // The commands of a session do not inherit the fence of this view.
        return sessionKeeper.openSession(
                new DefaultRawNamespace(raw.getContext(), raw.getChannel(), raw.getTimeoutNanos()),
                Durations.toPositiveNanos("ttl", ttl) / Durations.MILLISECOND_NANOS);
    }

    @Override
    public CompletableFuture<List<SessionOverview>> listSessionsAsync() {
        return SessionListing.listSessions(raw);
    }

    @Override
    public CompletableFuture<Long> revokeSessionAsync(long sessionId) {
        return write(
                Command.newBuilder().setRevokeSession(SessionRef.newBuilder().setSessionId(sessionId)),
                response -> response.getWrite().getRevision());
    }

    @Override
    public CompletableFuture<Optional<Leader>> getLeaderAsync(String election) {
        GetLeaderRequest request = GetLeaderRequest.newBuilder()
                .setElection(Utf8.requireEncodable(election))
                .build();
        return raw.read(
                Request.newBuilder().setGetLeader(request), request, response -> Leader.from(response.getLeader()));
    }

    @Override
    public CompletableFuture<Subscription> observeLeaderAsync(String election, Consumer<Optional<Leader>> listener) {
        return raw.observeLeader(election, new StreamListener<>() {
            private boolean reported;
            private Optional<Leader> lastLeader = Optional.empty();

            @Override
            public void onMessage(LeaderInfo info) {
                Optional<Leader> leader = Leader.from(info);
                if (!reported || !leader.equals(lastLeader)) {
                    reported = true;
                    lastLeader = leader;
                    listener.accept(leader);
                }
            }
        });
    }

    @Override
    public CompletableFuture<List<ShardSetOverview>> listShardSetsAsync() {
        Empty request = Empty.getDefaultInstance();
        return raw.read(
                Request.newBuilder().setListShardSets(request),
                request,
                response -> response.getListShardSets().getShardSetsList().stream()
                        .map(ShardSetDecoder::toOverview)
                        .toList());
    }

    @Override
    public CompletableFuture<ShardSetStatus> getShardSetStatusAsync(String shardSet) {
        return readShardSet(shardSet, true).thenApply(ShardSetDecoder::toStatus);
    }

    @Override
    public CompletableFuture<Subscription> observeShardSetAsync(String shardSet, StreamListener<ShardOwners> listener) {
        ObserveShardSetRequest request = ObserveShardSetRequest.newBuilder()
                .setShardSet(Utf8.requireEncodable(shardSet))
                .build();
        ShardOwnersStream stream = new ShardOwnersStream(raw, request, listener);
        return stream.open(stream, request);
    }

    @Override
    public ShardSetAdmin getShardSetAdmin(String shardSet) {
        return new DefaultShardSetAdmin(shardSet, command -> raw.changeSettings(command.build()));
    }

    @Override
    public CompletableFuture<ShardSetInfo> getShardSetAsync(String shardSet) {
        return readShardSet(shardSet, false);
    }

    private CompletableFuture<ShardSetInfo> readShardSet(String shardSet, boolean withStatistics) {
        GetShardSetRequest request = GetShardSetRequest.newBuilder()
                .setWithStatistics(withStatistics)
                .setShardSet(Utf8.requireEncodable(shardSet))
                .build();
        return raw.read(Request.newBuilder().setGetShardSet(request), request, Response::getGetShardSet);
    }

    @Override
    public CompletableFuture<Watch> watchAsync(KeyRange keys, long startRevision, WatchListener listener) {
        WatchRequest request = WatchEventDispatcher.createWatch(keys, startRevision).toBuilder()
                .setAcceptFragments(true)
                .build();
        return new WatchEventDispatcher(raw, request, listener).openWatch();
    }

    @Override
    public CompletableFuture<PrefixCache> openCacheAsync(KeyRange keys) {
        return new DefaultPrefixCache(new DefaultNamespace(raw, sessionKeeper), raw.getContext(), keys).open();
    }

    @Override
    public CompletableFuture<NamespaceInfo> getInfoAsync() {
        Empty request = Empty.getDefaultInstance();
        return raw.read(Request.newBuilder().setGetNamespaceInfo(request), request, Response::getGetNamespaceInfo);
    }

    /** The first page fixes the revision of all later pages. */
    private void listRemainingPages(KeyRange keys, long pageRevision, List<Entry> entries, ClientFuture<Page> future) {
        RangeRequest range = createRange(keys, LIST_PAGE_KEY_COUNT, pageRevision);
        Completion completion = Completion.of(
                response -> {
                    RangeResponse page = response.getRange();
                    long listRevision = pageRevision != 0 ? pageRevision : page.getRevision();
                    page.getKeyValuesList().forEach(keyValue -> entries.add(Entry.from(keyValue)));
                    if (!page.getMore()) {
                        future.succeed(new Page(Collections.unmodifiableList(entries), listRevision, false));
                    } else if (!future.isDone()) {
                        listRemainingPages(
                                keys.startAfter(entries.get(entries.size() - 1).key()), listRevision, entries, future);
                    }
                },
                future::fail);
        raw.submitCall(Call.createRangeRead(raw.getChannel(), range, completion), range, completion);
    }

    private <T> CompletableFuture<T> write(Command.Builder command, Function<Response, T> decoder) {
        return raw.write(command.build(), decoder);
    }

    private TxnRequest attachSession(TxnRequest txn) {
        if (session == null) {
            return txn;
        }
        TxnRequest.Builder builder = txn.toBuilder();
        for (List<TxnOperation.Builder> branch :
                List.of(builder.getSuccessBuilderList(), builder.getFailureBuilderList())) {
            for (TxnOperation.Builder operation : branch) {
                if (operation.hasPut()) {
                    operation.getPutBuilder().setSessionId(session.getId());
                } else if (operation.hasTxn()) {
                    operation.setTxn(attachSession(operation.getTxn()));
                }
            }
        }
        return builder.build();
    }

    private static boolean isReadOnly(TxnRequest txn) {
        Predicate<TxnOperation> isRead =
                operation -> operation.hasRange() || (operation.hasTxn() && isReadOnly(operation.getTxn()));
        return txn.getSuccessList().stream().allMatch(isRead)
                && txn.getFailureList().stream().allMatch(isRead);
    }

    private static TransactionResult toResult(TxnResponse txn, long resultRevision) {
        return new TransactionResult(txn.getSucceeded(), resultRevision, txn.getResultsList());
    }

    private static RangeRequest createRange(KeyRange keys, int limit, long rangeRevision) {
        return RangeRequest.newBuilder()
                .setKey(keys.start())
                .setRangeEnd(keys.end())
                .setLimit(limit)
                .setRevision(rangeRevision)
                .build();
    }

    private static Optional<Entry> findFirstEntry(RangeResponse range) {
        return range.getKeyValuesCount() == 0 ? Optional.empty() : Optional.of(Entry.from(range.getKeyValues(0)));
    }
}

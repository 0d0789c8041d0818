package io.viewstamp.testkit.driver;

import com.google.protobuf.ByteString;
import io.viewstamp.client.Entry;
import io.viewstamp.client.FencingToken;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.LossReason;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Operation;
import io.viewstamp.client.RawNamespace;
import io.viewstamp.client.Session;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.client.ShardOwners;
import io.viewstamp.client.StreamListener;
import io.viewstamp.client.Transaction;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.WatchEvent;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs the load generator's operations through the public Java client. */
final class ViewstampDriverNamespace implements DriverNamespace {
    private static final int SCAN_PAGE_KEYS = 1000;

    private final Namespace namespace;
    private final RawNamespace raw;

    ViewstampDriverNamespace(Namespace namespace) {
        this.namespace = namespace;
        raw = namespace.getRaw();
    }

    @Override
    public boolean preservesWriteOrder() {
        return true;
    }

    /** Uses the protocol-level call, because the checker needs the namespace's revision. */
    @Override
    public CompletableFuture<Reply> get(String key) {
        RangeRequest range =
                RangeRequest.newBuilder().setKey(ByteString.copyFromUtf8(key)).build();
        return mapResponse(raw.call(Request.newBuilder().setRange(range).build()), ViewstampDriverNamespace::toReply);
    }

    /** Like {@code thenApply}, but without its CompletionException, whose stack trace dominates the cost of a failure. */
    private static <T> CompletableFuture<Reply> mapResponse(CompletableFuture<T> future, Function<T, Reply> mapper) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        var _ = future.handle((value, error) -> {
            try {
                return error == null ? reply.complete(mapper.apply(value)) : reply.completeExceptionally(error);
            } catch (RuntimeException e) {
                return reply.completeExceptionally(e);
            }
        });
        return reply;
    }

    private static Reply toReply(Response response) {
        RangeResponse range = response.getRange();
        if (range.getKeyValuesCount() == 0) {
            return new Reply(range.getRevision(), false, null, 0);
        }
        KeyValue keyValue = range.getKeyValues(0);
        return new Reply(range.getRevision(), false, keyValue.getValue(), keyValue.getModRevision());
    }

    @Override
    public CompletableFuture<Reply> put(String key, ByteString value) {
        return mapResponse(namespace.putAsync(ByteString.copyFromUtf8(key), value), Reply::written);
    }

    @Override
    public CompletableFuture<Reply> compareAndSet(String key, ByteString value, long expectedRevision) {
        return mapResponse(
                namespace.compareAndSetAsync(ByteString.copyFromUtf8(key), value, expectedRevision),
                result -> result.succeeded()
                        ? Reply.written(result.revision())
                        : new Reply(
                                result.revision(),
                                false,
                                null,
                                result.current().map(Entry::modRevision).orElse(0L)));
    }

    @Override
    public CompletableFuture<Reply> putFenced(String key, ByteString value, String election, long token) {
        return mapResponse(
                namespace.withFence(new FencingToken(election, token)).putAsync(ByteString.copyFromUtf8(key), value),
                Reply::written);
    }

    @Override
    public CompletableFuture<Reply> putAll(Map<String, ByteString> values) {
        Operation[] puts = values.entrySet().stream()
                .map(entry -> Operation.put(ByteString.copyFromUtf8(entry.getKey()), entry.getValue()))
                .toArray(Operation[]::new);
        return namespace.commitAsync(Transaction.of(puts)).thenApply(result -> Reply.written(result.revision()));
    }

    @Override
    public CompletableFuture<List<Item>> scanAfter(String afterKey) {
        return namespace
                .getRangeAsync(KeyRange.all().startAfter(ByteString.copyFromUtf8(afterKey)), SCAN_PAGE_KEYS)
                .thenApply(page -> page.entries().stream()
                        .map(entry -> new Item(
                                entry.keyString(),
                                new Reply(page.revision(), false, entry.value(), entry.modRevision())))
                        .toList());
    }

    @Override
    public CompletableFuture<Watch> watchPrefix(String prefix, long startRevision, WatchListener listener) {
        return namespace
                .watchAsync(KeyRange.prefix(prefix), startRevision, new ListenerAdapter(listener))
                .thenApply(watch -> watch::requestProgress);
    }

    @Override
    public CompletableFuture<DriverSession> openSession(Duration ttl) {
        return namespace.openSessionAsync(ttl).thenApply(SessionAdapter::new);
    }

    @Override
    public CompletableFuture<?> observeShardSet(String shardSet, StreamListener<ShardOwners> listener) {
        return namespace.observeShardSetAsync(shardSet, listener);
    }

    private record ListenerAdapter(WatchListener listener) implements io.viewstamp.client.WatchListener {
        @Override
        public void onEvent(WatchEvent event) {
            listener.onEvent(
                    event.entry().keyString(),
                    event.deleted() ? null : event.entry().value(),
                    event.revision());
        }

        @Override
        public void onProgress(long revision) {
            listener.onProgress(revision);
        }

        @Override
        public void onError(ViewstampException error) {
            listener.onError(error);
        }
    }

    private record SessionAdapter(Session session) implements DriverSession {
        @Override
        public CompletableFuture<Grant> campaign(String election) {
            return session.campaignAsync(election, "worker").thenApply(GrantAdapter::new);
        }

        @Override
        public CompletableFuture<?> joinShardSet(
                String shardSet,
                int shardCount,
                String instanceId,
                BiConsumer<String, Grant> onAcquired,
                Runnable onReplaced) {
            CompletableFuture<ShardMembership> joined = new CompletableFuture<>();
            ShardListener listener = new ShardAdapter(joined, onAcquired, onReplaced);
            if (instanceId.isEmpty()) {
                return session.joinShardSetAsync(shardSet, shardCount, "session-" + session.getId(), listener)
                        .thenAccept(joined::complete);
            }
            return session.joinShardSetAsync(
                            shardSet,
                            shardCount,
                            instanceId,
                            ShardOptions.defaults().withInstanceId(instanceId),
                            listener)
                    .thenAccept(joined::complete);
        }

        @Override
        public CompletableFuture<Void> whenEnded() {
            return session.whenEnded();
        }
    }

    private record ShardAdapter(
            CompletableFuture<ShardMembership> joined,
            BiConsumer<String, DriverSession.Grant> receiver,
            Runnable replacementListener)
            implements ShardListener {
        @Override
        public void onAcquired(int shard, long token) {
            var _ = joined.thenAccept(membership -> membership
                    .getOwnership(shard)
                    .filter(grant -> grant.getToken() == token)
                    .ifPresent(grant -> receiver.accept(grant.getFencingToken().election(), new GrantAdapter(grant))));
        }

        @Override
        public void onReleased(int shard) {
            // The grant reports its own end.
        }

        @Override
        public void onReplaced() {
            replacementListener.run();
        }
    }

    private record GrantAdapter(Leadership leadership) implements DriverSession.Grant {
        @Override
        public long getToken() {
            return leadership.getToken();
        }

        @Override
        public long getDeadlineNanos() {
            return leadership.getDeadlineNanos();
        }

        @Override
        public void onLost(Consumer<Boolean> callback) {
            // The scenario rolling-upgrade runs this class with a client that lacks LossReason.isHandoff.
            leadership.onLost(
                    reason -> callback.accept(reason == LossReason.RESIGNED || reason == LossReason.RELEASE_REQUESTED));
        }

        @Override
        public CompletableFuture<Void> resign() {
            return leadership.resignAsync();
        }
    }
}

package io.viewstamp.testkit.driver;

import com.google.protobuf.ByteString;
import io.viewstamp.client.ShardOwners;
import io.viewstamp.client.StreamListener;
import io.viewstamp.testkit.history.Result;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One client's linearizable operations on one namespace. */
public interface DriverNamespace {
    /**
     * The state of one key after an operation.
     *
     * @param value set only by a read of an existing key
     */
    record Reply(long revision, boolean changed, @Nullable ByteString value, long modRevision) {
        public static Reply written(long revision) {
            return new Reply(revision, true, null, revision);
        }

        /** {@code valueFormatter} returns the form in which the history has a value. */
        public Result toResult(Function<ByteString, String> valueFormatter) {
            if (value != null) {
                return Result.found(revision, valueFormatter.apply(value), modRevision);
            }
            return changed ? Result.written(revision) : Result.atRevision(revision);
        }
    }

    record Item(String key, Reply response) {}

    interface WatchListener {
        /** {@code value} is null for a deletion. */
        void onEvent(String key, @Nullable ByteString value, long revision);

        void onProgress(long revision);

        /** The watch has ended. */
        void onError(Throwable error);
    }

    interface Watch {
        void requestProgress();
    }

    /** Returns whether pipelined writes take effect in call order. The checker then verifies it. */
    boolean preservesWriteOrder();

    CompletableFuture<Reply> get(String key);

    CompletableFuture<Reply> put(String key, ByteString value);

    CompletableFuture<Reply> compareAndSet(String key, ByteString value, long expectedRevision);

    CompletableFuture<Reply> putFenced(String key, ByteString value, String election, long token);

    /** Writes up to 128 keys at one revision. */
    CompletableFuture<Reply> putAll(Map<String, ByteString> values);

    /** Reads some of the keys that follow {@code afterKey}, in order. An empty list means that there are none. */
    CompletableFuture<List<Item>> scanAfter(String afterKey);

    CompletableFuture<Watch> watchPrefix(String prefix, long startRevision, WatchListener listener);

    CompletableFuture<DriverSession> openSession(Duration ttl);

    /** Passes the owners of {@code shardSet} to {@code listener}, and then a table after each change. */
    default CompletableFuture<?> observeShardSet(String shardSet, StreamListener<ShardOwners> listener) {
        throw new UnsupportedOperationException("this system has no shard sets; use router_count=0");
    }
}

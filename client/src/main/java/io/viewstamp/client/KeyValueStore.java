package io.viewstamp.client;

import static io.viewstamp.client.Utf8.encodeString;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Linearizable operations on keys. Strings are encoded as UTF-8, and arrays are copied.
 *
 * <p>One client's writes to a namespace take effect at most once each and in call order, even when many are pending.
 * A read is ordered after the writes that completed before it was called. Cancelling a future does not cancel a write.
 */
public interface KeyValueStore {
    CompletableFuture<Optional<Entry>> getAsync(ByteString key);

    default CompletableFuture<Optional<Entry>> getAsync(byte[] key) {
        return getAsync(ByteString.copyFrom(key));
    }

    default CompletableFuture<Optional<Entry>> getAsync(String key) {
        return getAsync(encodeString(key));
    }

    default Optional<Entry> get(ByteString key) {
        return Blocking.call(() -> getAsync(key));
    }

    default Optional<Entry> get(byte[] key) {
        return get(ByteString.copyFrom(key));
    }

    default Optional<Entry> get(String key) {
        return get(encodeString(key));
    }

    /**
     * Reads at most {@code limit} entries (0 for as many as fit one response). To continue, read
     * {@code range.startAfter(lastKey)} from {@code atRevision(page.revision())}.
     */
    CompletableFuture<Page> getRangeAsync(KeyRange range, int limit);

    default Page getRange(KeyRange range, int limit) {
        return Blocking.call(() -> getRangeAsync(range, limit));
    }

    /** Reads the whole range at one revision, page by page. The timeout applies to each page. */
    CompletableFuture<Page> listAsync(KeyRange range);

    default CompletableFuture<Page> listAsync(String prefix) {
        return listAsync(KeyRange.prefix(prefix));
    }

    default Page list(KeyRange range) {
        return Blocking.call(() -> listAsync(range));
    }

    default Page list(String prefix) {
        return list(KeyRange.prefix(prefix));
    }

    /** Stores {@code value} and returns the revision of the write. */
    CompletableFuture<Long> putAsync(ByteString key, ByteString value);

    default CompletableFuture<Long> putAsync(byte[] key, byte[] value) {
        return putAsync(ByteString.copyFrom(key), ByteString.copyFrom(value));
    }

    default CompletableFuture<Long> putAsync(String key, byte[] value) {
        return putAsync(encodeString(key), ByteString.copyFrom(value));
    }

    default CompletableFuture<Long> putAsync(String key, String value) {
        return putAsync(encodeString(key), encodeString(value));
    }

    default long put(ByteString key, ByteString value) {
        return Blocking.call(() -> putAsync(key, value));
    }

    default long put(byte[] key, byte[] value) {
        return put(ByteString.copyFrom(key), ByteString.copyFrom(value));
    }

    default long put(String key, byte[] value) {
        return put(encodeString(key), ByteString.copyFrom(value));
    }

    default long put(String key, String value) {
        return put(encodeString(key), encodeString(value));
    }

    /** Stores {@code value} if the key's modification revision is {@code expectedRevision} (0 for an absent key). */
    CompletableFuture<CasResult> compareAndSetAsync(ByteString key, ByteString value, long expectedRevision);

    default CompletableFuture<CasResult> compareAndSetAsync(byte[] key, byte[] value, long expectedRevision) {
        return compareAndSetAsync(ByteString.copyFrom(key), ByteString.copyFrom(value), expectedRevision);
    }

    default CompletableFuture<CasResult> compareAndSetAsync(String key, byte[] value, long expectedRevision) {
        return compareAndSetAsync(encodeString(key), ByteString.copyFrom(value), expectedRevision);
    }

    default CompletableFuture<CasResult> compareAndSetAsync(String key, String value, long expectedRevision) {
        return compareAndSetAsync(encodeString(key), encodeString(value), expectedRevision);
    }

    default CasResult compareAndSet(ByteString key, ByteString value, long expectedRevision) {
        return Blocking.call(() -> compareAndSetAsync(key, value, expectedRevision));
    }

    default CasResult compareAndSet(byte[] key, byte[] value, long expectedRevision) {
        return compareAndSet(ByteString.copyFrom(key), ByteString.copyFrom(value), expectedRevision);
    }

    default CasResult compareAndSet(String key, byte[] value, long expectedRevision) {
        return compareAndSet(encodeString(key), ByteString.copyFrom(value), expectedRevision);
    }

    default CasResult compareAndSet(String key, String value, long expectedRevision) {
        return compareAndSet(encodeString(key), encodeString(value), expectedRevision);
    }

    CompletableFuture<DeleteResult> deleteAsync(KeyRange range);

    default CompletableFuture<DeleteResult> deleteAsync(ByteString key) {
        return deleteAsync(KeyRange.key(key));
    }

    default CompletableFuture<DeleteResult> deleteAsync(byte[] key) {
        return deleteAsync(ByteString.copyFrom(key));
    }

    default CompletableFuture<DeleteResult> deleteAsync(String key) {
        return deleteAsync(KeyRange.key(key));
    }

    default DeleteResult delete(KeyRange range) {
        return Blocking.call(() -> deleteAsync(range));
    }

    default DeleteResult delete(ByteString key) {
        return delete(KeyRange.key(key));
    }

    default DeleteResult delete(byte[] key) {
        return delete(ByteString.copyFrom(key));
    }

    default DeleteResult delete(String key) {
        return delete(KeyRange.key(key));
    }

    /** Runs {@code transaction} atomically. One without puts, deletions or a fence is served as a read. */
    CompletableFuture<TransactionResult> commitAsync(Transaction transaction);

    default TransactionResult commit(Transaction transaction) {
        return Blocking.call(() -> commitAsync(transaction));
    }
}

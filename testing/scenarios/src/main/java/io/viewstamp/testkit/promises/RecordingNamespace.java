package io.viewstamp.testkit.promises;

import io.viewstamp.client.Entry;
import io.viewstamp.client.FencedException;
import io.viewstamp.client.FencingToken;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.NotAppliedException;
import io.viewstamp.client.Operation;
import io.viewstamp.client.OutcomeUnknownException;
import io.viewstamp.client.Page;
import io.viewstamp.client.Transaction;
import io.viewstamp.client.TransactionResult;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.testkit.promises.Event.Call;
import io.viewstamp.testkit.promises.Event.Item;
import io.viewstamp.testkit.promises.Event.Outcome;
import io.viewstamp.testkit.promises.Event.Read;
import io.viewstamp.testkit.promises.Event.ReadKind;
import io.viewstamp.testkit.promises.Event.Write;
import io.viewstamp.testkit.promises.Event.WriteKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends one client's calls to one namespace and records them. Its futures complete normally once the call is recorded.
 * Thread-safe; the lock makes the recorded sequence the call order.
 */
final class RecordingNamespace {
    /** Every recorded key has this prefix, and nothing else writes below it. */
    static final String DATA = "data/";

    static final String LARGE_KEYS = DATA + "large/";

    private static final String PADDING = "#".repeat(64 * 1024);
    private static final int PAGE_LIMIT = 3;

    private record WriteResult(boolean changed, long revision, List<Entry> current) {}

    private final RunRecord record;
    private final String clientName;
    private final Namespace namespace;
    private long writeCount;

    RecordingNamespace(RunRecord record, String clientName, Namespace namespace) {
        this.record = record;
        this.clientName = clientName;
        this.namespace = namespace;
    }

    String getClientName() {
        return clientName;
    }

    Namespace getNamespace() {
        return namespace;
    }

    Call endCall(long startNanos) {
        return new Call(clientName, namespace.getName(), startNanos, record.getNanos());
    }

    /** Puts a key that is never written again, so that its loss or duplication stays visible. */
    CompletableFuture<Write> insertKey(Duration timeout) {
        return putKey(DATA + "unique/" + record.createId(), null, timeout);
    }

    CompletableFuture<Write> putKey(String key, @Nullable FencingToken fence, Duration timeout) {
        Namespace view = (fence == null ? namespace : namespace.withFence(fence)).withTimeout(timeout);
        return sendWrite(
                WriteKind.PUT,
                List.of(key),
                0,
                fence,
                value -> view.putAsync(key, key.startsWith(LARGE_KEYS) ? value + PADDING : value)
                        .thenApply(revision -> new WriteResult(true, revision, List.of())));
    }

    CompletableFuture<Write> putAtomically(List<String> keys, Duration timeout) {
        return sendWrite(WriteKind.PUT, keys, 0, null, value -> {
            Operation[] puts =
                    keys.stream().map(key -> Operation.put(key, value)).toArray(Operation[]::new);
            return namespace
                    .withTimeout(timeout)
                    .commitAsync(Transaction.of(puts))
                    .thenApply(result -> new WriteResult(true, result.revision(), List.of()));
        });
    }

    CompletableFuture<Write> compareAndSet(String key, long expectedRevision, Duration timeout) {
        return sendWrite(
                WriteKind.COMPARE_AND_SET,
                List.of(key),
                expectedRevision,
                null,
                value -> namespace
                        .withTimeout(timeout)
                        .compareAndSetAsync(key, value, expectedRevision)
                        .thenApply(result -> new WriteResult(
                                result.succeeded(),
                                result.revision(),
                                result.current().stream().toList())));
    }

    CompletableFuture<Write> deleteKey(String key, Duration timeout) {
        return sendWrite(
                WriteKind.DELETE,
                List.of(key),
                0,
                null,
                _ -> namespace
                        .withTimeout(timeout)
                        .deleteAsync(key)
                        .thenApply(result -> new WriteResult(result.deletedCount() > 0, result.revision(), List.of())));
    }

    Read readKey(String key, Duration timeout) {
        return recordRead(
                ReadKind.KEY, key, () -> namespace.withTimeout(timeout).getRange(KeyRange.key(key), 1));
    }

    /** Reads keys, which must be all keys with the prefix, in one transaction. */
    Read readAtomically(String prefix, List<String> keys, Duration timeout) {
        return recordRead(ReadKind.TRANSACTION, prefix, () -> {
            TransactionResult result = namespace
                    .withTimeout(timeout)
                    .commit(Transaction.of(keys.stream().map(Operation::get).toArray(Operation[]::new)));
            List<Entry> entries = IntStream.range(0, keys.size())
                    .mapToObj(result::getEntries)
                    .flatMap(List::stream)
                    .toList();
            return new Page(entries, result.revision(), false);
        });
    }

    Read listKeys(ReadKind kind, String prefix, Duration timeout) {
        return recordRead(kind, prefix, () -> namespace.withTimeout(timeout).list(prefix));
    }

    /** Requests each page explicitly, as the Javadoc of getRange describes. */
    Read readPages(String prefix, Duration timeout) {
        return recordRead(ReadKind.PAGED, prefix, () -> {
            KeyRange range = KeyRange.prefix(prefix);
            Page page = namespace.withTimeout(timeout).getRange(range, PAGE_LIMIT);
            long revision = page.revision();
            List<Entry> entries = new ArrayList<>(page.entries());
            while (page.hasMore()) {
                page = namespace
                        .withTimeout(timeout)
                        .atRevision(revision)
                        .getRange(range.startAfter(entries.getLast().key()), PAGE_LIMIT);
                entries.addAll(page.entries());
            }
            return new Page(entries, revision, false);
        });
    }

    Read readAtRevision(String prefix, long revision, Duration timeout) {
        Namespace view = namespace.withTimeout(timeout).atRevision(revision);
        return recordRead(
                ReadKind.HISTORICAL, prefix, () -> new Page(view.list(prefix).entries(), revision, false));
    }

    Read recordRead(ReadKind kind, String prefix, Supplier<Page> reader) {
        long startNanos = record.getNanos();
        Read read;
        try {
            Page page = reader.get();
            read = new Read(
                    endCall(startNanos), kind, prefix, Outcome.OK, page.revision(), convertEntries(page.entries()));
        } catch (ViewstampException e) {
            read = new Read(endCall(startNanos), kind, prefix, Outcome.NOT_APPLIED, 0, List.of());
        }
        record.addEvent(read);
        return read;
    }

    /** Removes the padding only if it is intact, so that a damaged large value matches no write. */
    static String decodeValue(Entry entry) {
        String value = entry.valueString();
        if (!entry.keyString().startsWith(LARGE_KEYS)) {
            return value;
        }
        return value.endsWith(PADDING) ? value.substring(0, value.length() - PADDING.length()) : "damaged padding";
    }

    private synchronized CompletableFuture<Write> sendWrite(
            WriteKind kind,
            List<String> keys,
            long expectedRevision,
            @Nullable FencingToken fence,
            Function<String, CompletableFuture<WriteResult>> sender) {
        String value = record.createId();
        long sequence = writeCount++;
        long startNanos = record.getNanos();
        return sender.apply(value).handle((result, error) -> {
            Call call = endCall(startNanos);
            Outcome outcome = error != null ? classifyError(error) : result.changed() ? Outcome.OK : Outcome.NO_CHANGE;
            long revision = error != null ? 0 : result.revision();
            Write write = new Write(call, sequence, kind, keys, value, expectedRevision, fence, outcome, revision);
            record.addEvent(write);
            if (outcome == Outcome.NO_CHANGE) {
                List<Item> items = convertEntries(result.current());
                record.addEvent(new Read(call, ReadKind.WRITE_RESULT, keys.getFirst(), Outcome.OK, revision, items));
            }
            return write;
        });
    }

    private static Outcome classifyError(Throwable error) {
        Throwable cause = error instanceof CompletionException ? error.getCause() : error;
        return switch (cause) {
            case FencedException _ -> Outcome.FENCED;
            case NotAppliedException _ -> Outcome.NOT_APPLIED;
            case OutcomeUnknownException _ -> Outcome.UNKNOWN;
            case null, default -> throw new IllegalStateException("a write failed with an undocumented error", error);
        };
    }

    private static List<Item> convertEntries(List<Entry> entries) {
        return entries.stream()
                .map(entry -> new Item(entry.keyString(), decodeValue(entry), entry.modRevision(), entry.version()))
                .toList();
    }
}

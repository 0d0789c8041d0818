package io.viewstamp.testkit.promises;

import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Operation;
import io.viewstamp.client.Session;
import io.viewstamp.client.Transaction;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.testkit.promises.Event.BulkSize;
import io.viewstamp.testkit.promises.Event.BulkState;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** The only writer of {@link TestCluster#BULK}. Each step inserts thousands of keys and deletes them in one revision. */
final class BulkWriter {
    static final String PREFIX = "bulk/";
    static final KeyRange RANGE = KeyRange.prefix(PREFIX);

    private static final String INSERTED_KEYS = PREFIX + "key/";
    private static final int BATCH_KEY_COUNT = 128;
    private static final int MIN_BATCH_COUNT = 20;

    /** A transaction can still read all keys. */
    private static final int MAX_BATCH_COUNT = 160;

    /** Makes the events of the larger deletions exceed one watch response. */
    private static final String KEY_PADDING = "#".repeat(100);

    private static final Duration TTL = Duration.ofMinutes(5);

    private final RunRecord record;
    private final Namespace namespace;
    private BulkSize size = BulkSize.EMPTY;
    private long revision;
    private boolean ephemeral;

    BulkWriter(RunRecord record, Namespace namespace) {
        this.record = record;
        this.namespace = namespace.withTimeout(Workers.LIVENESS_TIMEOUT);
    }

    void runStep(Random random) {
        // Makes the state known again after the end of a session or a failed step.
        deleteRange();
        ephemeral = !ephemeral;
        if (ephemeral) {
            try (Session session = namespace.openSession(TTL)) {
                insertKeys(namespace.withSession(session), random);
                recordUnknownRevision(BulkSize.EMPTY);
                if (random.nextBoolean()) {
                    namespace.revokeSession(session.getId());
                }
            }
            return;
        }
        insertKeys(namespace, random);
        if (random.nextBoolean()) {
            String key = PREFIX + "replacement";
            Transaction replacement =
                    Transaction.of(Operation.delete(KeyRange.prefix(INSERTED_KEYS)), Operation.put(key, ""));
            recordWrite(
                    new BulkSize(1, key.length()),
                    () -> namespace.commit(replacement).revision());
        }
    }

    private void deleteRange() {
        recordWrite(BulkSize.EMPTY, () -> namespace.delete(RANGE).revision());
    }

    private void insertKeys(Namespace view, Random random) {
        Workers.sleepMillis(random.nextInt(300));
        String value = "v".repeat(random.nextInt(32));
        long batchBytes = (long) BATCH_KEY_COUNT * (createKey(0).length() + value.length());
        int batchCount = random.nextInt(MIN_BATCH_COUNT, MAX_BATCH_COUNT);
        for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
            // Each batch has keys in every page of a list.
            Operation[] puts = IntStream.iterate(batchIndex, index -> index + MAX_BATCH_COUNT)
                    .limit(BATCH_KEY_COUNT)
                    .mapToObj(index -> Operation.put(createKey(index), value))
                    .toArray(Operation[]::new);
            recordWrite(
                    new BulkSize(size.keyCount() + BATCH_KEY_COUNT, size.byteCount() + batchBytes),
                    () -> view.commit(Transaction.of(puts)).revision());
        }
        Workers.sleepMillis(random.nextInt(1000));
    }

    private void recordWrite(BulkSize newSize, LongSupplier write) {
        try {
            revision = write.getAsLong();
        } catch (ViewstampException e) {
            recordUnknownRevision(newSize);
            throw e;
        }
        size = newSize;
        record.addEvent(new BulkState(revision, record.getNanos(), List.of(size), ephemeral));
    }

    private void recordUnknownRevision(BulkSize newSize) {
        record.addEvent(new BulkState(revision + 1, Event.NEVER, List.of(size, newSize, BulkSize.EMPTY), ephemeral));
    }

    private static String createKey(int index) {
        return INSERTED_KEYS + (100_000 + index) + KEY_PADDING;
    }
}

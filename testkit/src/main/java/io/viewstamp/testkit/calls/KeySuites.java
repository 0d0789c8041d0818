package io.viewstamp.testkit.calls;

import static io.viewstamp.testkit.calls.SuiteRun.await;
import static io.viewstamp.testkit.calls.SuiteRun.checkEqual;
import static io.viewstamp.testkit.calls.SuiteRun.formatKey;
import static io.viewstamp.testkit.calls.SuiteRun.formatValue;

import com.google.protobuf.ByteString;
import io.viewstamp.client.Condition;
import io.viewstamp.client.Entry;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Operation;
import io.viewstamp.client.Transaction;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Ranges, large values, transactions and prefix deletions, through the Java client and the etcd API. */
final class KeySuites {
    private static final KeyRange ALL_KEYS = KeyRange.prefix("k/");
    private static final int PAGE_KEY_COUNT = 500;

    /** The calls that both APIs have. */
    private interface KeyApi {
        String getName();

        /** With a {@code limit} of 0, reads the whole range. */
        List<Map.Entry<ByteString, ByteString>> readRange(KeyRange range, int limit, long revision);

        long countKeys(KeyRange range);

        void putKey(ByteString key, ByteString value);

        /** Stores {@code value} in the first {@code keyCount} keys if all have {@code version}. */
        boolean putIfVersion(int keyCount, long version, ByteString value);

        long deleteRange(KeyRange range);
    }

    private KeySuites() {}

    private static List<KeyApi> listApis(SuiteRun run) {
        return List.of(new JavaApi(run), new EtcdApi(run.etcd));
    }

    static void runRanges(SuiteRun run) {
        int keyCount = run.scaleSize(100_000);
        run.measureHeap("key of 26 bytes", keyCount, () -> run.loadKeys(keyCount, SuiteRun::formatValue));
        for (KeyApi api : listApis(run)) {
            timeCurrentRanges(run, api, keyCount);
            timePastRanges(run, api, keyCount);
        }
        // The read with which etcd's lock and election recipes find the owner.
        Etcd.RangeRequest oldestKey = EtcdApi.selectRange(ALL_KEYS)
                .setSortTarget(Etcd.RangeRequest.SortTarget.CREATE)
                .setLimit(1)
                .build();
        run.timeCall(
                "oldest key",
                "etcd",
                keyCount,
                5,
                _ -> run.etcd.call(EtcdMethods.RANGE, oldestKey),
                (range, _) -> checkEqual(
                        "the oldest key", formatKey(0), range.getKvs(0).getKey()));
    }

    private static void timeCurrentRanges(SuiteRun run, KeyApi api, int keyCount) {
        int count = run.scaleCount(2000);
        int stride = (keyCount - 10) / count;
        run.timeCall(
                "range of 10 keys",
                api.getName(),
                keyCount,
                count,
                index -> api.readRange(new KeyRange(formatKey(index * stride), ALL_KEYS.end()), 10, 0),
                (entries, index) -> checkEntries(entries, index * stride, 10));
        run.timeCall(
                "count only",
                api.getName(),
                keyCount,
                count,
                _ -> api.countKeys(ALL_KEYS),
                (actual, _) -> checkEqual("the key count", (long) keyCount, actual));
        run.timeCall(
                "whole range",
                api.getName(),
                keyCount,
                3,
                _ -> api.readRange(ALL_KEYS, 0, 0),
                (entries, _) -> checkEntries(entries, 0, keyCount));
        run.timeCall(
                "pages of 500",
                api.getName(),
                keyCount,
                3,
                _ -> readPages(api, keyCount, 0),
                (entries, _) -> checkEntries(entries, 0, keyCount));
    }

    /** Reads a twentieth of the keys at the revision before they were all overwritten. */
    private static void timePastRanges(SuiteRun run, KeyApi api, int keyCount) {
        int changeCount = keyCount / 20;
        long revision = run.namespace.getInfo().getRevision();
        run.loadKeys(changeCount, _ -> ByteString.EMPTY);
        run.timeCall(
                "past revision, one key",
                api.getName(),
                changeCount,
                50,
                index -> api.readRange(KeyRange.key(formatKey(index)), 1, revision),
                (entries, index) -> checkEntries(entries, index, 1));
        run.timeCall(
                "past revision, pages of 500",
                api.getName(),
                changeCount,
                1,
                _ -> readPages(api, changeCount, revision),
                (entries, _) -> checkEntries(entries, 0, changeCount));
        run.loadKeys(changeCount, SuiteRun::formatValue);
    }

    private static List<Map.Entry<ByteString, ByteString>> readPages(KeyApi api, int keyCount, long revision) {
        List<Map.Entry<ByteString, ByteString>> entries = new ArrayList<>();
        for (int index = 0; index < keyCount; index += PAGE_KEY_COUNT) {
            entries.addAll(
                    api.readRange(new KeyRange(formatKey(index), formatKey(keyCount)), PAGE_KEY_COUNT, revision));
        }
        return entries;
    }

    private static void checkEntries(List<Map.Entry<ByteString, ByteString>> entries, int firstIndex, int count) {
        checkEqual("the entry count", count, entries.size());
        for (int index = 0; index < count; index++) {
            checkEqual(
                    "an entry",
                    Map.entry(formatKey(firstIndex + index), formatValue(firstIndex + index)),
                    entries.get(index));
        }
    }

    static void runWrites(SuiteRun run) {
        for (KeyApi api : listApis(run)) {
            timeLargeValues(run, api);
            timeTransactions(run, api);
            int keyCount = run.scaleSize(10_000);
            run.loadKeys(keyCount, SuiteRun::formatValue);
            run.timeOnce(
                    "prefix delete",
                    api.getName(),
                    keyCount,
                    () -> checkEqual("the deleted count", (long) keyCount, api.deleteRange(ALL_KEYS)));
        }
        timeWatchedDeletion(run);
    }

    private static void timeLargeValues(SuiteRun run, KeyApi api) {
        byte[] bytes = new byte[run.scaleSize(100 * 1024)];
        SplittableRandom random = new SplittableRandom(bytes.length);
        List<ByteString> values = new ArrayList<>();
        while (values.size() < run.scaleCount(100)) {
            random.nextBytes(bytes);
            values.add(ByteString.copyFrom(bytes));
        }
        run.timeCall(
                "large put",
                api.getName(),
                bytes.length,
                values.size(),
                index -> {
                    api.putKey(formatKey(index), values.get(index));
                    return index;
                },
                (_, index) -> checkEqual("the key count", index + 1L, api.countKeys(ALL_KEYS)));
        run.timeCall(
                "large get",
                api.getName(),
                bytes.length,
                values.size(),
                index -> api.readRange(KeyRange.key(formatKey(index)), 1, 0),
                (entries, index) ->
                        checkEqual("a large value", List.of(Map.entry(formatKey(index), values.get(index))), entries));
        checkEqual("the deleted count", (long) values.size(), api.deleteRange(ALL_KEYS));
    }

    private static void timeTransactions(SuiteRun run, KeyApi api) {
        int keyCount = run.scaleSize(12);
        int count = run.scaleCount(1000);
        run.timeCall(
                "transaction, compares and puts",
                api.getName(),
                keyCount,
                count,
                version -> api.putIfVersion(keyCount, version, formatValue(version)),
                (succeeded, version) -> checkEqual("success at version=" + version, true, succeeded));
        checkEqual("success at a stale version", false, api.putIfVersion(keyCount, count - 1, ByteString.EMPTY));
        checkEqual(
                "the last transaction's values",
                IntStream.range(0, keyCount)
                        .mapToObj(index -> Map.entry(formatKey(index), formatValue(count - 1)))
                        .toList(),
                api.readRange(ALL_KEYS, 0, 0));
        checkEqual("the deleted count", (long) keyCount, api.deleteRange(ALL_KEYS));
    }

    /** Ends when a watcher has received the last deletion. */
    private static void timeWatchedDeletion(SuiteRun run) {
        int keyCount = run.scaleSize(10_000);
        long revision = run.loadKeys(keyCount, SuiteRun::formatValue) + 1;
        AtomicInteger eventCount = new AtomicInteger();
        CompletableFuture<Integer> received = new CompletableFuture<>();
        run.openNamespace().watch("k/", WatchSuite.createListener(received::completeExceptionally, event -> {
            checkEqual(
                    "a deletion event",
                    List.of(true, formatKey(eventCount.get()), revision),
                    List.of(event.deleted(), event.entry().key(), event.revision()));
            if (eventCount.incrementAndGet() == keyCount) {
                received.complete(keyCount);
            }
        }));
        run.timeOnce("prefix delete, watched", "java", keyCount, () -> {
            checkEqual(
                    "the deleted count",
                    (long) keyCount,
                    run.namespace.delete(ALL_KEYS).deletedCount());
            await(received);
        });
    }

    private record JavaApi(SuiteRun run) implements KeyApi {
        @Override
        public String getName() {
            return "java";
        }

        @Override
        public List<Map.Entry<ByteString, ByteString>> readRange(KeyRange range, int limit, long revision) {
            List<Entry> entries = limit == 0
                    ? run.namespace.atRevision(revision).list(range).entries()
                    : run.namespace.atRevision(revision).getRange(range, limit).entries();
            return entries.stream()
                    .map(entry -> Map.entry(entry.key(), entry.value()))
                    .toList();
        }

        @Override
        public long countKeys(KeyRange range) {
            RangeRequest.Builder request = RangeRequest.newBuilder()
                    .setKey(range.start())
                    .setRangeEnd(range.end())
                    .setCountOnly(true);
            return await(run.namespace
                            .getRaw()
                            .call(Request.newBuilder().setRange(request).build()))
                    .getRange()
                    .getCount();
        }

        @Override
        public void putKey(ByteString key, ByteString value) {
            run.namespace.put(key, value);
        }

        @Override
        public boolean putIfVersion(int keyCount, long version, ByteString value) {
            Condition[] conditions = new Condition[keyCount];
            Operation[] puts = new Operation[keyCount];
            for (int index = 0; index < keyCount; index++) {
                conditions[index] = Condition.versionEquals(formatKey(index).toStringUtf8(), version);
                puts[index] = Operation.put(formatKey(index), value);
            }
            return run.namespace.commit(Transaction.when(conditions).then(puts)).succeeded();
        }

        @Override
        public long deleteRange(KeyRange range) {
            return run.namespace.delete(range).deletedCount();
        }
    }

    private record EtcdApi(EtcdClient etcd) implements KeyApi {
        static Etcd.RangeRequest.Builder selectRange(KeyRange range) {
            return Etcd.RangeRequest.newBuilder().setKey(range.start()).setRangeEnd(range.end());
        }

        @Override
        public String getName() {
            return "etcd";
        }

        @Override
        public List<Map.Entry<ByteString, ByteString>> readRange(KeyRange range, int limit, long revision) {
            return etcd
                    .call(
                            EtcdMethods.RANGE,
                            selectRange(range)
                                    .setLimit(limit)
                                    .setRevision(revision)
                                    .build())
                    .getKvsList()
                    .stream()
                    .map(keyValue -> Map.entry(keyValue.getKey(), keyValue.getValue()))
                    .toList();
        }

        @Override
        public long countKeys(KeyRange range) {
            return etcd.call(
                            EtcdMethods.RANGE,
                            selectRange(range).setCountOnly(true).build())
                    .getCount();
        }

        @Override
        public void putKey(ByteString key, ByteString value) {
            etcd.call(
                    EtcdMethods.PUT,
                    Etcd.PutRequest.newBuilder().setKey(key).setValue(value).build());
        }

        @Override
        public boolean putIfVersion(int keyCount, long version, ByteString value) {
            Etcd.TxnRequest.Builder txn = Etcd.TxnRequest.newBuilder();
            for (int index = 0; index < keyCount; index++) {
                txn.addCompare(Etcd.Compare.newBuilder()
                                .setKey(formatKey(index))
                                .setVersion(version))
                        .addSuccess(Etcd.RequestOp.newBuilder()
                                .setPut(Etcd.PutRequest.newBuilder()
                                        .setKey(formatKey(index))
                                        .setValue(value)));
            }
            return etcd.call(EtcdMethods.TXN, txn.build()).getSucceeded();
        }

        @Override
        public long deleteRange(KeyRange range) {
            return etcd.call(
                            EtcdMethods.DELETE_RANGE,
                            Etcd.DeleteRangeRequest.newBuilder()
                                    .setKey(range.start())
                                    .setRangeEnd(range.end())
                                    .build())
                    .getDeleted();
        }
    }
}

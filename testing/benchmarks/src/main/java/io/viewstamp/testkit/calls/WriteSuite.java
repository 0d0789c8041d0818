package io.viewstamp.testkit.calls;

import static io.viewstamp.testkit.calls.Responses.awaitResponse;
import static io.viewstamp.testkit.calls.Responses.checkEqual;
import static io.viewstamp.testkit.calls.SuiteRun.ALL_KEYS;
import static io.viewstamp.testkit.calls.SuiteRun.formatKey;
import static io.viewstamp.testkit.calls.SuiteRun.formatValue;

import com.google.protobuf.ByteString;
import io.viewstamp.client.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Large values, transactions and prefix deletions. */
final class WriteSuite {
    private WriteSuite() {}

    static void runSuite(SuiteRun run) {
        for (KeyApi api : KeyApi.listApis(run)) {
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
            awaitResponse(received);
        });
    }
}

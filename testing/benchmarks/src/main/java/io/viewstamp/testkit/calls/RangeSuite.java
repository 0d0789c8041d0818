package io.viewstamp.testkit.calls;

import static io.viewstamp.testkit.calls.Responses.checkEqual;
import static io.viewstamp.testkit.calls.SuiteRun.ALL_KEYS;
import static io.viewstamp.testkit.calls.SuiteRun.formatKey;
import static io.viewstamp.testkit.calls.SuiteRun.formatValue;

import com.google.protobuf.ByteString;
import io.viewstamp.client.KeyRange;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Ranges at the current and at a past revision. */
final class RangeSuite {
    private static final int PAGE_KEY_COUNT = 500;

    private RangeSuite() {}

    static void runSuite(SuiteRun run) {
        int keyCount = run.scaleSize(100_000);
        run.measureHeap("key of 26 bytes", keyCount, () -> run.loadKeys(keyCount, SuiteRun::formatValue));
        for (KeyApi api : KeyApi.listApis(run)) {
            timeCurrentRanges(run, api, keyCount);
            timePastRanges(run, api, keyCount);
        }
        // The read with which etcd's lock and election recipes find the owner.
        Etcd.RangeRequest oldestKey = EtcdKeyApi.selectRange(ALL_KEYS)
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
}

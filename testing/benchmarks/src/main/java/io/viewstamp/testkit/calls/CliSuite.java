package io.viewstamp.testkit.calls;

import static io.viewstamp.testkit.calls.Responses.checkEqual;
import static io.viewstamp.testkit.calls.SuiteRun.ALL_KEYS;
import static io.viewstamp.testkit.calls.SuiteRun.formatKey;
import static io.viewstamp.testkit.calls.SuiteRun.formatValue;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Client commands. Each sample is one process, from its start to its exit. */
final class CliSuite {
    private CliSuite() {}

    static void runSuite(SuiteRun run) {
        int keyCount = run.scaleSize(10_000);
        int count = run.scaleCount(5);
        long revision = run.loadKeys(keyCount, SuiteRun::formatValue);
        run.timeCall(
                "get",
                "cli",
                keyCount,
                count,
                index -> run.runCli("get", formatKey(index).toStringUtf8()),
                (text, index) -> checkEqual("a value", formatValue(index).toStringUtf8() + "\n", text));
        run.timeCall(
                "put",
                "cli",
                keyCount,
                count,
                _ -> run.runCli("put", "other", "value"),
                (text, index) -> checkEqual("a revision", (revision + index + 1) + "\n", text));
        String listing = IntStream.range(0, keyCount)
                .mapToObj(index -> formatKey(index).toStringUtf8() + "\t"
                        + formatValue(index).toStringUtf8() + "\n")
                .collect(Collectors.joining());
        run.timeCall(
                "whole range",
                "cli",
                keyCount,
                count,
                _ -> run.runCli("list", "k/"),
                (text, _) -> checkEqual("whether the listing is complete", true, listing.equals(text)));
        run.timeCall(
                "prefix delete",
                "cli",
                keyCount,
                1,
                _ -> run.runCli("delete", "--prefix", "k/"),
                (_, _) -> checkEqual(
                        "the remaining keys",
                        List.of(),
                        run.namespace.list(ALL_KEYS).entries()));
    }
}

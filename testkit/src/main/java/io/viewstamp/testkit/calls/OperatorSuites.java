package io.viewstamp.testkit.calls;

import static io.viewstamp.testkit.calls.SuiteRun.checkEqual;
import static io.viewstamp.testkit.calls.SuiteRun.formatKey;
import static io.viewstamp.testkit.calls.SuiteRun.formatValue;

import com.google.protobuf.ByteString;
import io.viewstamp.client.Admin;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.testkit.cluster.LocalNode;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Namespace creation, node start and the command line. */
final class OperatorSuites {
    private OperatorSuites() {}

    static void runNamespaces(SuiteRun run) {
        int namespaceCount = run.scaleSize(30);
        ViewstampClient client = run.openClient();
        Admin admin = client.getAdmin();
        int initialCount = admin.listNamespaces().size();
        run.measureHeap(
                "namespace",
                namespaceCount,
                () -> run.timeCall(
                        "create a namespace and put",
                        "java",
                        namespaceCount,
                        namespaceCount,
                        index -> {
                            admin.createNamespace("created-" + index, 3);
                            return client.getNamespace("created-" + index).put(formatKey(0), formatValue(index));
                        },
                        (revision, index) -> checkEqual(
                                "the revision of the first put",
                                revision,
                                client.getNamespace("created-" + index)
                                        .get(formatKey(0))
                                        .orElseThrow()
                                        .modRevision())));
        run.timeCall(
                "status",
                "java",
                namespaceCount,
                10,
                _ -> admin.getStatus(),
                (status, _) ->
                        checkEqual("the namespace count", initialCount + namespaceCount, status.getNamespacesCount()));
        run.timeCall(
                "delete a namespace",
                "java",
                namespaceCount,
                namespaceCount,
                index -> {
                    admin.deleteNamespace("created-" + index);
                    return index;
                },
                (_, index) -> checkEqual(
                        "the namespace count",
                        initialCount + namespaceCount - index - 1,
                        admin.listNamespaces().size()));
    }

    /** Restarts all nodes at once, so that every key is read back from a data directory. The size is in KiB. */
    static void runRestart(SuiteRun run) {
        int keyCount = run.scaleSize(20_000);
        ByteString padding = ByteString.copyFrom(new byte[1000]);
        run.loadKeys(keyCount, index -> formatValue(index).concat(padding));
        List<LocalNode> nodes = run.cluster.getNodes();
        run.timeSamples("start 3 nodes, until a read", "java", keyCount, () -> {
            nodes.forEach(LocalNode::kill);
            long startNanos = System.nanoTime();
            run.cluster.startNodes(nodes);
            checkEqual("the key count", (long) keyCount, run.namespace.getInfo().getKeyCount());
            return new long[] {System.nanoTime() - startNanos};
        });
        checkEqual(
                "the values",
                IntStream.range(0, keyCount)
                        .mapToObj(index -> formatValue(index).concat(padding))
                        .toList(),
                run.namespace.list("k/").entries().stream()
                        .map(entry -> entry.value())
                        .toList());
        run.cluster.waitUntilHealthy();
    }

    /** Each sample is one process, from its start to its exit. */
    static void runCli(SuiteRun run) {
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
                        run.namespace.list(KeyRange.prefix("k/")).entries()));
    }
}

package io.viewstamp.testkit.calls;

import static io.viewstamp.testkit.calls.Responses.checkEqual;
import static io.viewstamp.testkit.calls.SuiteRun.formatValue;

import com.google.protobuf.ByteString;
import io.viewstamp.testkit.cluster.LocalNode;
import java.util.List;
import java.util.stream.IntStream;

/** Restarts all nodes at once, so that every key is read back from a data directory. The size is in KiB. */
final class RestartSuite {
    private RestartSuite() {}

    static void runSuite(SuiteRun run) {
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
}

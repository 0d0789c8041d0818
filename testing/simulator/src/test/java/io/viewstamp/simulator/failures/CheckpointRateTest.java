package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Namespace;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A small state under fast writes is not rewritten as fast as the log grows. */
class CheckpointRateTest extends ScriptedFailureTest {
    private static final String VALUE = "x".repeat(100_000);
    private static final int KEY_COUNT = 40;
    private static final int ROUND_COUNT = 60;
    private static final long MAX_BYTES_PER_SECOND = 32L << 20;

    @Test
    void checkpointsOfFastWritesStayWithinTheirRate() {
        startCluster();
        writeAllKeys(10);
        Map<String, Integer> sizesByFile = new HashMap<>();
        cluster.getNode(primary).disk.setCheckpointListener((name, content) -> sizesByFile.put(name, content.length));
        long startMillis = cluster.getNowMillis();

        writeAllKeys(ROUND_COUNT);

        long checkpointBytes =
                sizesByFile.values().stream().mapToLong(size -> size).sum();
        long logBytes = (long) ROUND_COUNT * KEY_COUNT * VALUE.length();
        // A checkpoint of about 20 MB follows its interval, or 64 MiB of log.
        long rateLimitBytes = MAX_BYTES_PER_SECOND * (cluster.getNowMillis() - startMillis) / 1000;
        assertThat(checkpointBytes).isPositive().isLessThan(rateLimitBytes + logBytes / 3);
    }

    private void writeAllKeys(int roundCount) {
        Namespace namespace = client.client.getNamespace(ScriptedClient.NAMESPACE);
        for (int round = 0; round < roundCount; round++) {
            IntStream.range(0, KEY_COUNT)
                    .mapToObj(index -> namespace.putAsync("key" + index, VALUE))
                    .toList()
                    .forEach(client::await);
        }
    }
}

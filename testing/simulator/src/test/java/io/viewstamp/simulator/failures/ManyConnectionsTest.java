package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.statemachine.NamespaceOptions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManyConnectionsTest extends ScriptedFailureTest {
    private static final int MAX_OPEN_REQUESTS = 16;

    private void writeDuringDiskStall(List<ScriptedClient> writers) {
        backups.forEach(node -> cluster.getNode(node).stallDisk(100));
        writers.stream()
                .map(writer -> writer.namespace.putAsync("key", ""))
                .toList()
                .forEach(client::await);
    }

    @Test
    void admissionLimitRejectsADeepPipelineButNotSingleRequests() {
        startCluster(createOptions(NamespaceOptions.DEFAULT, 1 << 20, 1 << 20, MAX_OPEN_REQUESTS));
        List<ScriptedClient> writers = IntStream.range(0, 2 * MAX_OPEN_REQUESTS)
                .mapToObj(index -> new ScriptedClient(cluster, "writer" + index))
                .toList();
        writers.forEach(writer -> writer.put("key", ""));

        writeDuringDiskStall(writers);
        assertThat(cluster.getNode(primary).getOverloadedCount()).isZero();

        writeDuringDiskStall(writers.stream().map(_ -> writers.getFirst()).toList());
        assertThat(cluster.getNode(primary).getOverloadedCount()).isPositive();
    }
}

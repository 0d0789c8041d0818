package io.viewstamp.simulator.failures;

import io.viewstamp.client.Namespace;
import io.viewstamp.client.Operation;
import io.viewstamp.client.Transaction;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.server.budget.ResourceLimits;
import java.util.stream.IntStream;

/** A scripted cluster whose nodes may have a heap of 8 MiB. */
abstract class ScriptedMemoryTest extends ScriptedFailureTest {
    static final long HEAP_BYTES = 8 << 20;
    static final ResourceLimits LIMITS = createLimits(HEAP_BYTES);
    static final String VALUE = "x".repeat(20_000);

    static ResourceLimits createLimits(long heapBytes) {
        return new ResourceLimits(heapBytes, 1 << 24, 1 << 24, 1000);
    }

    long getUsedBytes(String node, String resource) {
        return cluster
                .run(node, AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()))
                .getStatus()
                .getNodesList()
                .stream()
                .filter(status -> status.getName().equals(node))
                .flatMap(status -> status.getResourcesList().stream())
                .filter(usage -> usage.getResource().equals(resource))
                .findFirst()
                .orElseThrow()
                .getUsed();
    }

    String getMemberStatus(String node) {
        return cluster.getStatus(node, ScriptedClient.NAMESPACE).getMembersList().stream()
                .filter(member -> member.getNode().equals(node))
                .findFirst()
                .orElseThrow()
                .getStatus();
    }

    void putValues(String prefix, int keyCount) {
        for (int index = 0; index < keyCount; index++) {
            client.put(prefix + index, VALUE);
        }
    }

    void putSmallKeys(int keyCount) {
        putSmallKeys(client.namespace, keyCount);
    }

    void putSmallKeys(Namespace namespace, int keyCount) {
        for (int first = 0; first < keyCount; first += 100) {
            client.await(namespace.commitAsync(Transaction.of(IntStream.range(first, first + 100)
                    .mapToObj(index -> Operation.put("k" + index, ""))
                    .toArray(Operation[]::new))));
        }
    }
}

package io.viewstamp.server.api;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.statemachine.NamespaceOptions;

/**
 * The sizes and thresholds of a node.
 *
 * @param minCheckpointLogBytes a replica takes a checkpoint when its log exceeds about this size and its last checkpoint's
 * @param maxConcurrentCheckpoints per replica loop
 * @param bulkBytesPerSecond the rate limit of state transfer, per replica loop and receiving node
 * @param maxPeerQueueBytes buffered messages per peer connection, beyond which messages are dropped
 * @param maxOpenRequests per replica loop; a request counts once more for each 2 KiB of its size. Beyond it, only
 *     connections with few requests are admitted, and renewals.
 * @param maxParkMillis how long a request waits for a local replica that is between primaries
 * @param historyBudgetBytes the history of all busy groups of the node; each keeps its minimum in any case
 * @param spreadConnectionCount the connections to one replica from which it asks its clients to spread over all members
 * @param featureLevel the level that the node announces; a lower one than {@link FeatureLevel#CURRENT} simulates an earlier release
 */
public record NodeOptions(
        NamespaceOptions namespace,
        long minCheckpointLogBytes,
        int maxConcurrentCheckpoints,
        long bulkBytesPerSecond,
        int maxPeerQueueBytes,
        int maxOpenRequests,
        long maxParkMillis,
        long historyBudgetBytes,
        int spreadConnectionCount,
        int featureLevel) {

    public static final NodeOptions DEFAULT = new NodeOptions(
            NamespaceOptions.DEFAULT,
            1024 * 1024,
            1,
            200L * 1024 * 1024,
            32 * 1024 * 1024,
            16_384,
            500,
            Runtime.getRuntime().maxMemory() / 12,
            512,
            FeatureLevel.CURRENT);

    public NodeOptions {
        requirePositive("minCheckpointLogBytes", minCheckpointLogBytes);
        requirePositive("maxConcurrentCheckpoints", maxConcurrentCheckpoints);
        requirePositive("bulkBytesPerSecond", bulkBytesPerSecond);
        requirePositive("maxPeerQueueBytes", maxPeerQueueBytes);
        requirePositive("maxOpenRequests", maxOpenRequests);
        requirePositive("maxParkMillis", maxParkMillis);
        requirePositive("spreadConnectionCount", spreadConnectionCount);
        requirePositive("historyBudgetBytes", historyBudgetBytes);
    }

    public NodeOptions withFeatureLevel(int level) {
        return new NodeOptions(
                namespace,
                minCheckpointLogBytes,
                maxConcurrentCheckpoints,
                bulkBytesPerSecond,
                maxPeerQueueBytes,
                maxOpenRequests,
                maxParkMillis,
                historyBudgetBytes,
                spreadConnectionCount,
                level);
    }

    public NodeOptions withMaxPeerQueueBytes(int bytes) {
        return new NodeOptions(
                namespace,
                minCheckpointLogBytes,
                maxConcurrentCheckpoints,
                bulkBytesPerSecond,
                bytes,
                maxOpenRequests,
                maxParkMillis,
                historyBudgetBytes,
                spreadConnectionCount,
                featureLevel);
    }

    public NodeOptions withSpreadConnectionCount(int count) {
        return new NodeOptions(
                namespace,
                minCheckpointLogBytes,
                maxConcurrentCheckpoints,
                bulkBytesPerSecond,
                maxPeerQueueBytes,
                maxOpenRequests,
                maxParkMillis,
                historyBudgetBytes,
                count,
                featureLevel);
    }

    private static void requirePositive(String name, long value) {
        if (value <= 0) {
            throw new IllegalArgumentException(name + "=" + value + " must be positive");
        }
    }
}

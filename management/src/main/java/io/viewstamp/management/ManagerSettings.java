package io.viewstamp.management;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import java.util.UUID;

/**
 * The identity and parameters of one node's manager.
 *
 * @param diskId the random, non-zero id of the data directory
 * @param serviceAddresses addresses of further services of the node, which gossip spreads without reading them
 * @param seeds addresses, which may include this node's own
 * @param replacementTimeout how long a member has failed before it is replaced
 * @param failureTimeout the shortest silence after which a backup suspects its primary's node; the heartbeat interval
 *     is a quarter of it
 * @param preferredPeerCount among equally loaded nodes, placement avoids giving a node more distinct peers than this.
 *     Fewer peers mean larger batches and fewer heartbeats; more spread the work of a failover. {@link
 *     Integer#MAX_VALUE} turns the preference off.
 */
public record ManagerSettings(
        String name,
        long diskId,
        String address,
        String zone,
        List<String> labels,
        List<String> serviceAddresses,
        List<String> seeds,
        Duration replacementTimeout,
        Duration failureTimeout,
        int preferredPeerCount) {

    public static final Duration DEFAULT_FAILURE_TIMEOUT = Duration.ofMillis(400);
    public static final int DEFAULT_PREFERRED_PEER_COUNT = 8;

    public ManagerSettings {
        serviceAddresses = List.copyOf(serviceAddresses);
        labels = List.copyOf(labels);
        seeds = List.copyOf(seeds);
        if (failureTimeout.toMillis() < 40) {
            throw new IllegalArgumentException("failureTimeout=" + failureTimeout + " must be at least 40 ms");
        }
    }

    /** Creates settings with the default failure timeout and peer count. */
    public ManagerSettings(
            String name,
            long diskId,
            String address,
            String zone,
            List<String> labels,
            List<String> serviceAddresses,
            List<String> seeds,
            Duration replacementTimeout) {
        this(
                name,
                diskId,
                address,
                zone,
                labels,
                serviceAddresses,
                seeds,
                replacementTimeout,
                DEFAULT_FAILURE_TIMEOUT,
                DEFAULT_PREFERRED_PEER_COUNT);
    }

    /** Returns a non-zero hash of {@code seeds} that ignores their order. */
    public static long computeSeedsHash(List<String> seeds) {
        byte[] sorted = String.join(",", new TreeSet<>(seeds)).getBytes(UTF_8);
        return UUID.nameUUIDFromBytes(sorted).getMostSignificantBits() | 1;
    }
}

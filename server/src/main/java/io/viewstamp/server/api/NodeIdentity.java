package io.viewstamp.server.api;

import java.time.Duration;
import java.util.List;

/**
 * How a node presents itself to its cluster.
 *
 * @param labels each as KEY=VALUE, which namespaces can require
 * @param etcdAddresses where clients reach the etcd API of this node, each as [NAMESPACE=]HOST:PORT
 * @param httpAddress the HOST:PORT at which browsers reach its status page, or empty
 * @param seeds HOST:PORT addresses, which may include this node's own
 * @param replacementTimeout how long a member is dead before it is replaced
 * @param removalTimeout how long a node without replicas is dead before it is removed
 */
public record NodeIdentity(
        String name,
        String advertisedAddress,
        String zone,
        List<String> labels,
        List<String> etcdAddresses,
        String httpAddress,
        List<String> seeds,
        Duration replacementTimeout,
        Duration removalTimeout) {

    public static final Duration DEFAULT_REMOVAL_TIMEOUT = Duration.ofDays(3);

    /** Describes a node without the etcd API and the HTTP listener. */
    public NodeIdentity(
            String name, String advertisedAddress, String zone, List<String> seeds, Duration replacementTimeout) {
        this(
                name,
                advertisedAddress,
                zone,
                List.of(),
                List.of(),
                "",
                seeds,
                replacementTimeout,
                DEFAULT_REMOVAL_TIMEOUT);
    }

    public NodeIdentity withRemovalTimeout(Duration timeout) {
        return new NodeIdentity(
                name, advertisedAddress, zone, labels, etcdAddresses, httpAddress, seeds, replacementTimeout, timeout);
    }

    public NodeIdentity withLocation(String newZone, List<String> newLabels) {
        return new NodeIdentity(
                name,
                advertisedAddress,
                newZone,
                newLabels,
                etcdAddresses,
                httpAddress,
                seeds,
                replacementTimeout,
                removalTimeout);
    }
}

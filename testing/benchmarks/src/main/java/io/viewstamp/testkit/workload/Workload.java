package io.viewstamp.testkit.workload;

import io.viewstamp.protocol.Limits;
import java.util.List;

/**
 * The shape of a cluster and its load. {@link Workloads} has the built-in ones and reads files.
 *
 * @param serverCoreCount the cores that all nodes are pinned to; 0 for no pinning
 * @param idleNamespaceCount namespaces in addition to {@code namespaceCount}, with one key and no load
 * @param keyCount keys in all namespaces; 0 to derive the count from {@code dataBytes}
 * @param valueBytes the size of every value; 0 for mostly 64 B to 1 KiB with a tail to 64 KiB
 * @param sessionCount a worker uses the namespaces in which it has a session; with 0, it uses all
 * @param shardSetFraction the fraction of each namespace's shards that form one shard set, which all its sessions
 *     join; the others are elections, which have all of {@code leadershipChangesPerMinute}
 * @param largestShardSetSize the shards in the set of the busiest namespace; 0 for its share of {@code shardCount}
 * @param routerCount clients that follow the owners of that set
 * @param shardChangesPerMinute how often an owner resigns a shard of that set
 * @param omitInstanceIds joins shard sets without options, as the first release requires
 * @param casFraction the fraction of writes that are compare-and-set; {@code fencedFraction} likewise
 * @param globalKeyRanking ranks all keys in one Zipf distribution and assigns them to namespaces round-robin, which
 *     replaces {@code namespaceZipfExponent}
 * @param sharedClients all workers of one event loop use one client, instead of one each
 * @param deploySeconds the duration of a rolling deploy, if the run has one
 * @param partCount divides the namespaces into parts of about equal rate, of which a run drives only {@code partIndex}
 * @param capacitySearch searches for the highest rate instead of offering {@code opsPerSecond}
 */
public record Workload(
        String name,
        int nodeCount,
        int serverCoreCount,
        boolean tls,
        int namespaceCount,
        int fiveMemberNamespaceCount,
        int idleNamespaceCount,
        int keyCount,
        long dataBytes,
        long maxNamespaceBytes,
        int valueBytes,
        int workerCount,
        boolean sharedClients,
        int sessionCount,
        int sessionTtlMillis,
        int shardCount,
        double shardSetFraction,
        int largestShardSetSize,
        int routerCount,
        double shardChangesPerMinute,
        boolean omitInstanceIds,
        double leadershipChangesPerMinute,
        boolean watches,
        double opsPerSecond,
        double writeFraction,
        double casFraction,
        double fencedFraction,
        double keyZipfExponent,
        double namespaceZipfExponent,
        boolean globalKeyRanking,
        boolean capacitySearch,
        int timeoutMillis,
        double warmUpSeconds,
        double durationSeconds,
        double deploySeconds,
        int partIndex,
        int partCount,
        List<ExtraNamespace> extraNamespaces) {

    /** A namespace with its own size and rates, in addition to the workload's. It has no sessions or watches. */
    public record ExtraNamespace(
            String name, int replicaCount, long dataBytes, double readsPerSecond, double writesPerSecond) {
        public ExtraNamespace {
            checkRange("extra_namespaces.replica_count", replicaCount, 1, 5);
            checkRange("extra_namespaces.data_bytes", (double) dataBytes, 1, 1e10);
            checkRange("extra_namespaces.reads_per_second", readsPerSecond, 0, 1e8);
            checkRange("extra_namespaces.writes_per_second", writesPerSecond, 0, 1e8);
        }
    }

    public Workload {
        checkRange("node_count", nodeCount, 1, 1000);
        checkRange("server_core_count", serverCoreCount, 0, 4096);
        checkRange("namespace_count", namespaceCount, 1, 100_000);
        checkRange("five_member_namespace_count", fiveMemberNamespaceCount, 0, nodeCount < 5 ? 0 : namespaceCount);
        checkRange("idle_namespace_count", idleNamespaceCount, 0, 100_000);
        checkRange("key_count", keyCount, 0, 1e9);
        checkRange("max_namespace_bytes", (double) maxNamespaceBytes, 1, 1e10);
        checkRange(
                "data_bytes", (double) dataBytes, keyCount == 0 ? 1 : 0, (double) maxNamespaceBytes * namespaceCount);
        if (valueBytes != 0) {
            checkRange("value_bytes", valueBytes, Long.BYTES, ValueCodec.MAX_VALUE_BYTES);
        }
        checkRange("worker_count", workerCount, 1, 1e6);
        if (sessionCount != 0) {
            checkRange(
                    "session_count",
                    sessionCount,
                    Math.max(workerCount, namespaceCount),
                    (double) workerCount * namespaceCount);
        }
        checkRange("session_ttl_millis", sessionTtlMillis, 500, 60_000);
        checkRange("shard_count", shardCount, 0, sessionCount == 0 ? 0 : 1e8);
        checkRange("shard_set_fraction", shardSetFraction, 0, 1);
        checkRange(
                "largest_shard_set_size",
                largestShardSetSize,
                0,
                Math.min(Limits.MAX_SHARD_COUNT, shardCount * shardSetFraction));
        checkRange("router_count", routerCount, 0, shardCount * shardSetFraction == 0 ? 0 : 20_000);
        checkRange("shard_changes_per_minute", shardChangesPerMinute, 0, 1e7);
        checkRange("leadership_changes_per_minute", leadershipChangesPerMinute, 0, 1e7);
        checkRange("ops_per_second", opsPerSecond, 1, 1e8);
        checkRange("write_fraction", writeFraction, 0, 1);
        checkRange("cas_fraction", casFraction, 0, 1);
        checkRange("fenced_fraction", fencedFraction, 0, 1 - casFraction);
        checkRange("key_zipf_exponent", keyZipfExponent, 0, 5);
        checkRange("namespace_zipf_exponent", namespaceZipfExponent, 0, 5);
        checkRange("timeout_millis", timeoutMillis, 1, 600_000);
        checkRange("warm_up_seconds", warmUpSeconds, 0, 86_400);
        checkRange("duration_seconds", durationSeconds, 0.1, 86_400);
        checkRange("deploy_seconds", deploySeconds, 1, 300);
        checkRange("part_count", partCount, 1, namespaceCount);
        checkRange("part_index", partIndex, 0, partCount - 1);
        extraNamespaces = List.copyOf(extraNamespaces);
    }

    /** Returns a copy in which {@code field}, named as in a workload file, has {@code value}. */
    public Workload withField(String field, Object value) {
        return Workloads.overrideField(this, field, value);
    }

    public Workload withExtraNamespaces(ExtraNamespace... namespaces) {
        return withField("extra_namespaces", List.of(namespaces));
    }

    /** Throws {@link IllegalArgumentException}, which names {@code field}, unless {@code value} is in the range. */
    public static void checkRange(String field, double value, double min, double max) {
        if (!(value >= min && value <= max)) {
            throw new IllegalArgumentException(
                    "%s=%s must be between %s and %s".formatted(field, format(value), format(min), format(max)));
        }
    }

    private static String format(double value) {
        return value == Math.rint(value) ? Long.toString((long) value) : Double.toString(value);
    }
}

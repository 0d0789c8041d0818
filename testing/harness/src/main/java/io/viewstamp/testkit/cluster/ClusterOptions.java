package io.viewstamp.testkit.cluster;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Settings of a {@link LocalCluster}. Must not be modified after the cluster has started. */
public final class ClusterOptions {
    final int nodeCount;

    int eventLoopCount = 1;
    String memoryOption = "-Xmx512m";
    final List<String> jvmOptions = new ArrayList<>();
    final List<String> serverArguments = new ArrayList<>();

    List<List<Integer>> coresByNode = List.of();

    boolean warmedUp;
    boolean proxied;
    boolean isolatable;
    boolean etcdApi;
    boolean httpListener;
    boolean diskFaults;
    boolean initialize = true;

    @Nullable
    ClusterCredentials credentials;

    @Nullable
    Path logDirectory;

    @Nullable
    EarlierBuild earlierBuild;

    Duration timeout = Duration.ofMinutes(2);

    public ClusterOptions(int nodeCount) {
        this.nodeCount = checkPositive("nodeCount", nodeCount);
    }

    /** Per node. The default is 1. */
    public ClusterOptions setEventLoopCount(int count) {
        eventLoopCount = checkPositive("eventLoopCount", count);
        return this;
    }

    /** The maximum per node. The default is 512. */
    public ClusterOptions setHeapMegabytes(int megabytes) {
        memoryOption = "-Xmx" + checkPositive("heapMegabytes", megabytes) + "m";
        return this;
    }

    /** Replaces the maximum heap size: the launcher's options size the heap as on a machine with this much memory. */
    public ClusterOptions setMachineMegabytes(int megabytes) {
        memoryOption = "-XX:MaxRAM=" + checkPositive("machineMegabytes", megabytes) + "m";
        return this;
    }

    /** Starts the nodes so that a {@link PacketFilter} can isolate them. */
    public ClusterOptions setIsolatable(boolean enabled) {
        isolatable = enabled;
        return this;
    }

    /** In each option, {@code {node}} is replaced by the node's name. */
    public ClusterOptions addJvmOptions(String... options) {
        jvmOptions.addAll(List.of(options));
        return this;
    }

    /** Further arguments of {@code viewstamp server}. In each, {@code {node}} is replaced by the node's name. */
    public ClusterOptions addServerArguments(String... arguments) {
        serverArguments.addAll(List.of(arguments));
        return this;
    }

    public ClusterOptions setReplacementTimeout(Duration replacementTimeout) {
        return addServerArguments("--replacement-timeout", replacementTimeout.toMillis() + "ms");
    }

    /** Pins each node, by its zero-based index. With an empty list, the default, no node is pinned. */
    public ClusterOptions setCoresByNode(List<List<Integer>> cores) {
        coresByNode = cores;
        return this;
    }

    /** With true, the first processes get a warm-up, so they use the optimizing compiler even without spare cores. */
    public ClusterOptions setWarmedUp(boolean enabled) {
        warmedUp = enabled;
        return this;
    }

    /** Makes the nodes advertise addresses of {@link LocalCluster#getProxy()}. */
    public ClusterOptions setProxied(boolean enabled) {
        proxied = enabled;
        return this;
    }

    /** Makes each node serve the etcd API on a port of its own, which no fault of the proxy affects. */
    public ClusterOptions setEtcdApi(boolean enabled) {
        etcdApi = enabled;
        return this;
    }

    /** Makes each node serve its status page, metrics and probes on a port of its own. */
    public ClusterOptions setHttpListener(boolean enabled) {
        httpListener = enabled;
        return this;
    }

    /** Runs the nodes with the agent that {@link NodeDisk#setFault} needs. */
    public ClusterOptions setDiskFaults(boolean enabled) {
        diskFaults = enabled;
        return this;
    }

    /** Secures all listeners. The cluster issues its nodes' certificates, and its own clients are "admin". */
    public ClusterOptions setCredentials(@Nullable ClusterCredentials newCredentials) {
        credentials = newCredentials;
        return this;
    }

    /** Runs each node from {@code build} until {@link LocalNode#setUpgraded}. */
    public ClusterOptions setEarlierBuild(EarlierBuild build) {
        earlierBuild = build;
        return this;
    }

    /** With false, the cluster starts without {@code init}. */
    public ClusterOptions setInitialize(boolean enabled) {
        initialize = enabled;
        return this;
    }

    /** Keeps the nodes' logs in this directory. By default they are deleted with the cluster. */
    public ClusterOptions setLogDirectory(Path directory) {
        logDirectory = directory;
        return this;
    }

    /** Limits each wait for a node or an administrative request. The default is 2 minutes. */
    public ClusterOptions setTimeout(Duration newTimeout) {
        timeout = newTimeout;
        return this;
    }

    private static int checkPositive(String name, int value) {
        if (value < 1) {
            throw new IllegalArgumentException(name + "=" + value + " must be positive");
        }
        return value;
    }
}

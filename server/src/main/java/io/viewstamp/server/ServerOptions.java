package io.viewstamp.server;

import io.viewstamp.security.AuditLog;
import io.viewstamp.security.NodeSecurity;
import io.viewstamp.server.api.NodeIdentity;
import io.viewstamp.server.api.NodeObserver;
import io.viewstamp.server.budget.ResourceLimits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a production {@link Server}; see {@link #createBuilder}.
 *
 * @param listenAddress HOST:PORT
 * @param runtimeDirectory holds the sync watermark; null selects a directory on tmpfs, if the system has one
 * @param trustDisk treats an intact disk as current after a reboot
 * @param security null for connections without TLS and authentication; the caller closes it
 * @param exitHandler receives the reason when the server cannot continue, after the server has stopped
 */
public record ServerOptions(
        NodeIdentity identity,
        String listenAddress,
        Path dataDirectory,
        @Nullable Path runtimeDirectory,
        boolean trustDisk,
        int eventLoopCount,
        ResourceLimits limits,
        NodeObserver observer,
        AuditLog auditLog,
        @Nullable NodeSecurity security,
        Consumer<String> exitHandler) {

    public static final int MAX_EVENT_LOOP_COUNT = 64;

    public ServerOptions {
        if (eventLoopCount < 1 || eventLoopCount > MAX_EVENT_LOOP_COUNT) {
            throw new IllegalArgumentException(
                    "eventLoopCount=" + eventLoopCount + " must be between 1 and " + MAX_EVENT_LOOP_COUNT);
        }
    }

    public static Builder createBuilder(String name, String listenAddress, Path dataDirectory) {
        return new Builder(name, listenAddress, dataDirectory);
    }

    /** Leaves a quarter of the cores to the WAL, checkpoints and the garbage collector. */
    public static int getDefaultEventLoopCount() {
        return getDefaultEventLoopCount(Runtime.getRuntime().availableProcessors());
    }

    public static int getDefaultEventLoopCount(int coreCount) {
        return Math.clamp(coreCount * 3L / 4, 1, 8);
    }

    /** Collects the optional settings. */
    public static final class Builder {
        private final String name;
        private final String listenAddress;
        private final Path dataDirectory;
        private String advertisedAddress;
        private List<String> seeds = List.of();
        private String zone = "";
        private List<String> labels = List.of();
        private List<String> etcdAddresses = List.of();
        private String httpAddress = "";
        private Duration replacementTimeout = Duration.ofSeconds(30);
        private Duration removalTimeout = NodeIdentity.DEFAULT_REMOVAL_TIMEOUT;
        private @Nullable Path runtimeDirectory;
        private boolean trustDisk;
        private int eventLoopCount = getDefaultEventLoopCount();

        private ResourceLimits limits = ResourceLimits.measureProcess(1);
        private NodeObserver observer = NodeObserver.NONE;
        private AuditLog auditLog = AuditLog.NONE;
        private @Nullable NodeSecurity security;
        private Consumer<String> exitHandler = _ -> System.exit(1);

        private Builder(String name, String listenAddress, Path dataDirectory) {
            this.name = name;
            this.listenAddress = listenAddress;
            this.dataDirectory = dataDirectory;
            this.advertisedAddress = listenAddress;
        }

        public Builder setAdvertisedAddress(String advertisedAddress) {
            this.advertisedAddress = advertisedAddress;
            return this;
        }

        public Builder setSeeds(List<String> seeds) {
            this.seeds = seeds;
            return this;
        }

        public Builder setZone(String zone) {
            this.zone = zone;
            return this;
        }

        public Builder setLabels(List<String> labels) {
            this.labels = labels;
            return this;
        }

        public Builder setEtcdAddresses(List<String> etcdAddresses) {
            this.etcdAddresses = etcdAddresses;
            return this;
        }

        public Builder setHttpAddress(String httpAddress) {
            this.httpAddress = httpAddress;
            return this;
        }

        public Builder setReplacementTimeout(Duration replacementTimeout) {
            this.replacementTimeout = replacementTimeout;
            return this;
        }

        public Builder setRemovalTimeout(Duration removalTimeout) {
            this.removalTimeout = removalTimeout;
            return this;
        }

        public Builder setRuntimeDirectory(@Nullable Path runtimeDirectory) {
            this.runtimeDirectory = runtimeDirectory;
            return this;
        }

        public Builder setTrustDisk(boolean trustDisk) {
            this.trustDisk = trustDisk;
            return this;
        }

        public Builder setEventLoopCount(int eventLoopCount) {
            this.eventLoopCount = eventLoopCount;
            return this;
        }

        /** The default is all that this JVM has. */
        public Builder setLimits(ResourceLimits limits) {
            this.limits = limits;
            return this;
        }

        public Builder setObserver(NodeObserver observer) {
            this.observer = observer;
            return this;
        }

        public Builder setAuditLog(AuditLog auditLog) {
            this.auditLog = auditLog;
            return this;
        }

        public Builder setSecurity(@Nullable NodeSecurity security) {
            this.security = security;
            return this;
        }

        public Builder setExitHandler(Consumer<String> exitHandler) {
            this.exitHandler = exitHandler;
            return this;
        }

        public ServerOptions build() {
            return new ServerOptions(
                    new NodeIdentity(
                            name,
                            advertisedAddress,
                            zone,
                            List.copyOf(labels),
                            List.copyOf(etcdAddresses),
                            httpAddress,
                            List.copyOf(seeds),
                            replacementTimeout,
                            removalTimeout),
                    listenAddress,
                    dataDirectory,
                    runtimeDirectory,
                    trustDisk,
                    eventLoopCount,
                    limits,
                    observer,
                    auditLog,
                    security,
                    exitHandler);
        }
    }
}

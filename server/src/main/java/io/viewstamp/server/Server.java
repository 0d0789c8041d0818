package io.viewstamp.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewstamp.collections.ChunkPool;
import io.viewstamp.server.api.NodeOptions;
import io.viewstamp.server.budget.DiskSpace;
import io.viewstamp.server.budget.HeapCorrection;
import io.viewstamp.server.budget.NodeBudget;
import io.viewstamp.server.netty.NettyRuntime;
import io.viewstamp.server.netty.SocketAddresses;
import io.viewstamp.storage.FilePrefetcher;
import io.viewstamp.storage.LocalDataDirectory;
import io.viewstamp.storage.MappedWatermarkStore;
import io.viewstamp.storage.Storage;
import io.viewstamp.storage.StorageEnvironment;
import io.viewstamp.storage.StorageOptions;
import io.viewstamp.storage.StorageRefusedException;
import io.viewstamp.storage.WatermarkStore;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node on real threads, sockets and files. Several may run in one JVM. */
public final class Server implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Server.class);
    private static final Path SHARED_MEMORY_DIRECTORY = Path.of("/dev/shm");

    /** The write-ahead log is not in the page cache, and a disk reaches its bandwidth only with several reads at once. */
    private static final int OPENING_THREAD_COUNT = 4;

    /** Covers a hand-over; only a disk that does not return makes a stop take longer. */
    private static final long STOP_TIMEOUT_SECONDS = 20;

    private final ServerOptions options;
    private final NettyRuntime runtime;
    private final WatermarkStore watermarkStore;
    private final Node node;
    private boolean closed;

    private Server(ServerOptions options, InetSocketAddress listenAddress, WatermarkStore watermarkStore) {
        this.options = options;
        this.watermarkStore = watermarkStore;
        String name = options.identity().name();
        runtime = new NettyRuntime(name, listenAddress, options.eventLoopCount(), options.security(), this::exit);
        StorageEnvironment environment = new StorageEnvironment(
                new LocalDataDirectory(options.dataDirectory()),
                watermarkStore,
                runtime.createExecutor("wal", 1),
                runtime.createExecutor("checkpoint", 1),
                runtime::getNanoTime,
                runtime.createRandom(),
                LockSupport::parkNanos,
                runtime.createExecutor("opening", OPENING_THREAD_COUNT));
        StorageOptions storageOptions = StorageOptions.createDefault(name, options.trustDisk());
        node = new Node(
                options.identity(),
                NodeOptions.DEFAULT,
                storageOptions,
                environment,
                runtime,
                new NodeBudget(
                        name,
                        options.limits(),
                        () -> DiskSpace.measureDirectory(options.dataDirectory()),
                        HeapCorrection.createProbe(options.limits()),
                        ChunkPool::getBytes),
                TimingLog.startIfEnabled(options.observer(), runtime.getReplicaLoops()));
        node.setAuditLog(options.auditLog());
    }

    /**
     * Returns once the node accepts connections. While the disk is full, it waits for free space.
     *
     * @throws IllegalArgumentException if an address is malformed
     * @throws IOException if the port or the data directory cannot be used
     */
    public static Server start(ServerOptions options) throws IOException {
        return start(options, new CompletableFuture<>());
    }

    /** Starts a node as above, but throws an {@link IOException} if {@code stopRequest} completes first. */
    public static Server start(ServerOptions options, CompletableFuture<?> stopRequest) throws IOException {
        InetSocketAddress listenAddress = SocketAddresses.resolveAddresses(
                        SocketAddresses.parseUnresolved(options.listenAddress()))
                .getFirst();
        SocketAddresses.parseUnresolved(options.identity().advertisedAddress());
        options.identity().seeds().forEach(SocketAddresses::parseUnresolved);
        checkDataDirectory(options.dataDirectory());
        // Opening the runtime directory under another name discards its watermark.
        Storage.checkNodeName(
                new LocalDataDirectory(options.dataDirectory()),
                options.identity().name());
        Server server = new Server(options, listenAddress, openWatermarkStore(options));
        try {
            CompletableFuture<Void> started = server.node.start();
            CompletableFuture.anyOf(started, stopRequest)
                    .exceptionally(_ -> null)
                    .join();
            server.node.cancelStart();
            started.join();
            return server;
        } catch (CompletionException e) {
            server.releaseResources();
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
        }
    }

    /** Begins to read the files of an earlier run. The caller closes the result before it starts the node. */
    public static FilePrefetcher startPrefetch(Path dataDirectory) {
        return new FilePrefetcher(
                new LocalDataDirectory(dataDirectory),
                task -> Thread.ofPlatform().name("prefetch").daemon().start(task),
                OPENING_THREAD_COUNT);
    }

    /** The node would wait for an unusable directory as it does for a full disk. */
    private static void checkDataDirectory(Path dataDirectory) throws IOException {
        Path existing = findExistingAncestor(dataDirectory);
        if (!Files.isDirectory(existing) || !Files.isWritable(existing)) {
            throw new IOException(
                    "cannot use data directory " + dataDirectory + ": " + existing + " is not a writable directory");
        }
    }

    private static Path findExistingAncestor(Path path) {
        Path ancestor = path.toAbsolutePath().normalize();
        while (!Files.exists(ancestor) && ancestor.getParent() != null) {
            ancestor = ancestor.getParent();
        }
        return ancestor;
    }

    /** Returns the directory for the sync watermark of the node whose data is in {@code dataDirectory}. */
    public static Path getDefaultRuntimeDirectory(Path dataDirectory) throws IOException {
        Path existing = findExistingAncestor(dataDirectory);
        Path realPath = existing.toRealPath()
                .resolve(existing.relativize(dataDirectory.toAbsolutePath().normalize()));
        return SHARED_MEMORY_DIRECTORY.resolve(
                "viewstamp-" + UUID.nameUUIDFromBytes(realPath.toString().getBytes(UTF_8)));
    }

    private static WatermarkStore openWatermarkStore(ServerOptions options) throws IOException {
        String nodeName = options.identity().name();
        Path configured = options.runtimeDirectory();
        if (configured != null) {
            return MappedWatermarkStore.open(configured, nodeName);
        }
        try {
            if (!Files.isDirectory(SHARED_MEMORY_DIRECTORY)) {
                throw new IOException(SHARED_MEMORY_DIRECTORY + " does not exist");
            }
            Path directory = getDefaultRuntimeDirectory(options.dataDirectory());
            Files.createDirectories(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            // Anyone can create this name first, and a forged watermark would hide the rollback of a disk.
            if (!Files.getOwner(directory, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(Path.of("/proc/self")))) {
                throw new IOException(directory + " belongs to another user");
            }
            return MappedWatermarkStore.open(directory, nodeName);
        } catch (StorageRefusedException e) {
            throw new IOException("data directory " + options.dataDirectory() + " is in use: its " + e.getMessage(), e);
        } catch (IOException e) {
            LOG.warn(
                    "There is no runtime directory on tmpfs ({}), so a restart after a crash needs recovery",
                    e.getMessage());
            return WatermarkStore.NONE;
        }
    }

    /** Runs on its own thread, because an event loop cannot wait for its own end. */
    private void exit(String message) {
        LOG.error("{}", message);
        Thread.ofPlatform().name(options.identity().name() + "-exit").start(() -> {
            abort();
            options.exitHandler().accept(message);
        });
    }

    /** Returns the node, for queries. Only this class may stop it. */
    public Node getNode() {
        return node;
    }

    /** Hands this node's primaries to other members, then stops. */
    @Override
    public void close() {
        stop(true);
    }

    /** Stops without a hand-over, so the other members see a failure. */
    public void abort() {
        stop(false);
    }

    private synchronized void stop(boolean handOver) {
        if (closed) {
            return;
        }
        closed = true;
        try {
            (handOver ? node.handOverAndStop() : node.stop()).get(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (ExecutionException | TimeoutException e) {
            LOG.warn("Node {} did not stop cleanly: {}", options.identity().name(), e.toString());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            releaseResources();
        }
    }

    private void releaseResources() {
        runtime.close();
        try {
            watermarkStore.close();
        } catch (IOException e) {
            LOG.warn(
                    "Cannot release the runtime directory of node {}: {}",
                    options.identity().name(),
                    e.toString());
        }
    }
}

package io.viewstamp.testkit.cluster;

import io.viewstamp.cli.process.Signal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Kills processes and destroys their state. A process may already be stopped, and the caller starts it again. With
 * {@code reboot}, a node also loses its runtime directory, whose watermark would prove the loss of state.
 */
public final class ProcessFaultInjector {
    private static final Logger LOG = LoggerFactory.getLogger(ProcessFaultInjector.class);

    private static final Duration STARVED_RUN_TIME = Duration.ofMillis(2);
    private static final Duration STARVED_STOP_TIME = Duration.ofMillis(60);

    private ProcessFaultInjector() {}

    /** Lets a running server run for only 2 ms of every 62 ms, and returns the action that ends this. */
    public static Runnable startStarving(ServerProcess server) {
        long pid = server.getPid();
        AtomicBoolean starving = new AtomicBoolean(true);
        CompletableFuture<Void> ended = CompletableFuture.runAsync(
                () -> {
                    while (starving.get() && Signal.STOP.sendToProcess(pid)) {
                        LockSupport.parkNanos(STARVED_STOP_TIME.toNanos());
                        Signal.CONT.sendToProcess(pid);
                        LockSupport.parkNanos(STARVED_RUN_TIME.toNanos());
                    }
                },
                task -> Thread.ofPlatform()
                        .name("starve-" + server.getName())
                        .daemon()
                        .start(task));
        return () -> {
            starving.set(false);
            ended.join();
        };
    }

    public static void killConcurrently(List<? extends ServerProcess> servers) {
        servers.parallelStream().forEach(ServerProcess::kill);
    }

    /** Leaves the data directories intact. Unsynced writes survive in the page cache. */
    public static void killForReboot(List<? extends ServerProcess> servers) {
        killConcurrently(servers);
        servers.forEach(ServerProcess::deleteRuntimeDirectory);
    }

    public static void killAndWipeDisk(LocalNode node, boolean reboot) {
        killNode(node, reboot);
        node.getDisk().wipe();
    }

    /** {@code copy} is a result of {@link NodeDisk#saveCopy}. */
    public static void killAndRestoreDisk(LocalNode node, Path copy, boolean reboot) {
        killNode(node, reboot);
        node.getDisk().restoreCopy(copy);
    }

    /** Deletes one file, truncates it or inverts some of its bytes. */
    public static void killAndCorruptFile(LocalNode node, Random random, boolean reboot) {
        killNode(node, reboot);
        corruptFile(node.getDisk(), random);
    }

    private static void killNode(LocalNode node, boolean reboot) {
        node.kill();
        if (reboot) {
            node.deleteRuntimeDirectory();
        }
    }

    private static void corruptFile(NodeDisk disk, Random random) {
        // The directory is absent if the node was killed again just after a wipe.
        List<Path> files = Files.isDirectory(disk.getDirectory())
                ? disk.listFiles().stream()
                        .filter(file -> disk.getDirectory().equals(file.getParent()))
                        .filter(file -> file.toFile().length() > 0)
                        .toList()
                : List.of();
        if (files.isEmpty()) {
            return;
        }
        Path file = RandomChoices.chooseElement(files, random);
        long sizeBytes = file.toFile().length();
        // Low offsets are preferred, because the end of a preallocated WAL segment is unused.
        long offset = (long) (sizeBytes * Math.pow(random.nextDouble(), 4));
        try {
            switch (random.nextInt(4)) {
                case 0 -> {
                    LOG.info("deleting {}", file);
                    Files.delete(file);
                }
                case 1 -> {
                    LOG.info("truncating {} at offset={}", file, offset);
                    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                        channel.truncate(offset);
                    }
                }
                default -> {
                    int byteCount = (int) Math.min(sizeBytes - offset, 1L << random.nextInt(14));
                    LOG.info("inverting {} bytes of {} at offset={}", byteCount, file, offset);
                    disk.corruptFile(file, offset, byteCount);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot corrupt " + file, e);
        }
    }
}

package io.viewstamp.testkit.cluster;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Faults of one node's data directory. The node must be stopped, except where a method says otherwise. */
public final class NodeDisk {
    private final LocalNode node;
    private final Path directory;
    private int copyCount;
    private @Nullable ByteBuffer faultControl;

    NodeDisk(LocalNode node, Path directory) {
        this.node = node;
        this.directory = directory;
    }

    public Path getDirectory() {
        return directory;
    }

    /** Returns the absolute paths of all regular files, sorted. */
    public List<Path> listFiles() {
        return FileTrees.listTree(directory).stream()
                .filter(Files::isRegularFile)
                .toList();
    }

    public void wipe() {
        node.checkStopped();
        FileTrees.deleteTree(directory);
    }

    /** Returns a copy for {@link #restoreCopy}. A running node is paused meanwhile. */
    public synchronized Path saveCopy() {
        boolean needsPause = node.isRunning() && !node.isPaused();
        if (needsPause) {
            node.pause();
        }
        Path copy = directory.resolveSibling(directory.getFileName() + "-copy-" + ++copyCount);
        FileTrees.copyTree(directory, copy);
        if (needsPause) {
            node.resume();
        }
        return copy;
    }

    /** Replaces the data directory. The runtime directory stays, unless the caller deletes it too. */
    public void restoreCopy(Path copy) {
        wipe();
        FileTrees.copyTree(copy, directory);
    }

    /** Deletes a result of {@link #saveCopy}. The node may be running. */
    public void deleteCopy(Path copy) {
        FileTrees.deleteTree(copy);
    }

    /** Takes effect at once. The node may be running. */
    @SuppressWarnings("EnumOrdinal") // The agent has the same class.
    public synchronized void setFault(DiskFault fault) {
        getFaultControl().put(DiskFaultAgent.FAULT_OFFSET, (byte) fault.ordinal());
    }

    /** Returns how many file operations of all runs have failed or blocked because of {@link #setFault}. */
    public synchronized long getAffectedOperationCount() {
        return getFaultControl().getLong(DiskFaultAgent.AFFECTED_COUNT_OFFSET);
    }

    /** Returns the JVM option that loads the agent. */
    synchronized String prepareAgent() {
        Path jar = directory.resolveSibling(directory.getFileName() + "-agent.jar");
        Path controlFile = directory.resolveSibling(directory.getFileName() + "-fault");
        if (faultControl == null) {
            try {
                DiskFaultAgent.writeJar(jar);
                faultControl = DiskFaultAgent.mapControlFile(controlFile);
            } catch (IOException e) {
                throw new UncheckedIOException("cannot prepare the disk fault agent " + jar, e);
            }
        }
        return "-javaagent:" + jar + "=" + controlFile;
    }

    private ByteBuffer getFaultControl() {
        if (faultControl == null) {
            throw new IllegalStateException("node " + node + " was started without setDiskFaults(true)");
        }
        return faultControl;
    }

    /** Inverts byteCount bytes of one of {@link #listFiles()}. The node may be running. */
    public void corruptFile(Path file, long offset, int byteCount) {
        if (!file.normalize().startsWith(directory) || !Files.isRegularFile(file)) {
            throw new IllegalArgumentException("file=" + file + " is not a file in " + directory);
        }
        try (RandomAccessFile access = new RandomAccessFile(file.toFile(), "rw")) {
            byte[] bytes = new byte[byteCount];
            access.seek(offset);
            access.readFully(bytes);
            for (int i = 0; i < bytes.length; i++) {
                bytes[i] = (byte) ~bytes[i];
            }
            access.seek(offset);
            access.write(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot corrupt " + byteCount + " bytes at offset " + offset + " of " + file, e);
        }
    }
}

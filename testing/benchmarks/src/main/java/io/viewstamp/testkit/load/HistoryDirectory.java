package io.viewstamp.testkit.load;

import io.viewstamp.testkit.cluster.TemporaryDirectory;
import io.viewstamp.testkit.history.CompactHistory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The temporary directory into which all processes of a run write their histories. */
public final class HistoryDirectory implements AutoCloseable {
    private static final Path SHARED_MEMORY = Path.of("/dev/shm");
    private static final long MIN_SHARED_MEMORY_BYTES = 16L << 30;

    /** Memory is preferred, because a history on disk competes with the servers' syncs. */
    private final TemporaryDirectory directory = new TemporaryDirectory(
            SHARED_MEMORY.toFile().getUsableSpace() >= MIN_SHARED_MEMORY_BYTES ? SHARED_MEMORY : Path.of("/var/tmp"));

    public Path getPath() {
        return directory.getPath();
    }

    public CompactHistory openHistory() {
        try {
            return CompactHistory.openDirectory(getPath());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Copies the history to a new directory that {@code check-history} accepts. */
    public void saveCopy(Path target) throws IOException {
        Files.createDirectories(target);
        try (Stream<Path> files = Files.list(getPath())) {
            for (Path file : files.toList()) {
                Files.copy(file, target.resolve(file.getFileName()));
            }
        }
    }

    @Override
    public void close() {
        directory.close();
    }
}

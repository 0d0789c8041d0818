package io.viewstamp.cli.admin;

import io.viewstamp.cli.command.CommandException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A directory that either gets its final name with all its files, or is deleted, also on SIGINT and SIGTERM. */
final class PartialDirectory implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PartialDirectory.class);

    private final Path path;

    PartialDirectory(Path parent, String prefix) throws IOException {
        path = Files.createTempDirectory(parent, prefix);
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    Path getPath() {
        return path;
    }

    /** Renames the directory first, so that a concurrent rename to its final name has either happened or fails. */
    @Override
    public synchronized void close() {
        Path discarded = path.resolveSibling(path.getFileName() + ".discarded");
        try {
            Files.move(path, discarded, StandardCopyOption.ATOMIC_MOVE);
            try (DirectoryStream<Path> files = Files.newDirectoryStream(discarded)) {
                for (Path file : files) {
                    Files.delete(file);
                }
            }
            Files.delete(discarded);
        } catch (NoSuchFileException _) {
            // The directory has its final name, or is deleted already.
        } catch (IOException e) {
            LOG.error("Cannot delete {}: {}", path, CommandException.describe(e));
        }
    }
}

package io.viewstamp.cli.admin;

import io.viewstamp.cli.command.CommandException;
import io.viewstamp.client.BackupProgress;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** Writes backups so that a path holds either its earlier content or a complete, durable backup. */
final class BackupFiles {
    interface Source {
        BackupProgress writeTo(OutputStream output) throws IOException;
    }

    private BackupFiles() {}

    static BackupProgress replaceFile(Path file, Source source) throws IOException {
        if (Files.exists(file) && !Files.isRegularFile(file)) {
            throw CommandException.ofUsage("FILE " + file + " is not a regular file");
        }
        Path target = Files.exists(file) ? file.toRealPath() : file;
        Path partial = Files.createTempFile(getParent(target), target.getFileName() + ".", ".partial");
        // Covers SIGINT and SIGTERM, which skip the finally block.
        partial.toFile().deleteOnExit();
        try (FileChannel channel = FileChannel.open(partial, StandardOpenOption.WRITE)) {
            BackupProgress total = source.writeTo(new BufferedOutputStream(Channels.newOutputStream(channel)));
            channel.force(true);
            moveDurably(partial, target);
            return total;
        } finally {
            Files.deleteIfExists(partial);
        }
    }

    static void moveDurably(Path source, Path target) throws IOException {
        try (FileChannel directoryChannel = FileChannel.open(getParent(target))) {
            Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
            directoryChannel.force(true);
        }
    }

    static Path getParent(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().getParent());
    }
}

package io.viewstamp.cli.backup;

import io.viewstamp.cli.command.CommandException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Writes backups so that a path holds either its earlier content or a complete, durable backup. */
public final class BackupFiles {
    static final String PARTIAL_SUFFIX = ".partial";

    /** Writes a file's content, and flushes {@code output}. */
    public interface Source<T> {
        T writeTo(OutputStream output) throws IOException;
    }

    /** Covers SIGINT and SIGTERM, which skip finally blocks. {@code deleteOnExit} would keep an entry for each file ever written. */
    private static final Set<Path> OPEN_PARTIAL_FILES = ConcurrentHashMap.newKeySet();

    static {
        Runtime.getRuntime()
                .addShutdownHook(new Thread(
                        () -> OPEN_PARTIAL_FILES.forEach(file -> file.toFile().delete())));
    }

    private BackupFiles() {}

    public static <T> T replaceFile(Path file, Source<T> source) throws IOException {
        if (Files.exists(file) && !Files.isRegularFile(file)) {
            throw CommandException.ofUsage("FILE " + file + " is not a regular file");
        }
        Path target = Files.exists(file) ? file.toRealPath() : file;
        Path partial = Files.createTempFile(getParent(target), target.getFileName() + ".", PARTIAL_SUFFIX);
        OPEN_PARTIAL_FILES.add(partial);
        try (FileChannel channel = FileChannel.open(partial, StandardOpenOption.WRITE)) {
            T result = source.writeTo(new BufferedOutputStream(Channels.newOutputStream(channel)));
            channel.force(true);
            moveDurably(partial, target);
            return result;
        } finally {
            Files.deleteIfExists(partial);
            OPEN_PARTIAL_FILES.remove(partial);
        }
    }

    /** Creates an empty file durably. */
    static void createMarkerFile(Path file) throws IOException {
        replaceFile(file, _ -> file);
    }

    public static void moveDurably(Path source, Path target) throws IOException {
        try (FileChannel directoryChannel = FileChannel.open(getParent(target))) {
            Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
            directoryChannel.force(true);
        }
    }

    /** Creates {@code directory} durably, with access for its owner alone, unless it exists. */
    static void createPrivateDirectory(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Files.createDirectory(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            try (FileChannel parent = FileChannel.open(getParent(directory))) {
                parent.force(true);
            }
        }
    }

    public static Path getParent(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().getParent());
    }
}

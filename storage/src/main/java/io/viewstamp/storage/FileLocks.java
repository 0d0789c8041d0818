package io.viewstamp.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Locks that exclude other processes, and other users within this process. */
final class FileLocks {
    /** Closing any descriptor of a file drops the process's POSIX lock on it, so a second attempt must not open it. */
    private static final Set<Path> LOCKED_PATHS = ConcurrentHashMap.newKeySet();

    private FileLocks() {}

    /** Throws a {@link StorageRefusedException} that begins with {@code description} if the file is locked. */
    static Closeable lockFile(Path directory, String fileName, String description) throws IOException {
        Path file = directory.toRealPath().resolve(fileName);
        if (!LOCKED_PATHS.add(file)) {
            throw new StorageRefusedException(description + " is already open in this process");
        }
        try {
            FileChannel channel = openLockedChannel(file, description);
            return () -> {
                if (channel.isOpen()) {
                    channel.close();
                    LOCKED_PATHS.remove(file);
                }
            };
        } catch (IOException e) {
            LOCKED_PATHS.remove(file);
            throw e;
        }
    }

    private static FileChannel openLockedChannel(Path file, String description) throws IOException {
        FileChannel channel = FileChannel.open(file, CREATE, WRITE);
        try {
            if (channel.tryLock() == null) {
                throw new StorageRefusedException(description + " is locked by another process");
            }
            return channel;
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }
}

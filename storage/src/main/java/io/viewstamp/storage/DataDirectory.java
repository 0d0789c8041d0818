package io.viewstamp.storage;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A flat directory. A creation, renaming or deletion is durable only after {@link #sync}. Thread-safe. */
public interface DataDirectory {
    /** The file that {@link #lock} holds open, if it uses one. */
    String LOCK_FILE_NAME = "lock";

    /**
     * The attributes of a file.
     *
     * @param fileKey identifies the inode; null if the file system has no such key
     * @param modificationStamp changes when the content does
     */
    record FileStatus(@Nullable Object fileKey, long sizeBytes, long modificationStamp) {}

    /**
     * Excludes other users of the directory until the result is closed or the process ends.
     *
     * @throws StorageRefusedException if the directory is in use
     */
    Closeable lock() throws IOException;

    /** Returns the names of the regular files, sorted. */
    List<String> listFiles() throws IOException;

    /** Returns null if the file or the directory does not exist. */
    @Nullable
    FileStatus findStatus(String name) throws IOException;

    /** Opens an existing file for reading. */
    DataFile openForReading(String name) throws IOException;

    /** Like {@link #openForReading}, for a few small reads, which may bypass the page cache. */
    DataFile openForBlockReading(String name) throws IOException;

    /** Opens a file for writing; creates it if it is absent. */
    DataFile openForWriting(String name) throws IOException;

    /** Like {@link #openForWriting}, for writes of whole aligned blocks only, which may bypass the page cache. */
    DataFile openForBlockWriting(String name) throws IOException;

    /** Atomically replaces {@code target}. */
    void rename(String source, String target) throws IOException;

    /** Deletes the file if it exists. */
    void delete(String name) throws IOException;

    /** Keeps the content of a file in the {@code damaged} subdirectory, where it outlives {@link #delete}. */
    void preserveDamaged(String name) throws IOException;

    void sync() throws IOException;

    /** Replaces or creates the file {@code name} atomically and durably. */
    default void replaceFile(String name, String temporaryName, byte[] content) throws IOException {
        delete(temporaryName);
        try (DataFile file = openForWriting(temporaryName)) {
            file.write(0, content, 0, content.length);
            file.sync();
        }
        rename(temporaryName, name);
        sync();
    }

    /** Returns the absolute path of this directory. */
    String getPath();

    /** Returns the directory at {@code path} on the same machine, or null if there is none. */
    @Nullable
    DataDirectory findDirectory(String path);
}

package io.viewstamp.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import org.slf4j.LoggerFactory;

/** An open file. Until {@link #sync} returns, a power loss may keep any subset of the written sectors. */
public interface DataFile extends Closeable {
    long getSizeBytes() throws IOException;

    /** Reads exactly {@code length} bytes, or throws. */
    void read(long position, byte[] target, int offset, int length) throws IOException;

    /**
     * Like {@link #read}, but returns false if two attempts fail. That is damage: a disk reports a bad sector, and
     * btrfs and ZFS report a checksum mismatch, as an I/O error.
     */
    default boolean tryRead(long position, byte[] target, int offset, int length) throws ClosedChannelException {
        for (int attempt = 0; attempt < 2; attempt++) {
            try {
                read(position, target, offset, length);
                return true;
            } catch (ClosedChannelException e) {
                throw e;
            } catch (IOException e) {
                LoggerFactory.getLogger(DataFile.class)
                        .warn("Cannot read position={} length={} of {}: {}", position, length, this, e.getMessage());
            }
        }
        return false;
    }

    void write(long position, byte[] source, int offset, int length) throws IOException;

    /** Makes the content and size durable, as {@code fdatasync} does. */
    void sync() throws IOException;
}

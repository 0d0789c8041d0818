package io.viewstamp.storage;

import java.io.Closeable;
import java.io.IOException;

/** An open file. Until {@link #sync} returns, a power loss may keep any subset of the written sectors. */
public interface DataFile extends Closeable {
    long getSizeBytes() throws IOException;

    /** Reads exactly {@code length} bytes, or throws. */
    void read(long position, byte[] target, int offset, int length) throws IOException;

    void write(long position, byte[] source, int offset, int length) throws IOException;

    /** Makes the content and size durable, as {@code fdatasync} does. */
    void sync() throws IOException;
}

package io.viewstamp.cli.backup;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A file with one time. It is overwritten without a sync, because an earlier time only makes a restore refuse more times. */
record TimeFile(Path path) {
    /** Returns 0 if the file is absent or incomplete. */
    long readMillis() throws IOException {
        return Files.exists(path) && Files.size(path) == Long.BYTES
                ? ByteBuffer.wrap(Files.readAllBytes(path)).getLong()
                : 0;
    }

    void writeMillis(long timeMillis) throws IOException {
        Files.write(
                path,
                ByteBuffer.allocate(Long.BYTES).putLong(timeMillis).array(),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
    }
}

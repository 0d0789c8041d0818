package io.viewstamp.replication;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** The three kinds of log entry: empty is a no-op, a first byte of 0 a reconfiguration, anything else a command. */
final class LogEntries {
    private static final int RECONFIGURATION_FORMAT_VERSION = 1;

    private LogEntries() {}

    static byte[] createNoOp() {
        return new byte[0];
    }

    static byte[] createReconfiguration(Configuration next) {
        return Encoder.toBytes(output -> {
            output.writeByte(0);
            output.writeByte(RECONFIGURATION_FORMAT_VERSION);
            MessageCodec.writeConfiguration(next, output);
        });
    }

    static boolean isCommand(byte[] entry) {
        return entry.length > 0 && entry[0] != 0;
    }

    /** Returns null for other kinds of entry. */
    static @Nullable Configuration parseReconfiguration(byte[] entry) {
        if (entry.length == 0 || entry[0] != 0) {
            return null;
        }
        try (var input = new DataInputStream(new ByteArrayInputStream(entry, 1, entry.length - 1))) {
            int version = input.readUnsignedByte();
            if (version != RECONFIGURATION_FORMAT_VERSION) {
                throw new IOException("unknown reconfiguration entry version " + version);
            }
            return MessageCodec.readConfiguration(input);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

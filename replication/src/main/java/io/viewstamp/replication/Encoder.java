package io.viewstamp.replication;

import java.io.ByteArrayOutputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Writes a value. */
@FunctionalInterface
interface Encoder {
    void writeTo(DataOutput output) throws IOException;

    static byte[] toBytes(Encoder encoder) {
        var bytes = new ByteArrayOutputStream();
        try {
            encoder.writeTo(new DataOutputStream(bytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }
}

package io.viewstamp.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.replication.Envelope;
import io.viewstamp.replication.MessageCodec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/** Any bytes either fail with an {@link IOException}, or decode to a message that survives a round trip. */
public final class ReplicationMessageFuzzer {
    private ReplicationMessageFuzzer() {}

    public static void fuzzerTestOneInput(byte[] data) throws IOException {
        Envelope envelope;
        try {
            envelope = decodeEnvelope(data);
        } catch (IOException rejection) {
            return;
        }
        byte[] encoded = encodeEnvelope(envelope);
        assertThat(encodeEnvelope(decodeEnvelope(encoded))).isEqualTo(encoded);
    }

    private static Envelope decodeEnvelope(byte[] bytes) throws IOException {
        return MessageCodec.decode(new DataInputStream(new ByteArrayInputStream(bytes)));
    }

    private static byte[] encodeEnvelope(Envelope envelope) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        MessageCodec.encode(envelope, new DataOutputStream(bytes));
        return bytes.toByteArray();
    }
}

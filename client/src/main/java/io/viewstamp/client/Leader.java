package io.viewstamp.client;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.LeaderInfo;
import java.util.Optional;

/** The holder of an election's grant, with the value that it campaigned with or last proclaimed. */
public record Leader(long token, long sessionId, ByteString value) {
    public static Optional<Leader> from(LeaderInfo info) {
        return info.getToken() == 0
                ? Optional.empty()
                : Optional.of(new Leader(info.getToken(), info.getSessionId(), info.getValue()));
    }

    public byte[] valueBytes() {
        return value.toByteArray();
    }

    public String valueString() {
        return value.toStringUtf8();
    }
}

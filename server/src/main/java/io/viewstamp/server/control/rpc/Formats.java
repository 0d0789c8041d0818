package io.viewstamp.server.control.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.function.Function;

/** The version of the control plane's messages and records, and their parsing. */
public final class Formats {
    public static final int VERSION = 1;

    private Formats() {}

    /**
     * Parses a message or record.
     *
     * @throws IllegalArgumentException if {@code bytes} is malformed or has an unknown version
     */
    public static <T> T parse(Parser<T> parser, ByteString bytes, Function<T, Integer> getVersion, String description) {
        T message;
        try {
            message = parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException(description + " of " + bytes.size() + " bytes is malformed", e);
        }
        int version = getVersion.apply(message);
        if (version != VERSION) {
            throw new IllegalArgumentException(
                    description + " has format_version=" + version + ", but this release supports only " + VERSION);
        }
        return message;
    }
}

package io.viewstamp.management.transport;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/** The encoding of messages and records: a format version byte, then a protobuf message. */
public final class Codec {
    private static final byte FORMAT_VERSION = 1;

    private Codec() {}

    public static byte[] encode(MessageLite message) {
        byte[] bytes = new byte[1 + message.getSerializedSize()];
        bytes[0] = FORMAT_VERSION;
        System.arraycopy(message.toByteArray(), 0, bytes, 1, bytes.length - 1);
        return bytes;
    }

    /** Decodes {@code bytes}, or throws {@link IllegalArgumentException}. */
    public static <T> T decode(Parser<T> parser, byte[] bytes) {
        if (bytes.length == 0 || bytes[0] != FORMAT_VERSION) {
            throw new IllegalArgumentException("management format version=" + (bytes.length == 0 ? "none" : bytes[0])
                    + " is not supported; expected " + FORMAT_VERSION);
        }
        try {
            return parser.parseFrom(bytes, 1, bytes.length - 1);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("malformed management data of " + bytes.length + " bytes", e);
        }
    }
}

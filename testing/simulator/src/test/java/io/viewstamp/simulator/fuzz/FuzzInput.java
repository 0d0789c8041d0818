package io.viewstamp.simulator.fuzz;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.Message;
import java.util.Arrays;
import java.util.List;

/**
 * Interprets a fuzzer's bytes as values and protobuf messages. Most values come from small domains, so that requests
 * refer to each other's keys, sessions and elections. An exhausted input yields zeros.
 */
public final class FuzzInput {
    private static final int MAX_MESSAGE_DEPTH = 8;
    private static final List<Long> BOUNDARY_NUMBERS = List.of(
            -1L,
            42L,
            1_000L,
            2_000L,
            60_000L,
            1L << 31,
            (1L << 31) - 1,
            1L << 32,
            (1L << 62) + 1,
            Long.MAX_VALUE / 2,
            Long.MAX_VALUE - 1,
            Long.MAX_VALUE,
            Long.MIN_VALUE);
    private static final List<String> NAMES = List.of(
            "a", "b", "a/0", "a/1", "\0", "", "n1", "n2", "n3", "n4", "n1:7000", "n2:7000", "default", "_catalog");

    private final byte[] bytes;
    private int position;

    public FuzzInput(byte[] bytes) {
        this.bytes = bytes;
    }

    public boolean hasRemaining() {
        return position < bytes.length;
    }

    /** Returns a value from 0 to {@code bound - 1}; {@code bound} is at most 256. */
    public int readIndex(int bound) {
        return hasRemaining() ? Byte.toUnsignedInt(bytes[position++]) % bound : 0;
    }

    public boolean readBoolean() {
        return readIndex(2) == 1;
    }

    public long readNumber() {
        int selector = readIndex(256);
        if (selector < 160) {
            return selector % 6;
        }
        if (selector < 240) {
            return BOUNDARY_NUMBERS.get(selector % BOUNDARY_NUMBERS.size());
        }
        long number = 0;
        for (int remaining = 1 + selector % Long.BYTES; remaining > 0; remaining--) {
            number = number << 8 | readIndex(256);
        }
        return number;
    }

    /** Returns up to 255 bytes of the input, unchanged. */
    public byte[] readRawBytes() {
        int length = readIndex(256);
        int start = position;
        position = Math.min(bytes.length, start + length);
        return Arrays.copyOfRange(bytes, start, position);
    }

    private ByteString readName() {
        int selector = readIndex(256);
        if (selector < 240) {
            return ByteString.copyFromUtf8(NAMES.get(selector % NAMES.size()));
        }
        return selector < 252
                ? ByteString.copyFrom(readRawBytes())
                : ByteString.copyFromUtf8("x".repeat((1022 + readIndex(4)) << (2 * readIndex(2))));
    }

    /** Fills and returns {@code builder}. */
    public <B extends Message.Builder> B readMessage(B builder) {
        fillMessage(builder, 0);
        return builder;
    }

    private void fillMessage(Message.Builder builder, int depth) {
        if (depth == MAX_MESSAGE_DEPTH) {
            return;
        }
        for (OneofDescriptor oneof : builder.getDescriptorForType().getOneofs()) {
            int index = readIndex(256);
            if (index < 255) {
                FieldDescriptor field = oneof.getField(index % oneof.getFieldCount());
                builder.setField(field, readValue(builder, field, depth));
            }
        }
        for (FieldDescriptor field : builder.getDescriptorForType().getFields()) {
            if (field.isRepeated()) {
                for (int remaining = readIndex(4); remaining > 0; remaining--) {
                    builder.addRepeatedField(field, readValue(builder, field, depth));
                }
            } else if (field.getContainingOneof() == null && readIndex(4) != 0) {
                builder.setField(field, readValue(builder, field, depth));
            }
        }
    }

    private Object readValue(Message.Builder parent, FieldDescriptor field, int depth) {
        return switch (field.getJavaType()) {
            case INT -> (int) readNumber();
            case LONG -> readNumber();
            case FLOAT -> (float) readNumber();
            case DOUBLE -> (double) readNumber();
            case BOOLEAN -> readBoolean();
            case STRING -> readName().toStringUtf8();
            case BYTE_STRING -> readName();
            case ENUM ->
                field.getEnumType()
                        .findValueByNumberCreatingIfUnknown(
                                readIndex(field.getEnumType().getValues().size() + 1));
            case MESSAGE -> {
                Message.Builder child = parent.newBuilderForField(field);
                fillMessage(child, depth + 1);
                yield child.build();
            }
        };
    }
}

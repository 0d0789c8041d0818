package io.viewstamp.etcd.gateway;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;

/**
 * Translates a sequence of JSON objects into encoded protobuf messages. It builds no object tree, so that the limits of
 * a gRPC request apply before a request takes more memory than its bytes.
 */
final class JsonRequestReader {
    /** A transaction may nest 16 deep, with an array and two objects for each level. */
    private static final int MAX_NESTING_DEPTH = 64;

    private static final int ENCODER_BUFFER_BYTES = 32;
    private static final int BASE64_UNIT_LENGTH = 4;
    private static final JsonFactory JSON = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(MAX_NESTING_DEPTH)
                    .build())
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .build();

    private final JsonParser parser;
    private final Descriptor requestType;

    JsonRequestReader(InputStream body, Descriptor requestType) throws IOException {
        this.parser = JSON.createParser(body);
        this.requestType = requestType;
        parser.nextToken();
    }

    boolean hasNextRequest() {
        return parser.hasCurrentToken();
    }

    ByteString readRequest() throws IOException {
        ByteString request = readMessage(requestType, "the request");
        parser.nextToken();
        return request;
    }

    /** Ignores unknown fields and nulls, as etcd does. */
    private ByteString readMessage(Descriptor type, String name) throws IOException {
        requireType(parser.isExpectedStartObjectToken(), name, "an object");
        ByteString.Output bytes = ByteString.newOutput();
        CodedOutputStream encoder = CodedOutputStream.newInstance(bytes, ENCODER_BUFFER_BYTES);
        while (parser.nextToken() == JsonToken.FIELD_NAME) {
            FieldDescriptor field = JsonNames.findField(type, parser.currentName());
            if (parser.nextToken() == JsonToken.VALUE_NULL || field == null) {
                parser.skipChildren();
            } else if (field.isRepeated()) {
                requireType(parser.isExpectedStartArrayToken(), JsonNames.getName(field), "an array");
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    copyValue(field, encoder);
                }
            } else {
                copyValue(field, encoder);
            }
        }
        encoder.flush();
        return bytes.toByteString();
    }

    private void copyValue(FieldDescriptor field, CodedOutputStream encoder) throws IOException {
        int number = field.getNumber();
        String name = JsonNames.getName(field);
        JsonToken token = parser.currentToken();
        switch (field.getType()) {
            case MESSAGE -> encoder.writeBytes(number, readMessage(field.getMessageType(), name));
            case BYTES -> encoder.writeByteArray(number, readBytes(name));
            case STRING -> {
                requireType(token == JsonToken.VALUE_STRING, name, "a string");
                encoder.writeString(number, parser.getText());
            }
            case BOOL -> {
                requireType(token.isBoolean(), name, "true or false");
                encoder.writeBool(number, parser.getBooleanValue());
            }
            case INT64 -> encoder.writeInt64(number, readInteger(name));
            case ENUM -> encoder.writeEnum(number, readEnumNumber(field));
            default -> throw new IllegalStateException("no request has a field of type " + field.getType());
        }
    }

    /** As etcd, requires the padding and ignores line breaks. Most plain text would otherwise pass as other bytes. */
    private byte[] readBytes(String name) throws IOException {
        requireType(parser.hasToken(JsonToken.VALUE_STRING), name, "a base64 string");
        String text = parser.getText().replace("\r", "").replace("\n", "");
        requireType(text.length() % BASE64_UNIT_LENGTH == 0, name, "a base64 string with padding");
        try {
            return Base64.getDecoder().decode(text);
        } catch (IllegalArgumentException e) {
            throw new JsonParseException(parser, name + " must be a base64 string: " + e.getMessage(), e);
        }
    }

    private long readInteger(String name) throws IOException {
        try {
            return Long.parseLong(parser.getText());
        } catch (NumberFormatException e) {
            throw new JsonParseException(parser, name + " must be a 64-bit integer", e);
        }
    }

    private int readEnumNumber(FieldDescriptor field) throws IOException {
        EnumValueDescriptor value = parser.hasToken(JsonToken.VALUE_NUMBER_INT)
                ? field.getEnumType().findValueByNumber(parser.getIntValue())
                : JsonNames.findValue(field.getEnumType(), parser.getText());
        if (value == null) {
            throw new JsonParseException(
                    parser,
                    JsonNames.getName(field) + " must be one of "
                            + field.getEnumType().getValues());
        }
        return value.getNumber();
    }

    private void requireType(boolean hasType, String name, String expectedType) throws JsonParseException {
        if (!hasType) {
            throw new JsonParseException(parser, name + " must be " + expectedType);
        }
    }
}

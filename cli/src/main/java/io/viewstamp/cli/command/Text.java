package io.viewstamp.cli.command;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HexFormat;

/** Formats users' data so that it cannot break a line or control the terminal. */
public final class Text {
    private Text() {}

    /** Reversibly escapes backslashes, control characters and, unless the bytes are UTF-8, all that is not ASCII. */
    public static String escape(ByteString bytes) {
        if (bytes.isValidUtf8()) {
            return escapeControls(bytes.toStringUtf8().replace("\\", "\\\\"));
        }
        String latin1 = bytes.toString(StandardCharsets.ISO_8859_1).replace("\\", "\\\\");
        StringBuilder text = new StringBuilder();
        latin1.chars().forEach(code -> text.append(code < 0x80 ? Character.toString(code) : formatByte(code)));
        return escapeControls(text.toString());
    }

    public static String escapeControls(String raw) {
        StringBuilder text = new StringBuilder(raw.length());
        raw.codePoints().forEach(code -> {
            if (code == '\n') {
                text.append("\\n");
            } else if (code == '\t') {
                text.append("\\t");
            } else if (Character.isISOControl(code)) {
                for (byte encoded : Character.toString(code).getBytes(StandardCharsets.UTF_8)) {
                    text.append(formatByte(encoded));
                }
            } else {
                text.appendCodePoint(code);
            }
        });
        return text.toString();
    }

    /** Sets the JSON field to a string if the bytes are UTF-8, and otherwise the field FIELD_base64. */
    public static ObjectNode putBytes(ObjectNode object, String field, ByteString bytes) {
        return bytes.isValidUtf8() ? object.put(field, bytes.toStringUtf8()) : putBase64(object, field, bytes);
    }

    public static ObjectNode putBase64(ObjectNode object, String field, ByteString bytes) {
        return object.put(field + "_base64", Base64.getEncoder().encodeToString(bytes.toByteArray()));
    }

    private static String formatByte(int value) {
        return "\\x" + HexFormat.of().toHexDigits((byte) value);
    }
}

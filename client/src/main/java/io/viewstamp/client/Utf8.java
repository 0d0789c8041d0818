package io.viewstamp.client;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.FailureCode;

/**
 * Refuses strings with an unpaired surrogate, which the JDK and protobuf would encode as {@code ?}. Not for use by
 * applications.
 */
public final class Utf8 {
    private Utf8() {}

    /** Returns the UTF-8 bytes of {@code text}, or throws {@link InvalidArgumentException}. */
    public static ByteString encodeString(String text) {
        return ByteString.copyFromUtf8(requireEncodable(text));
    }

    /** Returns {@code text}, or throws {@link InvalidArgumentException}. The message omits it, as it may be a secret. */
    public static String requireEncodable(String text) {
        int index = 0;
        while (index < text.length()) {
            int codePoint = text.codePointAt(index);
            if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
                throw ViewstampException.of(
                        FailureCode.INVALID_ARGUMENT, "a string argument has an unpaired surrogate at index=" + index);
            }
            index += Character.charCount(codePoint);
        }
        return text;
    }
}

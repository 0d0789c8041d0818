package io.viewstamp.server.transport;

import java.util.regex.Pattern;

/** Keeps text from the other end of a connection from forging log lines. */
public final class RemoteText {
    private static final int MAX_LENGTH = 300;
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

    private RemoteText() {}

    static boolean isPrintable(String text) {
        return !text.isEmpty() && text.equals(sanitize(text));
    }

    public static String sanitize(String text) {
        return CONTROL_CHARACTER
                .matcher(text.substring(0, Math.min(text.length(), MAX_LENGTH)))
                .replaceAll("?");
    }
}

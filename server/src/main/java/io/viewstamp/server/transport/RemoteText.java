package io.viewstamp.server.transport;

/** Keeps text from the other end of a connection from forging log lines. */
public final class RemoteText {
    private static final int MAX_LENGTH = 300;

    private RemoteText() {}

    static boolean isPrintable(String text) {
        return !text.isEmpty() && text.equals(sanitize(text));
    }

    public static String sanitize(String text) {
        return text.substring(0, Math.min(text.length(), MAX_LENGTH)).replaceAll("\\p{Cc}", "?");
    }
}

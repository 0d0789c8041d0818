package io.viewstamp.security;

/** The U+FEFF with which some editors begin a UTF-8 file. */
public final class ByteOrderMark {
    private ByteOrderMark() {}

    /** Removes the mark from the start of each line, because {@code text} can be several concatenated files. */
    public static String removeMarks(String text) {
        return text.replaceAll("(?m)^\\x{FEFF}", "");
    }
}

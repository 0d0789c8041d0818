package io.viewstamp.security;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A client's file of revoked certificates: one hexadecimal serial number per line, as {@code openssl x509 -serial} prints it. */
final class RevocationList {
    private static final Pattern LINE =
            Pattern.compile("\\s*(?:(?:serial=)?(\\p{XDigit}[\\p{XDigit}:]{0,95}))?\\s*(?:#.*)?");

    private RevocationList() {}

    static Set<BigInteger> parseSerialNumbers(Path file, byte[] content) throws IOException {
        List<String> lines = ByteOrderMark.removeMarks(new String(content, StandardCharsets.UTF_8))
                .lines()
                .toList();
        Set<BigInteger> serialNumbers = new HashSet<>();
        for (int index = 0; index < lines.size(); index++) {
            Matcher matcher = LINE.matcher(lines.get(index));
            if (!matcher.matches()) {
                throw new IOException("line " + (index + 1) + " of " + file + " is not a hexadecimal serial number");
            }
            if (matcher.group(1) != null) {
                serialNumbers.add(new BigInteger(matcher.group(1).replace(":", ""), 16));
            }
        }
        return serialNumbers;
    }
}

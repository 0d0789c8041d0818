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
            Pattern.compile("\\s*(?:(?:serial=)?(\\p{XDigit}[\\p{XDigit}:]{0,95}))?\\s*(?:#.*)?", Pattern.DOTALL);

    /** What an invalid line probably means to revoke. */
    private static final Pattern SERIAL_NUMBER = Pattern.compile("\\p{XDigit}[\\p{XDigit}:]{7,95}");

    private final Path file;

    /** Only grows, so that a half-written file trusts no node again. */
    private volatile Set<BigInteger> serialNumbers = Set.of();

    private final ReloadableFiles<Set<BigInteger>> contents;

    RevocationList(Path file) throws IOException {
        this.file = file;
        contents = new ReloadableFiles<>(List.of(file), this::addSerialNumbers, (previous, invalid) -> serialNumbers);
    }

    /** Blocks. Returns every number that has been read so far. */
    Set<BigInteger> reloadSerialNumbers() {
        contents.reloadFiles(false);
        return contents.getValue();
    }

    /** Reports an invalid line only after it has added the numbers of all lines. */
    private Set<BigInteger> addSerialNumbers(byte[][] fileContents) throws IOException {
        List<String> lines = ByteOrderMark.removeMarks(new String(fileContents[0], StandardCharsets.UTF_8))
                .lines()
                .toList();
        Set<BigInteger> numbers = new HashSet<>(serialNumbers);
        int invalidLineNumber = 0;
        for (int index = 0; index < lines.size(); index++) {
            Matcher matcher = LINE.matcher(lines.get(index));
            if (!matcher.matches()) {
                invalidLineNumber = index + 1;
                SERIAL_NUMBER
                        .matcher(lines.get(index).split("#", 2)[0])
                        .results()
                        .forEach(match -> numbers.add(parseNumber(match.group())));
            } else if (matcher.group(1) != null) {
                numbers.add(parseNumber(matcher.group(1)));
            }
        }
        serialNumbers = Set.copyOf(numbers);
        if (invalidLineNumber != 0) {
            throw new IOException("line " + invalidLineNumber + " of " + file + " is not a hexadecimal serial number");
        }
        return serialNumbers;
    }

    private static BigInteger parseNumber(String digits) {
        return new BigInteger(digits.replace(":", ""), 16);
    }
}

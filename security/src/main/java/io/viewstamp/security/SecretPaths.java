package io.viewstamp.security;

import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Keeps a key or a token that was passed instead of its file's path out of error messages. */
public final class SecretPaths {
    private static final Pattern SECRET = Pattern.compile("-----BEGIN|^\\s*viewstamp_[\\w-]{43}\\s*$");

    private SecretPaths() {}

    public static void checkPath(Path file) throws IOException {
        if (SECRET.matcher(file.toString()).find()) {
            throw new IOException("expected the path of a file, but got PEM text or an access token");
        }
    }
}

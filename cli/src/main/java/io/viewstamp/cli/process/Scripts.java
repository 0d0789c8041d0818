package io.viewstamp.cli.process;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** The shell scripts among this package's resources. */
final class Scripts {
    private Scripts() {}

    static String readScript(String name) throws IOException {
        try (InputStream input = Objects.requireNonNull(Scripts.class.getResourceAsStream(name))) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}

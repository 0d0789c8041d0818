package io.viewstamp.testkit.conformance;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The directories of clients/, one for each language. */
final class ClientDirectories {
    static final Path CHECKOUT = Path.of("../..").toAbsolutePath().normalize();

    /** The exit code of a client's scripts if its language's tools are not installed. */
    private static final int EXIT_NOT_INSTALLED = 69;

    private ClientDirectories() {}

    static List<String> listLanguages() throws IOException {
        try (Stream<Path> entries = Files.list(CHECKOUT.resolve("clients"))) {
            return entries.filter(Files::isDirectory)
                    .map(path -> path.getFileName().toString())
                    .sorted()
                    .toList();
        }
    }

    static void skipIfNotInstalled(int exitCode) {
        assumeTrue(exitCode != EXIT_NOT_INSTALLED || "true".equals(System.getenv("CI")), "the tools are not installed");
    }
}

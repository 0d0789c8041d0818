package io.viewstamp.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Lets a benchmark alternate between designs within one run: the file names the enabled variants, joined by "+". */
final class VariantFile {
    private static final String PREFIX = "viewstamp.variant.";

    private VariantFile() {}

    static void startPolling() {
        String file = System.getProperty(PREFIX + "file");
        if (file != null) {
            Thread.ofPlatform().daemon().start(() -> pollFile(Path.of(file)));
        }
    }

    private static void pollFile(Path file) {
        List<String> enabled = List.of();
        try {
            while (true) {
                List<String> next =
                        Files.exists(file) ? List.of(Files.readString(file).split("\\+", -1)) : List.of();
                if (!next.equals(enabled)) {
                    enabled.forEach(name -> System.clearProperty(PREFIX + name));
                    next.forEach(name -> System.setProperty(PREFIX + name, "true"));
                    enabled = next;
                }
                Thread.sleep(500);
            }
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException("cannot poll " + file, e);
        }
    }
}

package io.viewstamp.junit;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The launcher and the jars of a node, which are resources in the layout of the release archive. */
final class Distribution {
    private static final List<String> LAUNCHER_INPUTS =
            List.of("bin/lib/launcher.sh", "bin/lib/jdk.sh", "lib/common.options", "lib/server.options");

    private Distribution() {}

    /** Returns the path of the launcher. */
    static Path extractFiles(Path directory) throws IOException {
        for (String jar : Files.readString(extractFile(directory, "class-path")).split(":", -1)) {
            extractFile(directory, jar.strip());
        }
        for (String name : LAUNCHER_INPUTS) {
            extractFile(directory, name);
        }
        return extractFile(directory, "bin/viewstamp");
    }

    private static Path extractFile(Path directory, String name) throws IOException {
        Path file = directory.resolve(name);
        Files.createDirectories(file.getParent());
        try (InputStream input = Distribution.class.getResourceAsStream("distribution/" + name)) {
            if (input == null) {
                throw new FileNotFoundException(
                        "viewstamp-junit lacks the resource " + name + ", which Maven's phase \"package\" adds");
            }
            Files.copy(input, file);
        }
        return file;
    }
}

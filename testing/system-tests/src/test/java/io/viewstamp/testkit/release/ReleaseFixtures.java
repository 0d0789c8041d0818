package io.viewstamp.testkit.release;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The files that generate.sh has written with the programs of each release. They must never be regenerated. */
public final class ReleaseFixtures {
    private ReleaseFixtures() {}

    public static Path getFile(String version, String name) {
        return Path.of("src/test/resources/releases", version, name).toAbsolutePath();
    }

    /** Extracts the data directory of the node n1 below {@code parentDirectory}, and returns its path. */
    public static Path extractDataDirectory(Path archive, Path parentDirectory) throws IOException {
        return extractDirectory(archive, "n1", parentDirectory);
    }

    public static Path extractDirectory(Path archive, String name, Path parentDirectory) throws IOException {
        Path target = Files.createDirectory(parentDirectory.resolve(name));
        try (FileSystem contents = FileSystems.newFileSystem(archive);
                Stream<Path> files = Files.list(contents.getPath(name))) {
            for (Path file : files.toList()) {
                Files.copy(file, target.resolve(file.getFileName().toString()));
            }
        }
        return target;
    }
}

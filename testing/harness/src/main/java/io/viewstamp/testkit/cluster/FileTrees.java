package io.viewstamp.testkit.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Recursive file operations, which do not follow symbolic links. */
public final class FileTrees {
    private FileTrees() {}

    /** Does nothing if root does not exist. */
    public static void deleteTree(Path root) {
        try {
            for (Path path : listTree(root).reversed()) {
                Files.delete(path);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete " + root, e);
        }
    }

    public static void copyTree(Path source, Path target) {
        try {
            for (Path path : listTree(source)) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot copy " + source + " to " + target, e);
        }
    }

    /** Each directory precedes its contents. */
    static List<Path> listTree(Path root) {
        if (!Files.exists(root)) {
            return List.of();
        }
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.sorted(Comparator.naturalOrder()).toList();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list " + root, e);
        }
    }
}

package io.viewstamp.cli.node;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Initializes the classes that a failover uses first. The JIT compiler replaces each use of an uninitialized class with a trap, so a
 * node would otherwise discard and recompile its message path at the moment of its highest load. See
 * journal/experiments/failover-stages.md.
 */
final class ClassPreloader {
    private static final String CLASS_SUFFIX = ".class";

    private static final List<String> PACKAGE_PATHS = List.of(
            "io/viewstamp/replication/",
            "io/viewstamp/management/node/",
            "io/viewstamp/statemachine/codec/",
            "io/viewstamp/statemachine/serving/",
            "io/viewstamp/statemachine/watch/",
            "io/viewstamp/server/admission/",
            "io/viewstamp/server/frontend/",
            "io/viewstamp/server/hosting/",
            "io/viewstamp/server/serving/");

    private ClassPreloader() {}

    /** Call this before the node has threads: two threads that initialize classes in different orders can deadlock. */
    static void initializeClasses() {
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(File::new)
                .filter(file -> file.isFile() && file.getName().contains("viewstamp-"))
                .forEach(jar -> listClassNames(jar).forEach(ClassPreloader::initializeClass));
    }

    private static List<String> listClassNames(File jar) {
        try (ZipFile archive = new ZipFile(jar)) {
            return archive.stream()
                    .map(ZipEntry::getName)
                    .filter(path -> path.endsWith(CLASS_SUFFIX)
                            && PACKAGE_PATHS.stream().anyMatch(path::startsWith))
                    .map(path -> path.substring(0, path.length() - CLASS_SUFFIX.length())
                            .replace('/', '.'))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void initializeClass(String className) {
        try {
            Class.forName(className);
        } catch (ClassNotFoundException e) {
            throw new IllegalStateException("class=" + className + " is listed in a jar, but cannot be loaded", e);
        }
    }
}

package io.viewstamp.testkit.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** A directory that is deleted on {@link #close()} or when this JVM ends, however it ends. */
public final class TemporaryDirectory implements AutoCloseable {
    /** The input ends with this JVM. Its children die just after it, and may still create a file. */
    private static final String CLEANUP_SCRIPT = "read -r line; rm -rf -- \"$1\" || { sleep 1; rm -rf -- \"$1\"; }";

    private final Path path;
    private final Process cleanupProcess;

    public TemporaryDirectory(Path parent) {
        path = parent.toAbsolutePath()
                .resolve("viewstamp-" + UUID.randomUUID().toString().substring(0, 13));
        try {
            Files.createDirectories(parent);
            Files.createDirectory(path);
            // Its own session shields the script from a signal to this JVM's process group.
            cleanupProcess = new ProcessBuilder("setsid", "sh", "-c", CLEANUP_SCRIPT, "cleanup", path.toString())
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create directory " + path, e);
        }
    }

    public Path getPath() {
        return path;
    }

    @Override
    public void close() {
        try {
            cleanupProcess.getOutputStream().close();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete directory " + path, e);
        }
        cleanupProcess.onExit().join();
    }
}

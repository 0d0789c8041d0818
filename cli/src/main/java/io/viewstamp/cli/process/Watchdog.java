package io.viewstamp.cli.process;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** A shell process that kills a process tree at a deadline, or when this JVM ends. See watchdog.sh. */
final class Watchdog {
    private static final long NANOS_PER_CENTISECOND = 10_000_000;

    private final Process process;

    Watchdog(long sessionId, long marker) throws IOException {
        String script;
        try (InputStream input = Objects.requireNonNull(Watchdog.class.getResourceAsStream("watchdog.sh"))) {
            script = new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
        // Its own session keeps it running when the terminal suspends or interrupts this JVM.
        process = new ProcessBuilder(
                        "setsid",
                        "bash",
                        "-c",
                        script,
                        "viewstamp-watchdog",
                        Long.toString(sessionId),
                        Long.toString(marker),
                        Long.toString(ProcessHandle.current().pid()))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    long getPid() {
        return process.pid();
    }

    void setDeadline(long deadlineNanos) {
        try {
            // Uptime is read first, so that a pause between the two clock readings makes the deadline earlier.
            String uptime = Files.readString(Path.of("/proc/uptime"));
            long uptimeCentiseconds =
                    Long.parseLong(uptime.substring(0, uptime.indexOf(' ')).replace(".", ""));
            long remainingCentiseconds = (deadlineNanos - System.nanoTime()) / NANOS_PER_CENTISECOND;
            Writer writer = process.outputWriter(StandardCharsets.UTF_8);
            writer.write((uptimeCentiseconds + remainingCentiseconds) + ";\n");
            writer.flush();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot reach the watchdog process pid=" + process.pid(), e);
        }
    }

    void stop() throws InterruptedException {
        // Process.destroy() would also close the pipe, which tells the script to kill the tree.
        process.toHandle().destroyForcibly();
        process.waitFor();
    }
}

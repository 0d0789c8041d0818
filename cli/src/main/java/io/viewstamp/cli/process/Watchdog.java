package io.viewstamp.cli.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** A shell process that kills a process tree at a deadline, or when this JVM ends. See watchdog.sh. */
final class Watchdog {
    private static final long NANOS_PER_CENTISECOND = 10_000_000;

    private final ProcessBuilder builder;
    private Process process;

    Watchdog(long sessionId, long marker, long reaperPid) throws IOException {
        // Its own session keeps it running when the terminal suspends or interrupts this JVM.
        builder = new ProcessBuilder(
                        "setsid",
                        "bash",
                        "-c",
                        Scripts.readScript("watchdog.sh"),
                        "viewstamp-watchdog",
                        Long.toString(sessionId),
                        Long.toString(marker),
                        Long.toString(reaperPid))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.DISCARD);
        // Variables such as SHELLOPTS, BASH_ENV and TMOUT would change the meaning of the script.
        builder.environment().keySet().retainAll(Set.of("PATH"));
        process = builder.start();
    }

    long getPid() {
        return process.pid();
    }

    boolean isAlive() {
        return process.isAlive();
    }

    /** Starts a new process if the current one has exited. */
    void setDeadline(long deadlineNanos) {
        try {
            // Uptime is read first, so that a pause between the two clock readings makes the deadline earlier.
            String uptime = Files.readString(Path.of("/proc/uptime"));
            long uptimeCentiseconds =
                    Long.parseLong(uptime.substring(0, uptime.indexOf(' ')).replace(".", ""));
            long remainingCentiseconds = (deadlineNanos - System.nanoTime()) / NANOS_PER_CENTISECOND;
            String line = (uptimeCentiseconds + remainingCentiseconds) + ";\n";
            try {
                writeLine(line);
            } catch (IOException brokenPipe) {
                process = builder.start();
                writeLine(line);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot reach the watchdog process pid=" + process.pid(), e);
        }
    }

    private void writeLine(String line) throws IOException {
        Writer writer = process.outputWriter(StandardCharsets.UTF_8);
        writer.write(line);
        writer.flush();
    }

    void stop() throws InterruptedException {
        // Process.destroy() would also close the pipe, which tells the script to kill the tree.
        process.toHandle().destroyForcibly();
        process.waitFor();
    }
}

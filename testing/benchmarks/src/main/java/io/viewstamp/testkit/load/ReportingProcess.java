package io.viewstamp.testkit.load;

import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.process.ChildProcesses;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A child process that reports named numbers on its standard output. Thread-safe. */
public final class ReportingProcess {
    private static final String PREFIX = "report ";
    private static final String READY = "ready";

    private final Path logFile;
    private final Process process;
    private final Map<String, Long> values = new ConcurrentHashMap<>();

    /** Standard error goes to {@code logFile}. */
    public ReportingProcess(List<String> command, Path logFile) {
        this.logFile = logFile;
        ProcessBuilder builder = new ProcessBuilder(command).redirectError(logFile.toFile());
        builder.environment().keySet().removeIf(variable -> variable.startsWith("VIEWSTAMP_"));
        process = ChildProcesses.start(builder);
        Thread.ofPlatform().name("reports-" + process.pid()).daemon().start(this::readReports);
    }

    /** Called in the child. */
    public static void reportValue(String name, long value) {
        System.out.println(PREFIX + name + " " + value);
    }

    /** Called in the child, or in a descendant that shares its output. */
    public static void reportReady() {
        reportValue(READY, ProcessHandle.current().pid());
    }

    /** Returns the latest reported value, or 0. */
    public long getValue(String name) {
        return values.getOrDefault(name, 0L);
    }

    /** Returns the pid of the reporting process. Throws {@link IllegalStateException} on a timeout or an exit. */
    public long waitUntilReady(Duration timeout) {
        Polling.waitUntil("the process of " + logFile + " to be ready", timeout, () -> {
            if (!process.isAlive()) {
                throw new IllegalStateException(
                        "the process of " + logFile + " exited with code " + process.exitValue());
            }
            return values.containsKey(READY);
        });
        return getValue(READY);
    }

    public Process getProcess() {
        return process;
    }

    public Duration getCpuTime() {
        return process.info().totalCpuDuration().orElse(Duration.ZERO);
    }

    /** Sends SIGKILL and waits for the exit. */
    public void kill() {
        process.toHandle().destroyForcibly();
        process.onExit().join();
    }

    private void readReports() {
        try (BufferedReader output = process.inputReader()) {
            output.lines()
                    .filter(line -> line.startsWith(PREFIX))
                    .map(line -> line.split(" ", -1))
                    .forEach(words -> values.put(words[1], Long.parseLong(words[2])));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

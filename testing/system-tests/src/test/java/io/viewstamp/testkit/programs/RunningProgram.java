package io.viewstamp.testkit.programs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.process.ChildProcesses;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;

/** An external program, and everything that it has printed. */
public final class RunningProgram implements AutoCloseable {
    public static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final Process process;
    private final List<String> lines = new CopyOnWriteArrayList<>();
    private final Thread reader;

    public RunningProgram(List<String> command) {
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        // gRPC clients would send even loopback connections to a configured proxy.
        builder.environment()
                .keySet()
                .removeIf(name ->
                        name.startsWith("ETCD") || name.toLowerCase(Locale.ROOT).endsWith("_proxy"));
        builder.environment()
                .put("NODE_PATH", Programs.EXAMPLES.resolve("node/node_modules").toString());
        process = ChildProcesses.start(builder);
        reader = Thread.ofPlatform().daemon().start(() -> {
            try {
                process.inputReader(UTF_8).lines().forEach(lines::add);
            } catch (UncheckedIOException e) {
                lines.add("the output ended with " + e);
            }
        });
    }

    public String getOutput() {
        return String.join("\n", lines);
    }

    public RunningProgram sendInput(String text) throws IOException {
        try (OutputStream input = process.getOutputStream()) {
            input.write(text.getBytes(UTF_8));
        }
        return this;
    }

    public void waitForOutput(String text) {
        Polling.waitUntil(
                () -> "'" + text + "' in:\n" + getOutput(),
                TIMEOUT,
                () -> getOutput().contains(text));
    }

    public int waitForExit() {
        Polling.waitUntil(
                () -> "the exit after:\n" + getOutput(), TIMEOUT, () -> !reader.isAlive() && !process.isAlive());
        return process.exitValue();
    }

    /** Returns the output of a program that must exit with 0. */
    public String waitForSuccess() {
        assertThat(waitForExit()).as(this::getOutput).isZero();
        return getOutput();
    }

    /** Sends SIGTERM. */
    public void terminate() {
        process.toHandle().destroy();
    }

    /** Sends SIGKILL, and does not wait for descendants that share the output. */
    public void terminateForcibly() {
        process.toHandle().destroyForcibly();
    }

    public void kill() {
        terminateForcibly();
        waitForExit();
    }

    @Override
    public void close() {
        kill();
    }
}

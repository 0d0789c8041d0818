package io.viewstamp.testkit.load;

import io.viewstamp.cli.process.Signal;
import io.viewstamp.testkit.load.GeneratorCommand.Reply;
import io.viewstamp.testkit.process.ChildProcesses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** One generator process of a {@link LoadRun}. A scenario may pause or kill it; its history stays valid. */
public final class GeneratorProcess {
    private static final Duration REPLY_TIMEOUT = Duration.ofMinutes(5);
    static final int YOUNG_MEGABYTES_PER_LOOP = 192;
    static final int INITIAL_OLD_MEGABYTES = 768;

    private final int index;
    private final Process process;
    /** Holds at most one reply and the end of the output. */
    private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();

    private Reply lastReply = new Reply("", 0, 0);
    private volatile boolean killed;

    /** {@code overridingJars} precede the class path of this JVM. */
    GeneratorProcess(LoadSettings settings, Path historyDirectory, int index, List<Path> overridingJars) {
        this.index = index;
        int youngMegabytes = YOUNG_MEGABYTES_PER_LOOP * settings.loopsPerProcess();
        // The history is outside the heap, so little survives and the throughput collector's pauses are short.
        List<String> jvmOptions = new ArrayList<>(List.of(
                "-XX:+UseParallelGC",
                "-XX:+UseTransparentHugePages",
                "-XX:ActiveProcessorCount=" + (settings.loopsPerProcess() + 2),
                // As in server.options. One JVM runs a thousand workers, which would all wait for its recompilation.
                "-XX:PerMethodTrapLimit=0",
                "-XX:PerBytecodeTrapLimit=0",
                "-XX:-ProfileExceptionHandlers",
                "-XX:-UseTypeSpeculation",
                "-XX:InitialTenuringThreshold=2",
                "-XX:MaxTenuringThreshold=2",
                "-Xmn" + youngMegabytes + "m",
                "-Xms" + (youngMegabytes + INITIAL_OLD_MEGABYTES) + "m"));
        settings.jvmOptions().forEach(option -> jvmOptions.add(option.replace("{generator}", "generator-" + index)));
        List<String> command = new ArrayList<>(ChildProcesses.buildPinningPrefix(settings.cores()));
        command.addAll(ChildProcesses.buildCommand(
                "tool",
                jvmOptions,
                ChildProcesses.buildClassPath(overridingJars),
                GeneratorMain.class,
                List.of(historyDirectory.toString(), String.valueOf(index))));
        process = ChildProcesses.start(new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT));
        Thread.ofPlatform().name("generator-" + index + "-replies").daemon().start(this::readReplies);
        sendLine(settings);
    }

    /** Sends SIGSTOP. The process must be resumed or killed before the run's next step. */
    public void pause() {
        Signal.STOP.sendToProcess(process.pid());
    }

    public void resume() {
        Signal.CONT.sendToProcess(process.pid());
    }

    /** Sends SIGKILL and waits for the exit. The run continues without this process's workers and rate. */
    public void kill() {
        killed = true;
        process.destroyForcibly().onExit().join();
    }

    boolean isKilled() {
        return killed;
    }

    Duration getCpuTime() {
        return process.info().totalCpuDuration().orElse(Duration.ZERO);
    }

    Reply getLastReply() {
        return lastReply;
    }

    void sendLine(Object message) {
        try {
            process.outputWriter().write(GeneratorMain.MAPPER.writeValueAsString(message) + "\n");
            process.outputWriter().flush();
        } catch (IOException e) {
            throw new UncheckedIOException("generator " + index + " has exited", e);
        }
    }

    void awaitReply(GeneratorCommand.Step step) throws InterruptedException {
        Reply reply = replies.poll(REPLY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        if (reply == null || !reply.error().isEmpty()) {
            throw new IllegalStateException("generator " + index + " failed in step " + step + ": "
                    + (reply == null ? "no reply within " + REPLY_TIMEOUT : reply.error()));
        }
        lastReply = reply;
    }

    private void readReplies() {
        try {
            for (String line = process.inputReader().readLine();
                    line != null;
                    line = process.inputReader().readLine()) {
                if (line.startsWith("{")) {
                    replies.add(GeneratorMain.MAPPER.readValue(line, Reply.class));
                } else {
                    // Output of the JVM itself.
                    System.err.println(line);
                }
            }
            replies.add(new Reply("the process exited", 0, 0));
        } catch (IOException e) {
            replies.add(new Reply(e.toString(), 0, 0));
        }
    }
}

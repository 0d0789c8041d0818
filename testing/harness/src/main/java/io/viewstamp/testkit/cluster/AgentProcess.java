package io.viewstamp.testkit.cluster;

import io.viewstamp.cli.process.Signal;
import io.viewstamp.client.agent.AgentProtocol;
import io.viewstamp.testkit.process.ChildProcesses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** One run of "viewstamp agent", with the launcher's JVM options. Its log shows each registration. */
public final class AgentProcess implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final Path socket;
    private final Path logFile;
    private final Process process;

    /** Returns once the agent listens. {@code prefix} is a command that runs its arguments, or empty. */
    public AgentProcess(List<String> prefix, Path socket, List<String> endpoints, List<String> options, Path logFile) {
        this.socket = socket;
        this.logFile = logFile;
        List<String> command = new ArrayList<>(prefix);
        command.addAll(buildCommand(socket, endpoints, options));
        process = ChildProcesses.start(
                new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(logFile.toFile()));
        waitForLog("listening");
    }

    /** Logs to a file beside the socket. */
    public AgentProcess(Path socket, List<String> endpoints, List<String> options) {
        this(List.of(), socket, endpoints, options, Path.of(socket + ".log"));
    }

    public static List<String> buildCommand(Path socket, List<String> endpoints, List<String> options) {
        List<String> arguments =
                new ArrayList<>(List.of("agent", "--socket=" + socket, "--endpoints=" + String.join(",", endpoints)));
        arguments.addAll(options);
        return ChildProcesses.buildViewstampCommand(
                "agent", List.of("-Dorg.slf4j.simpleLogger.log.io.viewstamp.cli.agent=debug"), arguments);
    }

    /** Returns the start of a command whose clients use the agent at {@code socket}. */
    public static List<String> buildClientPrefix(Path socket) {
        return List.of("env", AgentProtocol.SOCKET_VARIABLE + "=" + socket);
    }

    public Path getSocket() {
        return socket;
    }

    public Process getProcess() {
        return process;
    }

    public void sendSignal(Signal signal) {
        signal.sendToProcess(process.pid());
    }

    public void waitForRegistration(long pid) {
        waitForLog("Process " + pid + " has registered");
    }

    public void waitForLog(String text) {
        Polling.waitUntil(
                () -> "'" + text + "' in the agent's log:\n" + readLog(),
                TIMEOUT,
                () -> readLog().contains(text));
    }

    public String readLog() {
        try {
            return new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Sends SIGKILL, which leaves the socket behind. */
    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}

package io.viewstamp.testkit.demo;

import io.viewstamp.client.agent.AgentProtocol;
import io.viewstamp.testkit.cluster.AgentProcess;
import io.viewstamp.testkit.process.ChildProcesses;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A running {@link Worker}, whose events go to a {@link RunRecord}. */
final class WorkerProcess implements AutoCloseable {
    private final Process process;
    private final CompletableFuture<Void> outputEnded;

    WorkerProcess(String name, List<String> endpoints, AgentProcess agent, RunRecord record) {
        ProcessBuilder builder = new ProcessBuilder(ChildProcesses.buildJavaCommand(
                        "client",
                        List.of("-Dorg.slf4j.simpleLogger.defaultLogLevel=error"),
                        Worker.class,
                        List.of(name, String.join(",", endpoints))))
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment()
                .put(AgentProtocol.SOCKET_VARIABLE, agent.getSocket().toString());
        process = ChildProcesses.start(builder);
        outputEnded = CompletableFuture.runAsync(
                () -> process.inputReader(StandardCharsets.UTF_8)
                        .lines()
                        .forEach(line -> record.addEvent(name, WorkerEvent.parse(line))),
                task -> Thread.ofPlatform().daemon().start(task));
    }

    /** Sends SIGKILL, and returns once the worker's last event has been recorded. */
    @Override
    public void close() {
        // Process.destroyForcibly() would discard the unread output.
        process.toHandle().destroyForcibly();
        outputEnded.join();
    }
}

package io.viewstamp.testkit.promises;

import com.google.protobuf.ByteString;
import io.viewstamp.cli.process.Signal;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.SessionOverview;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.ReportExitRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.SessionInfo;
import io.viewstamp.protocol.SessionSecrets;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.testkit.cluster.AgentProcess;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.process.ChildProcesses;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.UnaryOperator;

/** An agent and the processes that it watches, during the faults. No session here can expire within a run. */
final class ExitWorkload {
    private static final Duration TTL = Duration.ofDays(1);
    private static final ByteString SECRET = ByteString.copyFromUtf8("the same in every session");

    private final RunRecord record;
    private final LocalCluster cluster;
    private final Namespace namespace;

    ExitWorkload(RunRecord record, LocalCluster cluster, String namespaceName) {
        this.record = record;
        this.cluster = cluster;
        this.namespace = cluster.getClient().getNamespace(namespaceName);
    }

    /** The process of {@link #runStep}. The arguments are the endpoints, the namespace and the agent's socket. */
    public static void main(String[] arguments) throws InterruptedException {
        Namespace used = ViewstampClient.builder()
                .endpoints(arguments[0])
                .agentSocket(Path.of(arguments[2]))
                .build()
                .getNamespace(arguments[1]);
        System.out.println(Workers.retryCall(() -> used.openSession(TTL)).getId());
        Thread.sleep(TTL);
    }

    /** A session must outlast its stopped process and its killed agent, and end once the process is killed. */
    void runStep(Random random) {
        Path socket = cluster.getDirectory().resolve("agent.sock");
        Process process = ChildProcesses.start(new ProcessBuilder(ChildProcesses.buildJavaCommand(
                        "client",
                        List.of(),
                        ExitWorkload.class,
                        List.of(String.join(",", cluster.getEndpoints()), namespace.getName(), socket.toString())))
                .redirectError(ProcessBuilder.Redirect.DISCARD));
        try {
            long sessionId = Long.parseLong(process.inputReader(StandardCharsets.UTF_8)
                    .lines()
                    .findFirst()
                    .orElseThrow());
            try (AgentProcess agent = new AgentProcess(socket, cluster.getEndpoints(), List.of())) {
                agent.waitForRegistration(process.pid());
            }
            try (AgentProcess agent = new AgentProcess(socket, cluster.getEndpoints(), List.of())) {
                agent.waitForRegistration(process.pid());
                Signal.STOP.sendToProcess(process.pid());
                observeWrongReport("a wrong secret", report -> report.setSecret(ByteString.copyFromUtf8("wrong")));
                Workers.sleepMillis(random.nextInt(3000));
                record.addObservation(
                        Promise.LIVE_SESSIONS_SURVIVE_AGENTS,
                        "a stopped process has its session",
                        true,
                        isOpen(sessionId));
                agent.sendSignal(Signal.STOP);
                process.destroyForcibly();
                Workers.sleepMillis(random.nextInt(1000));
                agent.sendSignal(Signal.CONT);
                record.addObservation(
                        Promise.EXIT_ENDS_SESSIONS,
                        "the session of a killed process has ended",
                        true,
                        Workers.waitUntil(() -> !isOpen(sessionId)));
            }
        } finally {
            process.destroyForcibly();
        }
    }

    /** Sends a report that is right for a new session but for {@code change}, and then the right one. */
    void observeWrongReport(String subject, UnaryOperator<ReportExitRequest.Builder> change) {
        Command.Builder command = Command.newBuilder();
        command.getOpenSessionBuilder()
                .setTtlMillis(TTL.toMillis())
                .setSecretHash(ByteString.copyFrom(SessionSecrets.computeHash(SECRET)));
        SessionInfo info = Workers.retryCall(
                        () -> waitForResult(namespace.getRaw().execute(command.build())))
                .getSession();
        ReportExitRequest.Builder report = ReportExitRequest.newBuilder()
                .setNamespace(namespace.getName())
                .setGroupId(findGroupId())
                .setSecret(SECRET);
        report.getSessionBuilder().setSessionId(info.getSessionId()).setGeneration(info.getGeneration());

        sendReport(change.apply(report.clone()));
        record.addObservation(
                Promise.LIVE_SESSIONS_SURVIVE_AGENTS,
                "a session outlasts " + subject,
                true,
                isOpen(info.getSessionId()));
        sendReport(report);
        record.addObservation(
                Promise.EXIT_ENDS_SESSIONS, "a session outlasts its report", false, isOpen(info.getSessionId()));
    }

    long findGroupId() {
        return Workers.retryCall(() -> cluster.getAdmin()
                        .getStatus(StatusRequest.newBuilder()
                                .setNamespace(namespace.getName())
                                .build()))
                .getNamespaces(0)
                .getGroupId();
    }

    private void sendReport(ReportExitRequest.Builder report) {
        Request request = Request.newBuilder().setReportExit(report).build();
        Workers.retryCall(() -> waitForResult(namespace.getRaw().call(request)));
    }

    private static <T> T waitForResult(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof ViewstampException failure ? failure : e;
        }
    }

    private boolean isOpen(long sessionId) {
        return Workers.retryCall(namespace::listSessions).stream()
                .map(SessionOverview::id)
                .anyMatch(id -> id == sessionId);
    }
}

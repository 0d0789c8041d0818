package io.viewstamp.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.SessionOverview;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.SessionInfo;
import io.viewstamp.protocol.SessionSecrets;
import io.viewstamp.testkit.cluster.AgentProcess;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.process.ChildProcesses;
import io.viewstamp.testkit.programs.Programs;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster, agents, and Python processes that speak the agent's protocol. No session of these tests expires by itself. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class AgentFixture {
    /** Precedes each script. Its arguments are the socket and the register lines. */
    private static final String PRELUDE = """
            import os, signal, socket, subprocess, sys
            path, *lines = sys.argv[1:]
            def create_hello():
                boot_id = open("/proc/sys/kernel/random/boot_id").read().strip()
                return f"hello 1 {boot_id} {os.readlink('/proc/self/ns/pid')} {os.getpid()}"
            def send_lines(*sent_lines):
                connection = socket.socket(socket.AF_UNIX)
                connection.connect(path)
                connection.sendall("".join(line + "\\n" for line in sent_lines).encode())
                return connection
            def print_answer(connection):
                print(connection.recv(512).decode().strip(), flush=True)
            def register_session(index=0):
                connection = send_lines(create_hello(), lines[index])
                print_answer(connection)
                return connection
            """;

    static final List<String> NEW_PID_NAMESPACE =
            List.of("unshare", "--map-root-user", "--pid", "--kill-child", "--mount-proc");

    static final String REGISTER_AND_WAIT = "connection = register_session(); input()";

    record TestSession(String namespace, long groupId, SessionInfo info, ByteString secret) {
        String formatLine() {
            return "register %s %d %d %d %s"
                    .formatted(
                            namespace,
                            groupId,
                            info.getSessionId(),
                            info.getGeneration(),
                            HexFormat.of().formatHex(secret.toByteArray()));
        }
    }

    static LocalCluster cluster;

    Path directory;
    Path socket;
    private final List<ProcessHandle> processes = new ArrayList<>();

    @BeforeAll
    static void startCluster() {
        Programs.requireInterpreters();
        cluster = LocalCluster.start(new ClusterOptions(3).addJvmOptions("-XX:TieredStopAtLevel=1"));
    }

    @AfterAll
    static void stopCluster() {
        if (cluster != null) {
            cluster.close();
        }
    }

    @BeforeEach
    void chooseSocket(@TempDir Path temporaryDirectory) {
        directory = temporaryDirectory;
        socket = directory.resolve("agent.sock");
    }

    @AfterEach
    void stopProcesses() {
        for (ProcessHandle process : processes) {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
        }
    }

    AgentProcess startAgent() {
        AgentProcess agent = new AgentProcess(socket, cluster.getEndpoints(), List.of());
        processes.add(agent.getProcess().toHandle());
        return agent;
    }

    /** Returns the process, which the end of the test kills. */
    ProcessHandle adoptProcess(long pid) {
        processes.add(ProcessHandle.of(pid).orElseThrow());
        return processes.getLast();
    }

    Process startProcess(List<String> command) {
        Process process =
                ChildProcesses.start(new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT));
        processes.add(process.toHandle());
        return process;
    }

    void requirePidNamespaces() throws InterruptedException {
        Process probe = startProcess(
                Stream.concat(NEW_PID_NAMESPACE.stream(), Stream.of("true")).toList());
        Assumptions.assumeTrue(probe.waitFor() == 0, "this user cannot create a pid namespace");
    }

    List<String> buildScriptCommand(String script, TestSession... sessions) {
        return Stream.concat(
                        Stream.of("python3", "-c", PRELUDE + script, socket.toString()),
                        Stream.of(sessions).map(TestSession::formatLine))
                .toList();
    }

    /** Returns once the agent has accepted the script. */
    Process startScript(String script, TestSession... sessions) throws IOException {
        Process process = startProcess(buildScriptCommand(script, sessions));
        assertThat(CommandRunner.readLine(process)).isEqualTo("ok");
        return process;
    }

    static void continueScript(Process script) throws IOException {
        script.getOutputStream().write('\n');
        script.getOutputStream().flush();
    }

    static Namespace getNamespace(String name) {
        return cluster.getClient().getNamespace(name);
    }

    static TestSession openSession() {
        return openSession(
                "default",
                0,
                ByteString.copyFrom(UUID.randomUUID().toString().substring(4), StandardCharsets.US_ASCII));
    }

    /** A {@code sessionId} of 0 lets the namespace choose. */
    static TestSession openSession(String namespace, long sessionId, ByteString secret) {
        OpenSessionRequest.Builder request = OpenSessionRequest.newBuilder()
                .setSessionId(sessionId)
                .setTtlMillis(Duration.ofHours(1).toMillis())
                .setSecretHash(ByteString.copyFrom(SessionSecrets.computeHash(secret)));
        SessionInfo info = getNamespace(namespace)
                .getRaw()
                .execute(Command.newBuilder().setOpenSession(request).build())
                .join()
                .getSession();
        long groupId = cluster.getAdmin().listNamespaces().stream()
                .filter(route -> route.getNamespace().equals(namespace))
                .findFirst()
                .orElseThrow()
                .getGroupId();
        return new TestSession(namespace, groupId, info, secret);
    }

    static boolean isOpen(TestSession session) {
        return isOpen(session.namespace(), session.info().getSessionId());
    }

    static boolean isOpen(String namespace, long sessionId) {
        return getNamespace(namespace).listSessions().stream()
                .map(SessionOverview::id)
                .anyMatch(id -> id == sessionId);
    }

    static void waitUntilEnded(TestSession session) {
        Polling.waitUntil("the end of " + session, CommandRunner.TIMEOUT, () -> !isOpen(session));
    }

    /** Returns once the agent has reported a later exit, and so has had its chance to act on every earlier event. */
    void waitForLaterReport() throws IOException {
        TestSession control = openSession();
        startScript(REGISTER_AND_WAIT, control).destroyForcibly();
        waitUntilEnded(control);
    }

    void assertStaysOpen(TestSession session) throws IOException {
        waitForLaterReport();
        assertThat(isOpen(session)).as("%s is open", session).isTrue();
    }

    static void killProcess(Process process) {
        // Process.destroyForcibly() would also close the pipes, which descendants still use.
        process.toHandle().destroyForcibly();
        process.onExit().join();
    }
}

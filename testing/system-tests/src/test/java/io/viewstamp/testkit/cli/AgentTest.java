package io.viewstamp.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.cli.process.Signal;
import io.viewstamp.client.Session;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.testkit.cluster.AgentProcess;
import io.viewstamp.testkit.process.ChildProcesses;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the agent takes as the proof of an exit, and what it does not. */
class AgentTest extends AgentFixture {
    @Test
    void stoppedProcessKeepsItsSessionUntilItIsKilled() throws IOException {
        startAgent();
        TestSession session = openSession();
        Process worker = startScript(REGISTER_AND_WAIT, session);

        Signal.STOP.sendToProcess(worker.pid());
        assertStaysOpen(session);

        killProcess(worker);
        waitUntilEnded(session);
    }

    @Test
    void forkedChildDelaysTheProof() throws IOException {
        startAgent();
        TestSession session = openSession();
        Process parent = startScript("""
                connection = register_session()
                if os.fork() == 0:
                    print(os.getpid(), flush=True)
                signal.pause()
                """, session);
        ProcessHandle child = adoptProcess(Long.parseLong(CommandRunner.readLine(parent)));

        killProcess(parent);
        assertStaysOpen(session);

        child.destroyForcibly();
        waitUntilEnded(session);
    }

    @Test
    void execClosesTheSocketAndProvesNothing() throws IOException {
        startAgent();
        TestSession session = openSession();
        Process worker = startScript("""
                connection = register_session()
                os.execvp("sh", ["sh", "-c", "echo replaced; read line"])
                """, session);
        assertThat(CommandRunner.readLine(worker)).isEqualTo("replaced");

        assertStaysOpen(session);

        killProcess(worker);
        waitUntilEnded(session);
    }

    @Test
    void exitOfTheMainThreadProvesNothing() throws IOException {
        startAgent();
        TestSession session = openSession();
        Process worker = startScript("""
                import ctypes, threading
                register_session().close()
                threading.Thread(target=signal.pause).start()
                print("exiting", flush=True)
                ctypes.CDLL(None).pthread_exit(0)
                """, session);
        assertThat(CommandRunner.readLine(worker)).isEqualTo("exiting");

        assertStaysOpen(session);
    }

    @Test
    void exitBeforeTheAgentHasCheckedTheProcessLeavesTheTtl() throws Exception {
        AgentProcess agent = startAgent();
        TestSession session = openSession();
        agent.sendSignal(Signal.STOP);
        assertThat(startProcess(buildScriptCommand("send_lines(create_hello(), lines[0])", session))
                        .waitFor())
                .isZero();

        agent.sendSignal(Signal.CONT);

        agent.waitForLog("no such process");
        assertStaysOpen(session);
    }

    @Test
    void unregisteredSessionIsNotEnded() throws Exception {
        startAgent();
        TestSession kept = openSession();
        TestSession ended = openSession();

        startScript("print_answer(send_lines(create_hello(), *lines, 'un' + lines[0]))", kept, ended);

        waitUntilEnded(ended);
        assertStaysOpen(kept);
    }

    @Test
    void exitOfAProxyEndsNoSession() throws IOException {
        startAgent();
        TestSession session = openSession();
        // The child passes on what its parent describes, as a proxy would.
        Process worker = startProcess(buildScriptCommand("""
                hello = create_hello()
                if os.fork() == 0:
                    print_answer(send_lines(hello, lines[0]))
                    os._exit(0)
                os.wait()
                print("the proxy has exited", flush=True)
                input()
                """, session));

        assertThat(CommandRunner.readLine(worker)).startsWith("refused").contains("as through a proxy");
        assertThat(CommandRunner.readLine(worker)).isEqualTo("the proxy has exited");
        assertStaysOpen(session);
    }

    @Test
    void invalidLinesAreRefusedWithTheirCause() throws IOException {
        startAgent();
        TestSession session = openSession();
        Process client = startProcess(buildScriptCommand("""
                hello = create_hello()
                words = hello.split()
                for sent_lines in (
                    [lines[0]],
                    [hello.replace(words[2], "other-kernel"), lines[0]],
                    [hello.replace(words[3], "pid:[1]"), lines[0]],
                    [hello, lines[0], lines[0][:-1]],
                    [hello, lines[0], "x" * 100_000],
                ):
                    answers = send_lines(*sent_lines).makefile()
                    print(next(line for line in answers if line != "ok\\n"), end="", flush=True)
                """, session));

        for (String cause : List.of("the first line", "another kernel", "peer is not", "SECRET", "512 bytes")) {
            assertThat(CommandRunner.readLine(client)).startsWith("refused").contains(cause);
        }
        client.onExit().join();
        assertStaysOpen(session);
    }

    @Test
    void secretEndsOnlyItsOwnSession() throws IOException {
        AgentProcess agent = startAgent();
        TestSession own = openSession();
        TestSession other = openSession();

        startScript("register_session()", new TestSession("default", other.groupId(), other.info(), own.secret()));

        agent.waitForLog("was not found");
        assertThat(List.of(own, other)).allMatch(AgentFixture::isOpen);
    }

    @Test
    void lateReportAfterARestoreEndsNoSessionOfTheNewGroup() throws Exception {
        cluster.createNamespace("restored", 3);
        ByteString secret = openSession().secret();
        AgentProcess agent = startAgent();
        TestSession old = openSession("restored", 0, secret);
        Process worker = startScript(REGISTER_AND_WAIT, old);
        agent.sendSignal(Signal.STOP);
        killProcess(worker);
        try (CommandRunner cli = new CommandRunner(cluster.getEndpoints())) {
            Path backup = directory.resolve("backup");
            cli.run("backup " + backup + " -n restored").getText();
            getNamespace("restored").revokeSession(old.info().getSessionId());
            cli.run("namespace delete restored --yes").getText();
            cli.run("restore " + backup + " -n restored").getText();
        }
        // Even the id and the secret are the same.
        TestSession successor = openSession("restored", old.info().getSessionId(), secret);

        agent.sendSignal(Signal.CONT);

        agent.waitForLog("of namespace restored was not found");
        assertThat(isOpen(successor)).isTrue();
    }

    @Test
    void agentThatIsCutOffDeliversLate() throws IOException {
        startAgent();
        TestSession session = openSession();
        Process worker = startScript(REGISTER_AND_WAIT, session);
        cluster.getNodes().forEach(node -> node.kill());
        killProcess(worker);

        cluster.startNodes(cluster.getNodes());
        cluster.waitUntilServing();

        waitUntilEnded(session);
    }

    @Test
    void reusedPidEndsTheSessionOfItsFormerProcessOnly() throws Exception {
        requirePidNamespaces();
        TestSession former = openSession();
        TestSession later = openSession();
        TestSession outside = openSession();
        // The agent runs in the namespace, whose next pid the script can choose.
        List<String> command = new ArrayList<>(NEW_PID_NAMESPACE);
        command.addAll(buildScriptCommand("""
                agent = subprocess.Popen(lines[2:], stdout=subprocess.PIPE)
                agent.stdout.readline()
                def start_worker(index):
                    pid = os.fork()
                    if pid == 0:
                        connection = register_session(index)
                        signal.pause()
                    return pid
                pid = start_worker(0)
                input()
                agent.send_signal(signal.SIGSTOP)
                os.waitpid(agent.pid, os.WUNTRACED)
                os.kill(pid, signal.SIGKILL)
                os.waitpid(pid, 0)
                with open("/proc/sys/kernel/ns_last_pid", "w") as file:
                    file.write(str(pid - 1))
                print(start_worker(1) == pid, flush=True)
                agent.send_signal(signal.SIGCONT)
                input()
                os.kill(pid, signal.SIGKILL)
                input()
                """, former, later));
        command.addAll(AgentProcess.buildCommand(socket, cluster.getEndpoints(), List.of()));
        Process namespace = startProcess(command);
        assertThat(CommandRunner.readLine(namespace)).isEqualTo("ok");

        continueScript(namespace);

        assertThat(CommandRunner.readLine(namespace)).as("the pid is reused").isEqualTo("True");
        assertThat(CommandRunner.readLine(namespace)).isEqualTo("ok");
        waitUntilEnded(former);
        Process invisible = startProcess(buildScriptCommand("register_session()", outside));
        assertThat(CommandRunner.readLine(invisible)).contains("refused", "cannot see");
        invisible.waitFor();
        assertThat(isOpen(later)).isTrue();
        continueScript(namespace);
        waitUntilEnded(later);
        assertThat(isOpen(outside)).isTrue();
    }

    /** The token never arrives, because the end of the namespace kills its writer. */
    @Test
    void endOfAContainerProvesTheExitOfASupervisor() throws Exception {
        requirePidNamespaces();
        startAgent();
        for (List<String> init : List.of(List.<String>of(), List.of("sh", "-c", "\"$@\"; exit", "init"))) {
            TestSession session = openSession();
            String script =
                    "connection = send_lines(create_hello() + ' token', lines[0]); print_answer(connection); input()";
            Process container = startProcess(Stream.of(NEW_PID_NAMESPACE, init, buildScriptCommand(script, session))
                    .flatMap(List::stream)
                    .toList());
            assertThat(CommandRunner.readLine(container)).isEqualTo("ok");
            assertStaysOpen(session);

            killProcess(container);

            waitUntilEnded(session);
        }
    }

    @Test
    void clientWorksWithoutTheAgentAndRegistersWithEachNewOne() throws Exception {
        try (ViewstampClient client =
                cluster.newClientBuilder().agentSocket(socket).build()) {
            Session session = client.getNamespace("default").openSession(Duration.ofMinutes(1));
            String registration = "has registered session " + session.getId() + " ";
            AgentProcess agent = startAgent();
            agent.waitForLog(registration);

            // These lines exceed the socket's buffer.
            agent.sendSignal(Signal.STOP);
            List<Session> sessions = Stream.generate(
                            () -> client.getNamespace("default").openSessionAsync(Duration.ofMinutes(1)))
                    .limit(3000)
                    .toList()
                    .stream()
                    .map(future -> future.join())
                    .toList();
            agent.sendSignal(Signal.CONT);
            agent.waitForLog("has registered session " + sessions.getLast().getId() + " ");
            sessions.stream().map(Session::closeAsync).toList().forEach(future -> future.join());

            agent.close();
            agent = startAgent();
            agent.waitForLog(registration);
            agent.sendSignal(Signal.TERM);
            assertThat(agent.getProcess().waitFor()).isZero();
            assertThat(socket).doesNotExist();
            assertThat(isOpen("default", session.getId())).isTrue();
        }
    }

    @Test
    void agentReplacesNeitherAnotherAgentNorAFile() throws IOException {
        startAgent();
        Path file = Files.writeString(directory.resolve("file"), "text");
        try (CommandRunner cli = new CommandRunner(cluster.getEndpoints())) {
            for (Path path : List.of(socket, file, directory.resolve("x".repeat(108)))) {
                assertThat(cli.startProcess("agent", "--socket", path.toString())
                                .onExit()
                                .join()
                                .exitValue())
                        .isEqualTo(2);
            }
        }
        assertThat(file).hasContent("text");
        waitForLaterReport();
    }

    @Test
    void stoppingAgentKeepsTheFilesOfItsSuccessor() throws Exception {
        AgentProcess predecessor = startAgent();
        Files.delete(socket);
        startAgent();

        predecessor.sendSignal(Signal.TERM);

        assertThat(predecessor.getProcess().waitFor()).isZero();
        assertThat(socket).exists();
        assertThat(Path.of(socket + ".fifo")).exists();
        waitForLaterReport();
    }

    @Test
    void fileInsteadOfTheSocketDirectoryIsNamed() throws Exception {
        Path file = Files.createFile(directory.resolve("file"));

        Process agent = ChildProcesses.start(new ProcessBuilder(
                        AgentProcess.buildCommand(file.resolve("agent.sock"), cluster.getEndpoints(), List.of()))
                .redirectErrorStream(true));

        assertThat(agent.inputReader(StandardCharsets.UTF_8).lines())
                .anyMatch(line -> line.endsWith(file + " exists and is not a directory"));
        assertThat(agent.waitFor()).isEqualTo(2);
    }

    @Test
    void pendingConnectionsAreAllAccepted() throws IOException {
        AgentProcess agent = startAgent();
        agent.sendSignal(Signal.STOP);
        Process worker = startProcess(buildScriptCommand("""
                connections = [send_lines(create_hello()) for _ in range(100)]
                print("connected", flush=True)
                print({connection.recv(512) for connection in connections}, flush=True)
                """));
        assertThat(CommandRunner.readLine(worker)).isEqualTo("connected");

        agent.sendSignal(Signal.CONT);

        assertThat(CommandRunner.readLine(worker)).isEqualTo("{b'ok\\n'}");
    }
}

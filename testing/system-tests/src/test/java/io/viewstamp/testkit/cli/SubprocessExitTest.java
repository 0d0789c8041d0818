package io.viewstamp.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.testkit.cluster.AgentProcess;
import io.viewstamp.testsupport.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The proof that a native client has exited, which includes its subprocesses. */
class SubprocessExitTest extends AgentFixture {
    private static final String START_CHILD = "pid = subprocess.Popen(['sleep', '600']).pid\n";
    private static final String START_DAEMON =
            "pid = int(subprocess.check_output('setsid sleep 600 >/dev/null 2>&1 & echo $!', shell=True))\n";
    private static final String REGISTER = "connection = register_session()\n";

    /** The agent cannot raise the soft limit, just as it cannot set that of another user's process. */
    private static final String PREVENT_MARKER =
            "import resource; resource.setrlimit(resource.RLIMIT_RSS, (1 << 40, 1 << 40))\n";

    /** Kills a worker that has run {@code script}, and returns the subprocess that it has started. */
    private ProcessHandle killWorker(String script, TestSession session) throws IOException {
        Process worker = startScript(script + "print(pid, flush=True); input()", session);
        ProcessHandle subprocess = adoptProcess(Long.parseLong(CommandRunner.readLine(worker)));
        killProcess(worker);
        return subprocess;
    }

    @ParameterizedTest
    @ValueSource(strings = {START_CHILD + REGISTER, REGISTER + START_CHILD, REGISTER + START_DAEMON})
    void subprocessDelaysTheProof(String script) throws IOException {
        startAgent();
        TestSession session = openSession();

        ProcessHandle subprocess = killWorker(script, session);
        assertStaysOpen(session);

        subprocess.destroyForcibly();
        waitUntilEnded(session);
    }

    @Test
    void subprocessThatRegistersItselfDelaysTheProofOfItsParent() throws IOException {
        startAgent();
        TestSession session = openSession();
        Process worker = startScript(REGISTER + """
                if os.fork() == 0:
                    connection.close()
                    connection = send_lines(create_hello())
                    connection.recv(512)
                    print(os.getpid(), flush=True)
                signal.pause()
                """, session);
        ProcessHandle subprocess = adoptProcess(Long.parseLong(CommandRunner.readLine(worker)));

        killProcess(worker);
        assertStaysOpen(session);

        subprocess.destroyForcibly();
        waitUntilEnded(session);
    }

    @Test
    void registeredDaemonDelaysTheProofAfterARestartOfTheAgent() throws IOException {
        AgentProcess agent = startAgent();
        TestSession session = openSession();
        Process worker = startScript(REGISTER + """
                if os.fork() == 0:
                    connection.close()
                    if os.fork() == 0:
                        connection = send_lines(create_hello())
                        connection.recv(512)
                        print(os.getpid(), flush=True)
                        signal.pause()
                    os._exit(0)
                os.wait()
                input()
                """ + REGISTER_AND_WAIT, session);
        ProcessHandle daemon = adoptProcess(Long.parseLong(CommandRunner.readLine(worker)));
        agent.close();
        startAgent();
        continueScript(worker);
        assertThat(CommandRunner.readLine(worker)).isEqualTo("ok");

        killProcess(worker);
        assertStaysOpen(session);

        daemon.destroyForcibly();
        waitUntilEnded(session);
    }

    @Test
    void subprocessWithoutTheMarkerDelaysTheProof() throws IOException {
        startAgent();
        TestSession session = openSession();

        killWorker(PREVENT_MARKER + REGISTER + START_DAEMON, session);

        assertStaysOpen(session);
    }

    @Test
    void siblingsAndTheirSubprocessesDelayNoProof() throws IOException {
        startAgent();
        TestSession session = openSession();
        Process worker = startScript(REGISTER_AND_WAIT, session);
        killWorker(REGISTER + START_DAEMON, openSession());
        startScript(REGISTER_AND_WAIT, openSession());

        killProcess(worker);

        waitUntilEnded(session);
    }

    /** As in a pod with shareProcessNamespace, the process that adopts the orphans is no ancestor of the worker. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void subprocessInAnEnteredPidNamespaceDelaysTheProof(boolean isAgentSidecar) throws Exception {
        requirePidNamespaces();
        Process pod = startProcess(concat(NEW_PID_NAMESPACE, List.of("sh", "-c", "echo started; read line")));
        assertThat(CommandRunner.readLine(pod)).isEqualTo("started");
        long initPid = pod.children().findFirst().orElseThrow().pid();
        List<String> enterPod = List.of(
                "nsenter", "--target=" + initPid, "--user", "--preserve-credentials", "--pid", "--mount", "--wd");
        AgentProcess agent = new AgentProcess(
                isAgentSidecar ? enterPod : List.of(),
                socket,
                cluster.getEndpoints(),
                List.of(),
                directory.resolve("agent.log"));
        adoptProcess(agent.getProcess().pid());
        TestSession session = openSession();

        Process worker = startProcess(concat(enterPod, buildScriptCommand(REGISTER + START_CHILD, session)));

        assertThat(CommandRunner.readLine(worker)).isEqualTo("ok");
        agent.waitForLog(" has exited; ");
        assertThat(agent.readLog()).contains("waiting for its subprocess");
        assertThat(isOpen(session)).isTrue();
        ProcessHandle.of(initPid).orElseThrow().children().forEach(ProcessHandle::destroyForcibly);
        waitUntilEnded(session);
    }

    @Test
    void markerOfARegisteredParentDelaysNoProof() throws IOException {
        startAgent();
        TestSession parentSession = openSession();
        TestSession session = openSession();

        startScript(REGISTER + START_CHILD + """
                if os.fork() == 0:
                    connection.close()
                    helper = subprocess.Popen(['sleep', '600'])
                    connection = register_session(1)
                    helper.kill()
                    helper.wait()
                else:
                    input()
                """, parentSession, session);

        waitUntilEnded(session);
        assertThat(isOpen(parentSession)).isTrue();
    }

    private static List<String> concat(List<String> prefix, List<String> command) {
        return Stream.concat(prefix.stream(), command.stream()).toList();
    }

    @Test
    @ExpectedFailure("The agent does not wait for a daemon that had left its parent before the registration")
    void daemonThatPrecedesTheRegistrationDelaysTheProof() throws IOException {
        AgentProcess agent = startAgent();

        killWorker(START_DAEMON + REGISTER, openSession());

        agent.waitForLog(" has exited; ");
        assertThat(agent.readLog()).contains("waiting for its subprocess");
    }
}

package io.viewstamp.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.cli.process.Signal;
import io.viewstamp.testkit.cluster.AgentProcess;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.process.ChildProcesses;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The proof that "elect" or "shards join" has exited, which includes all descendants of its command. */
class SupervisorExitTest extends AgentFixture {
    /** Prints the pid of a daemon without the session, the descriptors and the limits of the command. */
    private static final String COMMAND = """
            test -z "$VIEWSTAMP_TREE_TOKEN" || exit
            (ulimit -S -x unlimited; setsid sleep 600 <&- >&- 2>&- & echo $!)
            exec sleep 600
            """;

    /** Far below the TTL of 60 s. */
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(25);

    @ParameterizedTest
    @ValueSource(strings = {"elect killed", "shards join killed --shards 1 --worker w"})
    void killedSupervisorIsReportedAfterItsDescendantsAlsoByARestartedAgent(String arguments) throws IOException {
        AgentProcess firstAgent = startAgent();
        Process supervisor = startSupervisor(arguments);
        ProcessHandle daemon = adoptProcess(Long.parseLong(CommandRunner.readLine(supervisor)));
        findSessionId(firstAgent, supervisor);
        firstAgent.close();
        long sessionId = findSessionId(startAgent(), supervisor);
        // The daemon outlives the supervisor for as long as the watchdog is stopped.
        ProcessHandle watchdog = findChild(supervisor, "watchdog");
        Signal.STOP.sendToProcess(watchdog.pid());

        killProcess(supervisor);

        waitForLaterReport();
        assertThat(daemon.isAlive()).isTrue();
        assertThat(isOpen("default", sessionId)).isTrue();
        Signal.CONT.sendToProcess(watchdog.pid());
        Polling.waitUntil("the end of the session", REPORT_TIMEOUT, () -> !isOpen("default", sessionId));
        assertThat(daemon.isAlive()).isFalse();
    }

    @Test
    void killedReaperLeavesTheTtl() throws IOException {
        AgentProcess agent = startAgent();
        Process supervisor = startSupervisor("shards join unproven --shards 1 --worker w");
        ProcessHandle daemon = adoptProcess(Long.parseLong(CommandRunner.readLine(supervisor)));
        long sessionId = findSessionId(agent, supervisor);
        Signal.STOP.sendToProcess(supervisor.pid());

        // Everything is killed but the daemon.
        supervisor
                .descendants()
                .filter(process -> !process.equals(daemon))
                .toList()
                .forEach(ProcessHandle::destroyForcibly);
        killProcess(supervisor);

        waitForLaterReport();
        assertThat(daemon.isAlive()).isTrue();
        assertThat(isOpen("default", sessionId)).isTrue();
    }

    @Test
    void killedCandidateLeavesTheQueue() throws IOException {
        AgentProcess agent = startAgent();
        adoptProcess(Long.parseLong(CommandRunner.readLine(startSupervisor("elect queued"))));
        Process candidate = startSupervisor("elect queued");
        long sessionId = findSessionId(agent, candidate);

        killProcess(candidate);

        Polling.waitUntil("the end of the session", REPORT_TIMEOUT, () -> !isOpen("default", sessionId));
    }

    @Test
    void stoppedAgentWithAFullFifoDelaysNoCommand() throws Exception {
        startAgent().sendSignal(Signal.STOP);
        startProcess(List.of("dd", "if=/dev/zero", "of=" + socket + ".fifo", "oflag=nonblock", "bs=1", "status=none"))
                .waitFor();

        assertThat(startSupervisor("elect stopped", "exit 7").waitFor()).isEqualTo(7);
    }

    /** The pid namespace contains the chain if the test fails. Its zombies make a scan of /proc slower than one fork. */
    @Test
    void chainOfForksOnABusyHostEndsBeforeTheWatchdogsDeadline() throws Exception {
        requirePidNamespaces();
        List<String> prefix = new ArrayList<>(NEW_PID_NAMESPACE);
        prefix.addAll(List.of("python3", "-c", """
                import os, subprocess, sys
                for _ in range(1000):
                    if os.fork() == 0:
                        os._exit(0)
                sys.exit(subprocess.call(sys.argv[1:]))
                """));

        Process supervisor =
                startSupervisor(prefix, "shards join chain --shards 1 --worker w --release-timeout 1s", """
                read -r acquired
                exec python3 -c '
                import os, signal, time
                signal.signal(signal.SIGTERM, signal.SIG_IGN)
                print("started", flush=True)
                while os.fork() == 0:
                    os.setsid()
                    time.sleep(0.002)
                os._exit(7)
                '
                """);

        assertThat(CommandRunner.readLine(supervisor)).isEqualTo("started");
        assertThat(supervisor.waitFor(REPORT_TIMEOUT)).isTrue();
        assertThat(supervisor.exitValue()).isEqualTo(7);
    }

    private Process startSupervisor(String arguments) {
        return startSupervisor(arguments, COMMAND);
    }

    private Process startSupervisor(String arguments, String script) {
        return startSupervisor(AgentProcess.buildClientPrefix(socket), arguments, script);
    }

    private Process startSupervisor(List<String> prefix, String arguments, String script) {
        List<String> allArguments = new ArrayList<>(List.of(arguments.split(" ", -1)));
        allArguments.addAll(List.of(
                "--endpoints=" + String.join(",", cluster.getEndpoints()), "--ttl=60s", "--", "bash", "-c", script));
        List<String> command = new ArrayList<>(prefix);
        command.addAll(ChildProcesses.buildViewstampCommand("client", List.of(), allArguments));
        return startProcess(command);
    }

    private static long findSessionId(AgentProcess agent, Process supervisor) {
        agent.waitForRegistration(supervisor.pid());
        Matcher matcher = Pattern.compile("Process " + supervisor.pid() + " has registered session (\\d+) ")
                .matcher(agent.readLog());
        assertThat(matcher.find()).isTrue();
        return Long.parseLong(matcher.group(1));
    }

    private ProcessHandle findChild(Process supervisor, String name) {
        return adoptProcess(supervisor
                .children()
                .filter(child ->
                        List.of(child.info().arguments().orElse(new String[0])).contains("viewstamp-" + name))
                .findFirst()
                .orElseThrow()
                .pid());
    }
}

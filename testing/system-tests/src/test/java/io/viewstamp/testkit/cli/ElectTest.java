package io.viewstamp.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.cli.process.Signal;
import io.viewstamp.client.Session;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.proxy.FaultProxy;
import io.viewstamp.testsupport.ExpectedFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ElectTest {
    /**
     * Prints its own pid, a child's, that of a child in another session, that of an orphan in another process group
     * that has reset its limits, and that of a daemon with an empty environment. All ignore SIGTERM.
     */
    private static final String PROCESS_TREE = """
            trap '' TERM
            orphan=$(bash -c 'ulimit -S -x hard; set -m; sleep 600 >/dev/null & echo $!')
            daemon=$(setsid env -i sh -c 'sleep 600 >/dev/null & echo $!')
            sleep 600 & child=$!
            setsid sleep 600 & echo $$ $child $! $orphan $daemon
            wait
            """;

    /** Prints the pid of a daemon that has left the session, lost its parent and reset its limits. */
    private static final String UNMARKED_DAEMON = """
            trap '' TERM
            echo $(setsid bash -c 'ulimit -S -x hard; sleep 600 >/dev/null 2>&1 & echo $!')
            """;

    /** The watchdog has 15% of this to end a tree. {@link WatchdogDeadlineTest} checks its deadline exactly. */
    private static final String TTL = "15s";

    private static LocalCluster cluster;
    private final CommandRunner cli = new CommandRunner(cluster.getEndpoints());

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.start(new ClusterOptions(3).setProxied(true).addJvmOptions("-XX:TieredStopAtLevel=1"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void stopProcesses() {
        cli.close();
        cluster.getProxy().heal();
    }

    @Test
    void runsCommandWithCurrentTokenThenResigns() throws Exception {
        Process elect = cli.startProcess(
                "elect",
                "basic",
                "--value",
                "me",
                "--",
                "sh",
                "-c",
                "echo $VIEWSTAMP_FENCING_TOKEN; read code; exit $code");
        String token = CommandRunner.readLine(elect);

        assertThat(cli.run("leader basic").getText()).isEqualTo(token + "\tme");
        assertThat(cli.run("put a b --fence basic:" + token).exitCode()).isZero();

        elect.outputWriter().append("42\n").flush();
        assertThat(elect.waitFor()).isEqualTo(42);
        assertThat(CommandRunner.readLine(elect)).isNull();
        cli.run("leader basic").assertFailure(1, "no leader");
        cli.run("put a b --fence basic:" + token).assertFailure(1, "fenced");
    }

    @Test
    void forwardsSignalAndEndsOrphansBeforeResigning() throws Exception {
        Process elect = cli.startProcess(
                "elect",
                "signal",
                "--",
                "sh",
                "-c",
                "trap 'exit 7' TERM; (setsid sleep 600 & echo $!); sleep 600 & wait");
        List<Long> orphan = readPids(elect);

        Signal.TERM.sendToProcess(elect.pid());

        assertThat(elect.waitFor()).isEqualTo(7);
        assertThat(orphan).noneMatch(ElectTest::isRunning);
    }

    @ParameterizedTest
    @CsvSource({"LC_ALL,C", "LC_ALL,xx_XX.UTF-8", "LANG,xx_XX.UTF-8"})
    void localeChangesNeitherTheElectionNorTheCommand(String variable, String locale) throws Exception {
        Process elect = cli.startThroughLauncher(
                Map.of(variable, locale, "LANGUAGE", "de"),
                "elect $'m\\xc3\\xbcnchen' --value me -- sh -c 'echo $0 $LC_ALL$LC_CTYPE$LANG $LANGUAGE; cat'"
                        + " $'k\\xc3\\xb6ln'");

        assertThat(CommandRunner.readLine(elect)).isEqualTo("köln " + locale + " de");
        assertThat(cli.run("leader münchen").getText()).endsWith("\tme");
        elect.getOutputStream().close();
        assertThat(elect.waitFor()).isZero();
    }

    @Test
    void argumentThatIsNotUtf8IsRefusedButAReplacementCharacterIsAccepted() throws Exception {
        assertThat(cli.startThroughLauncher(Map.of(), "elect $'m\\xfcnchen' -- true")
                        .waitFor())
                .isEqualTo(2);
        assertThat(cli.startThroughLauncher(Map.of(), "elect $'\\xef\\xbf\\xbd' -- true")
                        .waitFor())
                .isZero();
    }

    @Test
    void missingCommandExitsWith127() throws Exception {
        assertThat(cli.startProcess("elect", "missing", "--", "/nonexistent/command")
                        .waitFor())
                .isEqualTo(127);
    }

    @Test
    void partitionedLeaderEndsItsTreeBeforeTheSuccessorLeads() throws Exception {
        Process elect = startTree("partitioned", TTL);
        List<Long> pids = readPids(elect);

        cluster.getProxy().isolate(FaultProxy.CLIENTS);

        assertEndedBeforeSuccessor("partitioned", pids);
        assertThat(elect.waitFor()).isEqualTo(3);
    }

    @Test
    void treeOfPausedLeaderEndsBeforeTheSuccessorLeads() throws Exception {
        Process elect = startTree("paused", TTL);
        List<Long> pids = readPids(elect);

        Signal.STOP.sendToProcess(elect.pid());

        assertEndedBeforeSuccessor("paused", pids);
        Signal.CONT.sendToProcess(elect.pid());
        assertThat(elect.waitFor()).isEqualTo(3);
    }

    @Test
    void treeOfKilledLeaderEndsBeforeTheSuccessorLeads() throws Exception {
        Process elect = startTree("killed", "60s");
        List<Long> pids = readPids(elect);

        Signal.KILL.sendToProcess(elect.pid());

        assertEndedDuringGrant("killed", pids);
    }

    @Test
    void daemonThatResetsItsLimitsEndsWithAKilledLeader() throws Exception {
        Process elect =
                cli.startProcess("elect", "daemon", "--ttl", "60s", "--", "sh", "-c", UNMARKED_DAEMON + "sleep 600");
        List<Long> pids = readPids(elect);

        killBeforeWatchdogRuns(elect);

        assertEndedDuringGrant("daemon", pids);
    }

    @Test
    void daemonOfAnEndedCommandEndsWithAKilledLeader() throws Exception {
        Process elect = cli.startProcess("elect", "remaining", "--", "sh", "-c", UNMARKED_DAEMON + "echo $$; read _");
        List<Long> pids = readPids(elect);
        long commandPid = readPids(elect).getFirst();
        elect.getOutputStream().close();
        Polling.waitUntil("the end of the command", CommandRunner.TIMEOUT, () -> !isRunning(commandPid));

        killBeforeWatchdogRuns(elect);

        assertEndedBeforeSuccessor("remaining", pids);
    }

    @Test
    void terminationSignalToAllProcessesLeavesTheTreeGuarded() throws Exception {
        Process elect = cli.startProcess("elect", "terminated", "--", "sh", "-c", PROCESS_TREE);
        List<Long> pids = readPids(elect);

        Stream.concat(elect.descendants(), Stream.of(elect.toHandle())).toList().forEach(ProcessHandle::destroy);

        assertStillGuarded(elect, "terminated", pids);
    }

    @Test
    void uncommonSignalsDoNotEndTheWatchdog() throws Exception {
        Process elect = cli.startProcess("elect", "signalled", "--", "sh", "-c", PROCESS_TREE);
        List<Long> pids = readPids(elect);
        long watchdogPid = findWatchdogPid(elect);
        Polling.waitUntil("the watchdog's trap", Duration.ofSeconds(20), () -> isTerminationIgnored(watchdogPid));

        // A paused JVM cannot replace the watchdog.
        Signal.STOP.sendToProcess(elect.pid());
        String script = "for name in PWR RTMIN+3 RTMAX XCPU VTALRM PROF IO SYS SEGV; do kill -s $name $0; done";
        new ProcessBuilder("bash", "-c", script, Long.toString(watchdogPid))
                .start()
                .waitFor();
        Signal.KILL.sendToProcess(elect.pid());

        assertEndedBeforeSuccessor("signalled", pids);
    }

    private static boolean isTerminationIgnored(long pid) {
        String prefix = "SigIgn:\t";
        try (Stream<String> lines = Files.lines(Path.of("/proc/" + pid + "/status"))) {
            // Bit 14 stands for signal 15, SIGTERM.
            return lines.filter(line -> line.startsWith(prefix))
                    .anyMatch(line -> (Long.parseUnsignedLong(line.substring(prefix.length()), 16) & (1 << 14)) != 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void continueSignalDoesNotStartAnUnguardedCommand(@TempDir Path directory) throws Exception {
        // The shell that becomes the command prints its pid, and waits for a line before it runs its script.
        Path wrapper = Files.writeString(directory.resolve("bash"), """
                #!/bin/sh
                if [ "$4" = viewstamp ]; then echo $$; read -r line; fi
                exec "$(PATH=${PATH#*:}; command -v bash)" "$@"
                """);
        assertThat(wrapper.toFile().setExecutable(true)).isTrue();
        Path outputFile = directory.resolve("output");
        Process elect = cli.startThroughLauncher(
                Map.of("PATH", directory + ":" + System.getenv("PATH"), "OUTPUT_FILE", outputFile.toString()),
                "elect continued --ttl 60s -- touch \"$OUTPUT_FILE\"");
        long shellPid = Long.parseLong(CommandRunner.readLine(elect));
        Signal.STOP.sendToProcess(elect.pid());
        Polling.waitUntil("the JVM to stop", CommandRunner.TIMEOUT, () -> isStopped(elect.pid()));
        elect.outputWriter().append("\n").flush();
        Polling.waitUntil("the shell to stop", CommandRunner.TIMEOUT, () -> isStopped(shellPid));

        Signal.CONT.sendToProcess(shellPid);

        Polling.waitUntil(
                "the shell to stop again or to run the command",
                CommandRunner.TIMEOUT,
                () -> isStopped(shellPid) || Files.exists(outputFile));
        assertThat(outputFile).doesNotExist();
        Signal.CONT.sendToProcess(elect.pid());
        assertThat(elect.waitFor()).isZero();
        assertThat(outputFile).exists();
    }

    @Test
    void commandStartsIfItsScriptStopsAfterTheContinueSignal(@TempDir Path directory) throws Exception {
        // The second stop stands for one that the script had decided on just before the JVM's signals arrived.
        Path wrapper = Files.writeString(directory.resolve("bash"), """
                #!/bin/sh
                bash=$(PATH=${PATH#*:}; command -v bash)
                [ "$4" = viewstamp ] || exec "$bash" "$@"
                exec env 'BASH_FUNC_kill%%=() { builtin kill "$@"; echo resumed; builtin kill "$@"; }' "$bash" "$@"
                """);
        assertThat(wrapper.toFile().setExecutable(true)).isTrue();

        Process elect = cli.startThroughLauncher(
                Map.of("PATH", directory + ":" + System.getenv("PATH")),
                "elect stopped-twice --ttl 60s -- sh -c 'exit 7'");

        assertThat(CommandRunner.readLine(elect)).isEqualTo("resumed");
        assertThat(elect.waitFor(CommandRunner.TIMEOUT))
                .as("the command has run")
                .isTrue();
        assertThat(elect.exitValue()).isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(strings = {"setsid", "bash"})
    void commandStartsAfterAStopBeforeItsStartScript(String program, @TempDir Path directory) throws Exception {
        Path wrapper = Files.writeString(directory.resolve(program), """
                #!/bin/sh
                case "$*" in "bash --norc -c ulimit"* | "--norc -c ulimit"*) echo $$; kill -STOP $$ ;; esac
                exec "$(PATH=${PATH#*:}; command -v "${0##*/}")" "$@"
                """);
        assertThat(wrapper.toFile().setExecutable(true)).isTrue();
        // The watchdog also starts through the wrapper, and gets no variable but PATH.
        Process elect = cli.startThroughLauncher(
                Map.of("PATH", directory + ":" + System.getenv("PATH")),
                "elect stopped-in-" + program + " --ttl 60s -- sh -c 'exit 7'");
        long shellPid = Long.parseLong(CommandRunner.readLine(elect));
        try {
            Polling.waitUntil("the shell to stop", CommandRunner.TIMEOUT, () -> isStopped(shellPid));
            // The JVM polls for a stopped child meanwhile.
            assertThat(elect.waitFor(1, TimeUnit.SECONDS)).isFalse();

            Signal.CONT.sendToProcess(shellPid);

            assertThat(elect.waitFor(CommandRunner.TIMEOUT)).isTrue();
            assertThat(elect.exitValue()).isEqualTo(7);
        } finally {
            elect.descendants().forEach(ProcessHandle::destroyForcibly);
        }
    }

    private static boolean isStopped(long pid) {
        try {
            return Files.readString(Path.of("/proc/" + pid + "/status")).contains("State:\tT");
        } catch (IOException e) {
            return false; // It has exited.
        }
    }

    @Test
    void killedWatchdogIsReplaced() throws Exception {
        Process elect = cli.startProcess("elect", "replaced", "--", "sh", "-c", PROCESS_TREE);
        List<Long> pids = readPids(elect);

        Signal.KILL.sendToProcess(findWatchdogPid(elect));

        assertStillGuarded(elect, "replaced", pids);
    }

    @Test
    void processGroupEndsIfElectAndAllItsHelpersAreKilled() throws Exception {
        assertEndsWithoutHelpers("unguarded", "sleep 600 & echo $$ $!; wait");
    }

    @Test
    @ExpectedFailure("A daemon of the command outlives SIGKILL for both the supervisor and its watchdog")
    void daemonEndsIfElectAndAllItsHelpersAreKilled() throws Exception {
        assertEndsWithoutHelpers("unguarded-daemon", "setsid sh -c 'echo $$; exec sleep 600' & wait");
    }

    private void assertEndsWithoutHelpers(String election, String script) throws Exception {
        Process elect = cli.startProcess("elect", election, "--ttl", "6s", "--", "sh", "-c", script);
        List<Long> pids = readPids(elect);
        List<ProcessHandle> processes =
                pids.stream().flatMap(pid -> ProcessHandle.of(pid).stream()).toList();
        try {
            Signal.STOP.sendToProcess(elect.pid());
            Polling.waitUntil("elect to stop", CommandRunner.TIMEOUT, () -> isStopped(elect.pid()));
            elect.children().forEach(ProcessHandle::destroyForcibly);
            Signal.KILL.sendToProcess(elect.pid());

            assertEndedBeforeSuccessor(election, pids);
        } finally {
            processes.forEach(ProcessHandle::destroyForcibly);
        }
    }

    @Test
    void shellOptionsOfTheCallerDoNotDisableTheWatchdog() throws Exception {
        Process elect = cli.startThroughLauncher(
                Map.of("TREE", PROCESS_TREE, "SHELLOPTS", "errexit:nounset"),
                "elect settings --ttl 60s -- sh -c \"unset SHELLOPTS; $TREE\"");
        List<Long> pids = readPids(elect);

        Signal.KILL.sendToProcess(elect.pid());

        assertEndedDuringGrant("settings", pids);
    }

    /** With all ten digits, a split pid has only empty fields, so a failure signals no other process. */
    @Test
    void fieldSeparatorsOfTheCallerDoNotDisableTheWatchdog() throws Exception {
        Process elect = cli.startThroughLauncher(
                Map.of("TREE", PROCESS_TREE, "IFS", "0123456789"), "elect separators --ttl 60s -- sh -c \"$TREE\"");
        List<Long> pids = readPids(elect);

        Signal.KILL.sendToProcess(elect.pid());

        assertEndedDuringGrant("separators", pids);
    }

    @Test
    void commandGetsTheEnvironmentOfTheCaller() throws Exception {
        Map<String, String> variables = Map.of(
                "JAVA_HOME", "/opt/jdk-17",
                "root", "/srv/a b",
                "JDK_VERSION", "17",
                "JAVA_TOOL_OPTIONS", "-Dname=value",
                "SHELLOPTS", "braceexpand:hashall:interactive-comments:pipefail");
        Process elect = cli.startThroughLauncher(
                variables, "elect environment -- printenv " + String.join(" ", variables.keySet()));

        assertThat(elect.inputReader().lines()).containsExactlyElementsOf(variables.values());
        assertThat(elect.waitFor()).isZero();
    }

    @Test
    void startupFileOfTheCallerDoesNotRunInTheStartScript(@TempDir Path directory) throws Exception {
        Path startupFile =
                Files.writeString(directory.resolve("startup.sh"), "if [[ $0 == viewstamp* ]]; then echo $0; fi");
        Process elect = cli.startThroughLauncher(
                Map.of("BASH_ENV", startupFile.toString(), "ENV", startupFile.toString()),
                "elect startup-file -- printenv BASH_ENV ENV");

        assertThat(elect.inputReader().lines()).containsExactly(startupFile.toString(), startupFile.toString());
        assertThat(elect.waitFor()).isZero();
    }

    @Test
    void commandGetsTheVariablesThatBashResets() throws Exception {
        Map<String, String> variables = Map.of("IFS", ":", "PS1", "a $ ", "PS2", "", "RANDOM", "-7", "OPTIND", "5");
        Process elect = cli.startThroughLauncher(
                variables, "elect shell-variables -- printenv " + String.join(" ", variables.keySet()));

        assertThat(elect.inputReader().lines()).containsExactlyElementsOf(variables.values());
        assertThat(elect.waitFor()).isZero();
    }

    @Test
    void childThatTheJvmInheritedIsNotEnded(@TempDir Path directory) throws Exception {
        Path output = directory.resolve("count");
        Process elect = cli.startThroughLauncher(
                Map.of("OUTPUT", output.toString()), "elect inherited -- seq 1000 > >(wc -l >$OUTPUT)");

        assertThat(elect.waitFor()).isZero();
        Polling.waitUntil(
                "the line count", Duration.ofSeconds(20), () -> output.toFile().length() > 0);
        assertThat(output).hasContent("1000");
    }

    @Test
    void treeOfAKilledReaperEndsBeforeTheSuccessorLeads() throws Exception {
        Process elect = cli.startProcess(
                "elect", "reaper", "--ttl", TTL, "--", "sh", "-c", UNMARKED_DAEMON + "echo $PPID; sleep 600");
        List<Long> pids = readPids(elect);

        Signal.KILL.sendToProcess(readPids(elect).getFirst());

        assertEndedBeforeSuccessor("reaper", pids);
    }

    /** Each process of the chain starts the next and exits, so a list of processes is outdated before it is read. */
    @Test
    void chainOfForksEndsBeforeTheLeaderResigns(@TempDir Path directory) throws Exception {
        Path steps = Files.createFile(directory.resolve("steps"));
        // The chain ends by itself only when the test's directory is deleted.
        String chain = "trap '' TERM; [ -e \"$1\" ] && echo >>\"$1\" && { sh -c \"$0\" \"$0\" \"$1\" & }";
        Process elect = cli.startProcess("elect", "chain", "--", "sh", "-c", chain, chain, steps.toString());

        assertThat(elect.waitFor(CommandRunner.TIMEOUT)).isTrue();
        assertThat(elect.exitValue()).isZero();
        long stepCount = Files.size(steps);
        assertThat(stepCount).isGreaterThan(1);
        Thread.sleep(500);
        assertThat(steps).hasSize(stepCount);
    }

    @Test
    void commandKeepsTheJavaHomeOfTheLauncherAndGetsNoOtherDescriptor() throws Exception {
        String javaHome = System.getProperty("java.home");
        Process elect = cli.startThroughLauncher(
                Map.of("JAVA_HOME", javaHome), "elect home -- sh -c 'printenv JAVA_HOME; ls /proc/$$/fd; true'");

        assertThat(elect.inputReader().lines()).containsExactly(javaHome, "0", "1", "2");
    }

    @Test
    void standbyRunsItsCommandAfterItsDirectoryWasDeleted(@TempDir Path parent) throws Exception {
        Path directory = Files.createDirectory(parent.resolve("release"));
        Process elect;
        try (Session session = cluster.getClient().getNamespace("default").openSession(Duration.ofSeconds(30))) {
            session.campaign("standby", "first");
            elect = cli.startInDirectory(
                    directory, "elect", "standby", "--ttl", "17s", "--", "readlink", "/proc/self/cwd");
            Polling.waitUntil(
                    "the standby's session",
                    CommandRunner.TIMEOUT,
                    () -> cli.run("session list").getText().contains("17000ms"));
            Files.delete(directory);
        }

        assertThat(CommandRunner.readLine(elect)).isEqualTo(directory + " (deleted)");
    }

    @Test
    void commandRunsInADirectoryThatItsUserCannotEnter(@TempDir Path parent) throws Exception {
        Path directory = Files.createDirectory(parent.resolve("private"));
        Process elect = cli.startInInaccessibleDirectory(
                directory, "elect", "inaccessible", "--", "sh", "-c", "readlink /proc/self/cwd; cd . || echo denied");

        assertThat(elect.inputReader().lines()).containsExactly(directory.toString(), "denied");
        assertThat(elect.waitFor()).isZero();
    }

    /** The leader, whose TTL is 10 s, must outlast several renewals, and its tree must end with it. */
    private static void assertStillGuarded(Process elect, String election, List<Long> pids) throws Exception {
        assertThat(elect.waitFor(Duration.ofSeconds(11))).as("elect has exited").isFalse();
        assertThat(pids).allMatch(ElectTest::isRunning);
        Signal.KILL.sendToProcess(elect.pid());
        assertEndedBeforeSuccessor(election, pids);
    }

    private static void killBeforeWatchdogRuns(Process elect) throws InterruptedException {
        long watchdogPid = findWatchdogPid(elect);
        Signal.STOP.sendToProcess(watchdogPid);
        elect.destroyForcibly().waitFor();
        Signal.CONT.sendToProcess(watchdogPid);
    }

    private static long findWatchdogPid(Process elect) {
        return elect.children()
                .filter(child -> child.info().commandLine().orElse("").contains("viewstamp-watchdog"))
                .findAny()
                .orElseThrow()
                .pid();
    }

    private Process startTree(String election, String ttl) {
        return cli.startProcess("elect", election, "--ttl", ttl, "--", "sh", "-c", PROCESS_TREE);
    }

    private static List<Long> readPids(Process elect) throws IOException {
        List<Long> pids = Stream.of(CommandRunner.readLine(elect).split(" ", -1))
                .map(Long::valueOf)
                .toList();
        assertThat(pids).allMatch(ElectTest::isRunning);
        return pids;
    }

    private static void assertEndedBeforeSuccessor(String election, List<Long> pids) {
        try (Session session = cluster.getClient().getNamespace("default").openSession(Duration.ofSeconds(30))) {
            session.campaign(election, "successor");
            assertThat(pids).noneMatch(ElectTest::isRunning);
        }
    }

    /** For a TTL of 60 s, at which the watchdog's deadline is at least 31 s away. */
    private void assertEndedDuringGrant(String election, List<Long> pids) {
        Polling.waitUntil(
                "the end of pids=" + pids,
                Duration.ofSeconds(10),
                () -> pids.stream().noneMatch(ElectTest::isRunning));
        assertThat(cli.run("leader " + election).exitCode()).isZero();
    }

    /** Unlike ProcessHandle.isAlive(), counts a zombie as ended. */
    static boolean isRunning(long pid) {
        try {
            return !Files.readString(Path.of("/proc/" + pid + "/status")).contains("State:\tZ");
        } catch (IOException e) {
            return false;
        }
    }
}

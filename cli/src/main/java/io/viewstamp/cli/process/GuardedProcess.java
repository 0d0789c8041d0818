package io.viewstamp.cli.process;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * A command whose process tree cannot outlive a deadline. A separate watchdog process enforces the deadline while
 * this JVM is paused, and kills the tree at once if this JVM dies. The kernel then kills the command's process group, also
 * if the watchdog dies too.
 *
 * <p>The JVM adopts the tree if its reaper is killed, so it must start nothing else. Only
 * {@link #signalGroup} and {@link #waitForTreeExit} may be called from a second thread.
 */
public final class GuardedProcess {
    /**
     * The command waits, in its own session and process group, until the watchdog is in place. $1 becomes its
     * RLIMIT_LOCKS, which Linux does not enforce: a marker that even a daemon inherits (journal/decisions/elect-watchdog.md).
     *
     * <p>Anyone may send SIGCONT, so the shell stops again until it has received SIGFPE. No service manager sends that
     * signal, and it is never inherited as ignored or blocked, because the JVM of {@link SubreaperLauncher} handles it.
     */
    private static final String START_SCRIPT = """
            ulimit -S -x "$1" 2>/dev/null || :
            shift
            VIEWSTAMP_GUARDED=
            trap VIEWSTAMP_GUARDED=1 FPE
            builtin printf viewstamp/start >|"/proc/$$/comm" || exit
            until [[ $VIEWSTAMP_GUARDED ]]; do
              kill -STOP "$$" || exit
            done
            trap - FPE
            unset VIEWSTAMP_GUARDED
            for VIEWSTAMP_VARIABLE in "${!VIEWSTAMP_CALLER_@}"; do
              unset "${VIEWSTAMP_VARIABLE#VIEWSTAMP_CALLER_}"
              export "${VIEWSTAMP_VARIABLE#VIEWSTAMP_CALLER_}=${!VIEWSTAMP_VARIABLE}"
              unset "$VIEWSTAMP_VARIABLE"
            done
            exec -- "$@"
            """;

    /** The start of /proc/PID/status while the script runs. No command has this name, because it contains a slash. */
    private static final String SCRIPT_STATUS_PREFIX = "Name:\tviewstamp/start\n";

    private static final long MIN_MARKER = 1L << 61;
    private static final long REAP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long POLL_INTERVAL_MILLIS = 5;

    /** The {@link Reaper}, which has the command's streams and exit code. */
    private final Process process;

    /** The leader of the command's session and process group, or the reaper if that exited without starting it. */
    private final ProcessHandle sessionLeader;

    /** The descendants that the JVM had from its caller, such as a process substitution. */
    private final Set<ProcessHandle> inheritedProcesses;

    private final Watchdog watchdog;
    private List<Integer> killPipe;
    private long deadlineNanos;
    private long lastReapNanos = System.nanoTime();

    private GuardedProcess(
            Process process,
            ProcessHandle sessionLeader,
            Set<ProcessHandle> inheritedProcesses,
            long marker,
            long deadlineNanos)
            throws IOException {
        this.process = process;
        this.sessionLeader = sessionLeader;
        this.inheritedProcesses = inheritedProcesses;
        this.killPipe = Libc.createKillPipe(sessionLeader.pid());
        this.watchdog = new Watchdog(sessionLeader.pid(), marker, process.pid());
        this.deadlineNanos = deadlineNanos;
        watchdog.setDeadline(deadlineNanos);
    }

    /** Starts the command with this JVM's standard streams. deadlineNanos gives a {@link System#nanoTime} value. */
    public static GuardedProcess start(
            List<String> command, Map<String, String> addedEnvironment, TreeToken token, LongSupplier deadlineNanos)
            throws InterruptedException {
        return start(command, addedEnvironment, token, deadlineNanos, Redirect.INHERIT);
    }

    /** Starts the command with pipes as its standard input and output, and with this JVM's standard error. */
    public static GuardedProcess startWithPipes(
            List<String> command, Map<String, String> addedEnvironment, TreeToken token, long deadlineNanos)
            throws InterruptedException {
        return start(command, addedEnvironment, token, () -> deadlineNanos, Redirect.PIPE);
    }

    private static GuardedProcess start(
            List<String> command,
            Map<String, String> addedEnvironment,
            TreeToken token,
            LongSupplier deadlineNanos,
            Redirect inputAndOutput)
            throws InterruptedException {
        Libc.becomeSubreaper();
        long marker = new SecureRandom().nextLong(MIN_MARKER, 2 * MIN_MARKER);
        List<String> startCommand = new ArrayList<>(
                List.of("setsid", "bash", "--norc", "-c", START_SCRIPT, "viewstamp", Long.toString(marker)));
        startCommand.addAll(command);
        Set<ProcessHandle> inheritedProcesses = Set.copyOf(ProcessTree.listTrees(listOwnChildren()));
        Process process = null;
        try {
            process = Reaper.createBuilder(startCommand, addedEnvironment, token.transferToReaper())
                    .redirectInput(inputAndOutput)
                    .redirectOutput(inputAndOutput)
                    .redirectError(Redirect.INHERIT)
                    .start();
            ProcessHandle sessionLeader = waitForStoppedChild(process);
            GuardedProcess guarded =
                    new GuardedProcess(process, sessionLeader, inheritedProcesses, marker, deadlineNanos.getAsLong());
            guarded.signalGroup(guarded.hasDeadlinePassed() ? Signal.KILL : Signal.FPE);
            guarded.resumeScript();
            return guarded;
        } catch (IOException | UncheckedIOException e) {
            if (process != null) {
                ProcessTree.listTrees(List.of(process.toHandle())).reversed().forEach(ProcessHandle::destroyForcibly);
                process.destroyForcibly();
            }
            throw new IllegalStateException("cannot start " + command.getFirst() + ": " + e.getMessage(), e);
        }
    }

    /** Ignores a stop before the script has set its trap, which its process name shows. Returns {@code reaper} itself if it exits first. */
    private static ProcessHandle waitForStoppedChild(Process reaper) throws InterruptedException {
        while (!reaper.waitFor(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
            Optional<ProcessHandle> child = ProcessTree.listChildren(reaper.toHandle()).stream()
                    .filter(GuardedProcess::isWaitingForStart)
                    .findAny();
            if (child.isPresent()) {
                return child.get();
            }
        }
        return reaper.toHandle();
    }

    /** Repeats SIGCONT, because a script that another process has woken may test for SIGFPE before it arrives, and stop again. */
    private void resumeScript() throws InterruptedException {
        for (String status = readStatus(sessionLeader);
                status.startsWith(SCRIPT_STATUS_PREFIX) && !status.contains("State:\tZ");
                status = readStatus(sessionLeader)) {
            signalGroup(Signal.CONT);
            Thread.sleep(1);
        }
    }

    public OutputStream getInputPipe() {
        return process.getOutputStream();
    }

    /** Returns the number of bytes in the input pipe that the command has not read; empty once the reaper has ended. */
    public OptionalInt countUnreadInputBytes() {
        try (InputStream pipe = new FileInputStream("/proc/" + process.pid() + "/fd/0")) {
            return OptionalInt.of(pipe.available());
        } catch (IOException e) {
            return OptionalInt.empty();
        }
    }

    public InputStream getOutputPipe() {
        return process.getInputStream();
    }

    /** Moves the deadline, and replaces a watchdog that was killed, unless the deadline has already passed. */
    public void setDeadline(long newDeadlineNanos) {
        if ((newDeadlineNanos != deadlineNanos || !watchdog.isAlive()) && !hasDeadlinePassed()) {
            deadlineNanos = newDeadlineNanos;
            watchdog.setDeadline(newDeadlineNanos);
        }
    }

    public boolean hasDeadlinePassed() {
        return System.nanoTime() - deadlineNanos >= 0;
    }

    /** Returns the exit code; empty after the timeout, and once the deadline has passed. */
    public OptionalInt waitForExit(long timeoutMillis) throws InterruptedException {
        if (System.nanoTime() - lastReapNanos > REAP_INTERVAL_NANOS) {
            lastReapNanos = System.nanoTime();
            reapOrphans();
        }
        process.waitFor(timeoutMillis, TimeUnit.MILLISECONDS);
        OptionalInt exitCode = Reaper.findExitCode(process);
        return hasDeadlinePassed() ? OptionalInt.empty() : exitCode;
    }

    /** Returns when the command and all its descendants have ended, or after the timeout. Callable from any thread. */
    public void waitForTreeExit(Duration timeout) throws InterruptedException {
        process.waitFor(timeout);
    }

    public void signalGroup(Signal signal) {
        if (sessionLeader.isAlive()) {
            signal.sendToGroup(sessionLeader.pid());
        }
    }

    /** Sends SIGTERM to the whole tree, SIGKILL from killDeadlineNanos on, and returns when no process is left. */
    public void terminateTree(long killDeadlineNanos) throws InterruptedException {
        List<ProcessHandle> tree = listTree();
        tree.forEach(ProcessHandle::destroy);
        while (!tree.isEmpty()) {
            if (hasDeadlinePassed() || !watchdog.isAlive() || System.nanoTime() - killDeadlineNanos >= 0) {
                signalGroup(Signal.KILL);
                // The reaper ends last, so that the watchdog finds every process if this JVM dies now.
                for (ProcessHandle member : tree) {
                    if (member.pid() != process.pid()) {
                        member.destroyForcibly();
                    } else {
                        Signal.CONT.sendToProcess(member.pid());
                    }
                }
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
            reapOrphans();
            tree = listTree();
        }
        watchdog.stop();
        killPipe.forEach(Libc::closeDescriptor);
        killPipe = List.of();
    }

    private List<ProcessHandle> listTree() {
        return ProcessTree.listTrees(listRoots());
    }

    private List<ProcessHandle> listRoots() {
        if (process.isAlive()) {
            return List.of(process.toHandle());
        }
        // A reaper that was killed leaves orphans. No descendant of the command can be in this JVM's session.
        int ownSessionId = Libc.getSessionId(ProcessHandle.current().pid());
        return listOwnChildren().stream()
                .filter(child -> child.pid() != watchdog.getPid()
                        && !inheritedProcesses.contains(child)
                        && Libc.getSessionId(child.pid()) != ownSessionId)
                .toList();
    }

    private static List<ProcessHandle> listOwnChildren() {
        return ProcessTree.listChildren(ProcessHandle.current());
    }

    /** The JDK reaps only the processes that it has started. */
    private void reapOrphans() {
        listOwnChildren().stream()
                .filter(child -> child.pid() != process.pid() && child.pid() != watchdog.getPid())
                .forEach(orphan -> Libc.reapChild(orphan.pid()));
    }

    private static boolean isWaitingForStart(ProcessHandle process) {
        String status = readStatus(process);
        return status.startsWith(SCRIPT_STATUS_PREFIX) && status.contains("State:\tT");
    }

    /** Returns an empty string if the process has exited. */
    private static String readStatus(ProcessHandle process) {
        try {
            return Files.readString(Path.of("/proc/" + process.pid() + "/status"));
        } catch (IOException e) {
            return "";
        }
    }
}

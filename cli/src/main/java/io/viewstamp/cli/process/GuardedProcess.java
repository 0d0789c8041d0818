package io.viewstamp.cli.process;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;

/**
 * A command whose process tree cannot outlive a deadline. A separate watchdog process enforces the deadline while
 * this JVM is paused, and kills the tree at once if this JVM dies.
 *
 * <p>The JVM adopts orphans and counts all its descendants as part of the tree, so it must start nothing else. Only
 * {@link #signalGroup} may be called from a second thread.
 */
public final class GuardedProcess {
    /**
     * The command waits, in its own session and process group, until the watchdog is in place. $1 becomes its
     * RLIMIT_LOCKS, which Linux does not enforce: a marker that even a daemon inherits (journal/elect-watchdog.md).
     */
    private static final String START_SCRIPT = "ulimit -S -x \"$1\" 2>/dev/null; shift; kill -STOP $$; exec -- \"$@\"";

    private static final long MIN_MARKER = 1L << 61;
    private static final long REAP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long POLL_INTERVAL_MILLIS = 5;

    private final Process process;
    private final Watchdog watchdog;
    private long deadlineNanos;
    private long lastReapNanos = System.nanoTime();

    private GuardedProcess(Process process, long marker, long deadlineNanos) throws IOException {
        this.process = process;
        this.watchdog = new Watchdog(process.pid(), marker);
        this.deadlineNanos = deadlineNanos;
        watchdog.setDeadline(deadlineNanos);
    }

    /** Starts the command with this JVM's standard streams. deadlineNanos is a {@link System#nanoTime} value. */
    public static GuardedProcess start(List<String> command, Map<String, String> addedEnvironment, long deadlineNanos)
            throws InterruptedException {
        return start(command, addedEnvironment, deadlineNanos, Redirect.INHERIT);
    }

    /** Starts the command with pipes as its standard input and output, and with this JVM's standard error. */
    public static GuardedProcess startWithPipes(
            List<String> command, Map<String, String> addedEnvironment, long deadlineNanos)
            throws InterruptedException {
        return start(command, addedEnvironment, deadlineNanos, Redirect.PIPE);
    }

    private static GuardedProcess start(
            List<String> command, Map<String, String> addedEnvironment, long deadlineNanos, Redirect inputAndOutput)
            throws InterruptedException {
        if (!Libc.becomeSubreaper()) {
            throw new IllegalStateException("prctl(PR_SET_CHILD_SUBREAPER) failed");
        }
        long marker = new SecureRandom().nextLong(MIN_MARKER, 2 * MIN_MARKER);
        ProcessBuilder builder = new ProcessBuilder(
                        "setsid", "bash", "-c", START_SCRIPT, "viewstamp", Long.toString(marker))
                .redirectInput(inputAndOutput)
                .redirectOutput(inputAndOutput)
                .redirectError(Redirect.INHERIT);
        builder.command().addAll(command);
        ProcessLocale.restoreCallerLocale(builder.environment());
        builder.environment().putAll(addedEnvironment);
        Process process = null;
        try {
            process = builder.start();
            while (process.isAlive() && !isStopped(process)) {
                Thread.sleep(1);
            }
            GuardedProcess guarded = new GuardedProcess(process, marker, deadlineNanos);
            guarded.signalGroup(guarded.hasDeadlinePassed() ? Signal.KILL : Signal.CONT);
            return guarded;
        } catch (IOException e) {
            if (process != null) {
                process.destroyForcibly();
            }
            throw new UncheckedIOException("cannot start " + command.getFirst(), e);
        }
    }

    public OutputStream getInputPipe() {
        return process.getOutputStream();
    }

    public InputStream getOutputPipe() {
        return process.getInputStream();
    }

    /** Moves the deadline, unless it has already passed. */
    public void setDeadline(long newDeadlineNanos) {
        if (newDeadlineNanos != deadlineNanos && !hasDeadlinePassed()) {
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
        return process.waitFor(timeoutMillis, TimeUnit.MILLISECONDS) && !hasDeadlinePassed()
                ? OptionalInt.of(process.exitValue())
                : OptionalInt.empty();
    }

    public void signalGroup(Signal signal) {
        if (process.isAlive()) {
            signal.sendToGroup(process.pid());
        }
    }

    /** Sends SIGTERM to the whole tree, SIGKILL from killDeadlineNanos on, and returns when no process is left. */
    public void terminateTree(long killDeadlineNanos) throws InterruptedException {
        List<ProcessHandle> tree = listTree();
        tree.forEach(ProcessHandle::destroy);
        while (!tree.isEmpty()) {
            if (hasDeadlinePassed() || System.nanoTime() - killDeadlineNanos >= 0) {
                signalGroup(Signal.KILL);
                tree.forEach(ProcessHandle::destroyForcibly);
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
            reapOrphans();
            tree = listTree();
        }
        watchdog.stop();
    }

    private List<ProcessHandle> listTree() {
        return ProcessHandle.current()
                .descendants()
                .filter(descendant -> descendant.pid() != watchdog.getPid())
                .toList();
    }

    /** The JDK reaps only the processes that it has started. */
    private void reapOrphans() {
        ProcessHandle.current()
                .children()
                .filter(child -> child.pid() != process.pid() && child.pid() != watchdog.getPid())
                .forEach(orphan -> Libc.reapChild(orphan.pid()));
    }

    private static boolean isStopped(Process process) throws IOException {
        return Files.readString(Path.of("/proc/" + process.pid() + "/status")).contains("State:\tT");
    }
}

package io.viewstamp.cli.shards;

import com.fasterxml.jackson.databind.JsonNode;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.process.GuardedProcess;
import io.viewstamp.cli.process.Signal;
import io.viewstamp.cli.process.TreeToken;
import io.viewstamp.client.Session;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * The COMMAND of "shards join". It holds a shard from the "acquired" event until its "released" answer. While it holds
 * any, the watchdog has a deadline before the earliest time at which one can be granted to another worker. Thread-safe.
 */
final class WorkerProcess {
    /** With this drift margin, the session's deadline passes, and shards are reported lost, at 70% of the TTL. */
    static final double DRIFT_MARGIN = 0.3;

    /** The fraction of the TTL that COMMAND then has to answer. */
    private static final double RESPONSE_MARGIN = 0.15;

    /** The callbacks of two sessions are not ordered, so a preparation names its own. */
    private record Preparation(Session session, CompletableFuture<Void> answered) {}

    private final long noDeadlineNanos =
            System.nanoTime() + Duration.ofDays(100 * 365).toNanos();
    private final JoinOptions options;
    private final LoadEvents loads;
    private final Duration releaseTimeout;
    private final long responseMarginNanos;
    private final GuardedProcess process;
    private final WorkerPipes pipes;
    private final Set<Integer> heldShards = new HashSet<>();

    /** The unanswered releases by shard, oldest first. Each future completes with the answer. */
    private final SequencedMap<Integer, CompletableFuture<Boolean>> releases = new LinkedHashMap<>();

    /** That of the oldest release. COMMAND may handle one event at a time, so a timeout starts once all earlier releases are answered. */
    private long releaseDeadlineNanos;

    /** By shard, from the "prepare" event until "acquired" or "discard". */
    private final Map<Integer, Preparation> preparations = new HashMap<>();

    private int unansweredPrepareCount;

    /** The unanswered "prepare" events that precede a release, and whose answers therefore restart its timeout. */
    private int precedingPrepareCount;

    /** The session of the held shards. */
    private @Nullable Session session;

    private @Nullable UncheckedIOException watchdogError;
    private boolean terminated;
    private boolean isReady;

    /** Null without --heartbeat-timeout, before COMMAND is ready, and once its input is closed. */
    private @Nullable Heartbeats heartbeats;

    WorkerProcess(
            List<String> command,
            Map<String, String> environment,
            TreeToken treeToken,
            JoinOptions options,
            LoadEvents loads,
            PrintStream output)
            throws InterruptedException {
        this.options = options;
        this.loads = loads;
        this.releaseTimeout = options.releaseTimeout;
        this.responseMarginNanos = (long) (RESPONSE_MARGIN * (double) options.ttl.toNanos());
        this.process = GuardedProcess.startWithPipes(command, environment, treeToken, noDeadlineNanos);
        this.pipes = new WorkerPipes(process.getInputPipe(), process.getOutputPipe(), output, this::handleEvent);
        if (!options.waitReady) {
            markReady();
        }
    }

    /** Returns false while COMMAND has yet to print "ready". */
    synchronized boolean isReady() {
        return isReady;
    }

    /** The result completes with the answer of COMMAND. */
    synchronized CompletionStage<Void> prepareShard(Session preparingSession, int shard) {
        Preparation preparation = new Preparation(preparingSession, new CompletableFuture<>());
        if (preparations.put(shard, preparation) != null) {
            sendDiscard(shard);
        }
        unansweredPrepareCount++;
        pipes.sendEvent("prepare", shard);
        return preparation.answered();
    }

    synchronized void discardShard(Session preparingSession, int shard) {
        Preparation preparation = preparations.get(shard);
        if (preparation != null && preparation.session().equals(preparingSession)) {
            preparations.remove(shard);
            sendDiscard(shard);
        }
    }

    private void sendDiscard(int shard) {
        pipes.sendEvent("discard", shard);
        if (heartbeats != null) {
            heartbeats.onEventSent();
        }
    }

    synchronized void acquireShard(Session grantSession, int shard, long token) {
        if (terminated) {
            return;
        }
        if (System.nanoTime() - grantSession.getDeadlineNanos() >= 0) {
            throw new IllegalStateException("the session's deadline passed before shard=" + shard + " was started");
        }
        session = grantSession;
        preparations.remove(shard);
        heldShards.add(shard);
        if (heldShards.size() == 1) {
            updateDeadline();
        }
        if (watchdogError == null && !process.hasDeadlinePassed()) {
            pipes.sendAcquired(shard, token);
            if (heartbeats != null) {
                heartbeats.onEventSent();
            }
        }
    }

    /** Returns when COMMAND has answered or its whole process tree has ended. */
    void releaseShard(int shard, boolean isHandoff) {
        CompletableFuture<Boolean> answered = new CompletableFuture<>();
        synchronized (this) {
            if (terminated || !heldShards.contains(shard)) {
                return;
            }
            releases.put(shard, answered);
            precedingPrepareCount = unansweredPrepareCount;
            if (releases.size() == 1) {
                startReleaseTimeout();
                updateDeadline();
            }
            pipes.sendRelease(shard, isHandoff);
        }
        answered.join();
    }

    /** Extends the deadline and returns the exit code, if any. Throws if COMMAND has missed the deadline. */
    synchronized OptionalInt pollExitCode() throws InterruptedException {
        updateDeadline();
        if (watchdogError != null) {
            throw watchdogError;
        }
        if (process.hasDeadlinePassed()) {
            throw new CommandException(
                    ExitCode.UNAVAILABLE,
                    !releases.isEmpty() && System.nanoTime() - releaseDeadlineNanos >= 0
                            ? "COMMAND was ended because it did not release shard "
                                    + releases.firstEntry().getKey() + " within --release-timeout "
                                    + releaseTimeout.toMillis() + "ms"
                            : "the session could not be renewed; COMMAND was ended because it still held shards");
        }
        OptionalInt exitCode = process.waitForExit(0);
        if (exitCode.isEmpty() && heartbeats != null && !heartbeats.poll(System.nanoTime())) {
            // A stopped or hung process would not react to SIGTERM, and its shards wait for its end.
            process.terminateTree(System.nanoTime());
            throw new CommandException(
                    ExitCode.UNAVAILABLE,
                    "COMMAND was killed because it did not answer a heartbeat within --heartbeat-timeout "
                            + Objects.requireNonNull(options.heartbeatTimeout).toMillis() + "ms");
        }
        return exitCode;
    }

    /** Returns early if COMMAND and its descendants end. */
    void waitForTreeExit(Duration timeout) throws InterruptedException {
        process.waitForTreeExit(timeout);
    }

    synchronized boolean holdsShards() {
        return !heldShards.isEmpty();
    }

    synchronized void closeInput() {
        // A later "ready" must not start heartbeats, which COMMAND could no longer read.
        isReady = true;
        heartbeats = null;
        pipes.closeInput();
    }

    void sendSignal(Signal signal) {
        process.signalGroup(signal);
    }

    /** Ends the process tree, and only then lets its shards move. */
    synchronized void terminateTree() throws InterruptedException {
        process.terminateTree(System.nanoTime() + Math.min(responseMarginNanos, releaseTimeout.toNanos()));
        terminated = true;
        releases.values().forEach(answered -> answered.complete(false));
    }

    CompletableFuture<?> whenOutputCopied() {
        return pipes.whenOutputCopied();
    }

    /** Returns false for ordinary output, which includes the events of options that are not set. */
    private boolean handleEvent(JsonNode event) {
        String name = event.path("event").asText();
        JsonNode shard = event.path("shard");
        if (name.equals("released") && shard.isInt()) {
            onReleased(shard.intValue());
        } else if (name.equals("load")) {
            loads.handleEvent(event);
        } else if ((name.equals("prepared") || name.equals("prepare_failed")) && shard.isInt() && options.prepare) {
            onPrepareAnswered(shard.intValue(), name.equals("prepared"));
        } else if (name.equals("ready") && options.waitReady) {
            markReady();
        } else if (name.equals("heartbeat") && options.heartbeatTimeout != null) {
            onHeartbeat();
        } else {
            return false;
        }
        return true;
    }

    private synchronized void markReady() {
        if (!isReady && options.heartbeatTimeout != null) {
            // The reader's thread can call this before the constructor has assigned the field pipes.
            heartbeats = new Heartbeats(options.heartbeatTimeout, () -> pipes.sendHeartbeat(), System.nanoTime());
        }
        isReady = true;
    }

    private synchronized void onHeartbeat() {
        if (heartbeats != null) {
            heartbeats.onHeartbeat();
        }
    }

    /** The answer to a preparation that has ended only shows that COMMAND makes progress. */
    private synchronized void onPrepareAnswered(int shard, boolean isPrepared) {
        unansweredPrepareCount = Math.max(0, unansweredPrepareCount - 1);
        if (heartbeats != null) {
            heartbeats.onAnswer();
        }
        if (precedingPrepareCount > 0 && !process.hasDeadlinePassed()) {
            precedingPrepareCount--;
            startReleaseTimeout();
        }
        Preparation preparation = preparations.get(shard);
        if (preparation != null && isPrepared) {
            preparation.answered().complete(null);
        } else if (preparation != null) {
            preparation.answered().completeExceptionally(new IllegalStateException("COMMAND answered prepare_failed"));
        }
    }

    /** Ignores an answer without a request. */
    private synchronized void onReleased(int shard) {
        if (!releases.containsKey(shard)) {
            return;
        }
        if (heartbeats != null) {
            heartbeats.onAnswer();
        }
        if (releases.firstEntry().getKey() == shard && !process.hasDeadlinePassed()) {
            startReleaseTimeout();
        }
        heldShards.remove(shard);
        releases.remove(shard).complete(true);
    }

    private void startReleaseTimeout() {
        releaseDeadlineNanos = System.nanoTime() + releaseTimeout.toNanos();
    }

    /** Never throws, because a callback that ended early would let its shard move while COMMAND still holds it. */
    private void updateDeadline() {
        long deadlineNanos = session == null || heldShards.isEmpty()
                ? noDeadlineNanos
                : session.getDeadlineNanos() + responseMarginNanos;
        if (!releases.isEmpty() && releaseDeadlineNanos - deadlineNanos < 0) {
            deadlineNanos = releaseDeadlineNanos;
        }
        try {
            process.setDeadline(deadlineNanos);
        } catch (UncheckedIOException e) {
            // A watchdog exits by itself at the deadline.
            watchdogError = process.hasDeadlinePassed() ? null : e;
        }
    }
}

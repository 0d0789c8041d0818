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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.OptionalLong;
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

    /** The preceding bytes and heartbeats are those that were sent before the "release" event. */
    private record Release(CompletableFuture<Boolean> answered, long precedingBytes, long precedingHeartbeatCount) {}

    private final long noDeadlineNanos =
            System.nanoTime() + Duration.ofDays(100 * 365).toNanos();
    private final JoinOptions options;
    private final LoadEvents loads;
    private final Duration releaseTimeout;
    private final long responseMarginNanos;
    private final GuardedProcess process;
    private final WorkerPipes pipes;
    private final Set<Integer> heldShards = new HashSet<>();

    /** The unanswered releases by shard, oldest first. */
    private final SequencedMap<Integer, Release> releases = new LinkedHashMap<>();

    /** That of the oldest release. COMMAND may handle one event at a time, so all progress through earlier events restarts it. */
    private long releaseDeadlineNanos;

    /** The most input that COMMAND has been seen to have read. */
    private long readBytes;

    private final PreparationEvents preparations;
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
        this.preparations = new PreparationEvents(options.toShardOptions().getPreparationTimeout(), this::sendPrepare);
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
    synchronized CompletionStage<Void> prepareShard(int shard) {
        return preparations.startPreparation(shard);
    }

    private void sendPrepare(int shard, long id) {
        unansweredPrepareCount++;
        pipes.sendPrepare(shard, id);
    }

    synchronized void discardShard(int shard) {
        if (preparations.endPreparation(shard, System.nanoTime())) {
            pipes.sendDiscard(shard);
            if (heartbeats != null) {
                heartbeats.onEventSent();
            }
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
        preparations.endPreparation(shard, System.nanoTime());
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
            releases.put(
                    shard,
                    new Release(answered, pipes.getSentBytes(), heartbeats == null ? 0 : heartbeats.getSentCount()));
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
        preparations.sendDueEvents(System.nanoTime());
        checkInputProgress();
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
        releases.values().forEach(release -> release.answered().complete(false));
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
            JsonNode id = event.path("preparation");
            onPrepareAnswered(
                    shard.intValue(),
                    id.isNumber() ? OptionalLong.of(id.longValue()) : OptionalLong.empty(),
                    name.equals("prepared"));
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
        if (heartbeats == null) {
            return;
        }
        if (!releases.isEmpty()
                && heartbeats.getAnsweredCount() < getOldestRelease().precedingHeartbeatCount()) {
            restartReleaseTimeout();
        }
        heartbeats.onHeartbeat();
    }

    /** Without heartbeats, only the pipe shows progress through "acquired" and "discard" events, which have no answer. */
    private void checkInputProgress() {
        if (releases.isEmpty() || readBytes > getOldestRelease().precedingBytes()) {
            return;
        }
        // In this order, a concurrent write cannot count as read.
        long writtenBytes = pipes.getWrittenBytes();
        OptionalInt unreadBytes = process.countUnreadInputBytes();
        if (unreadBytes.isPresent() && writtenBytes - unreadBytes.getAsInt() > readBytes) {
            readBytes = writtenBytes - unreadBytes.getAsInt();
            restartReleaseTimeout();
        }
    }

    private Release getOldestRelease() {
        return releases.firstEntry().getValue();
    }

    /** The answer to a preparation that has ended only shows that COMMAND makes progress. */
    private synchronized void onPrepareAnswered(int shard, OptionalLong id, boolean isPrepared) {
        unansweredPrepareCount = Math.max(0, unansweredPrepareCount - 1);
        if (heartbeats != null) {
            heartbeats.onAnswer();
        }
        if (precedingPrepareCount > 0) {
            precedingPrepareCount--;
            restartReleaseTimeout();
        }
        preparations.onAnswer(shard, id, isPrepared, System.nanoTime());
    }

    /** Ignores an answer without a request. */
    private synchronized void onReleased(int shard) {
        if (!releases.containsKey(shard)) {
            return;
        }
        if (heartbeats != null) {
            heartbeats.onAnswer();
        }
        if (releases.firstEntry().getKey() == shard) {
            restartReleaseTimeout();
        }
        heldShards.remove(shard);
        releases.remove(shard).answered().complete(true);
    }

    private void restartReleaseTimeout() {
        if (!process.hasDeadlinePassed()) {
            startReleaseTimeout();
        }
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

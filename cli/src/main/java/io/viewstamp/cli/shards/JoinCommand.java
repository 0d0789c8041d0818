package io.viewstamp.cli.shards;

import io.viewstamp.cli.command.ClientCommand;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.process.Signal;
import io.viewstamp.cli.process.TreeToken;
import io.viewstamp.client.ClientBuilder;
import io.viewstamp.client.LossReason;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.OutcomeUnknownException;
import io.viewstamp.client.Session;
import io.viewstamp.client.SessionEndedException;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.client.UnavailableException;
import io.viewstamp.client.ViewstampClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "join",
        header = "Run a command as a worker of a shard set.",
        customSynopsis = "viewstamp shards join SET --shards N --worker NAME [OPTIONS] -- COMMAND...",
        description = {
            "COMMAND reads one JSON object per line from standard input:",
            "  {\"event\": \"acquired\", \"shard\": 3, \"token\": 17}",
            "  {\"event\": \"release\", \"shard\": 3, \"reason\": \"handoff\"}     or the reason \"lost\"",
            "Once it has stopped work on a shard, it answers on standard output:",
            "  {\"event\": \"released\", \"shard\": 3}",
            "With --wait-ready it prints {\"event\": \"ready\"} once it can take shards. With --heartbeat-timeout it answers"
                    + " each {\"event\": \"heartbeat\"} with the same.",
            "With --prepare it also gets {\"event\": \"prepare\", \"shard\": 3, \"preparation\": 8}, loads the shard, and answers"
                    + " \"prepared\" or \"prepare_failed\" with both numbers. \"acquired\" or \"discard\" follows, possibly before the answer.",
            "SIGTERM and SIGINT hand the shards over and then close COMMAND's input. So does a successor with the same"
                    + " --instance-id; the exit code is then 0. COMMAND is killed before a shard that it has not"
                    + " released can move; the exit code is then 3."
        })
final class JoinCommand extends ClientCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);
    private static final int NOT_FOUND_EXIT_CODE = 127;

    private record Member(Session session, ShardMembership membership) {}

    private final LoadEvents loads = new LoadEvents(message -> getTerminal().printDiagnostic(message));

    @Parameters(index = "0", paramLabel = "SET")
    String shardSet = "";

    @Parameters(index = "1..*", arity = "1..*", paramLabel = "COMMAND")
    List<String> command = List.of();

    @Mixin
    JoinOptions options = new JoinOptions();

    /** Without --wait-ready, completes after the first join, so that a refused join starts nothing. */
    private final CompletableFuture<WorkerProcess> started = new CompletableFuture<>();

    private final CompletableFuture<Signal> stopSignal = new CompletableFuture<>();
    private OptionalInt exitCode = OptionalInt.empty();
    private TreeToken treeToken = TreeToken.NONE;
    private CrashReporter crashReporter = new CrashReporter(null);
    private @Nullable Member latestMember;

    @Override
    protected ClientBuilder createClientBuilder() {
        treeToken = TreeToken.create(getTerminal().environment());
        crashReporter = new CrashReporter(treeToken.getRegistrar());
        // Each release blocks a thread until COMMAND answers.
        return super.createClientBuilder()
                .sessionRegistrar(crashReporter)
                .driftMarginFraction(WorkerProcess.DRIFT_MARGIN)
                .callbackExecutor(Thread::startVirtualThread);
    }

    @Override
    protected int run(ViewstampClient client) throws InterruptedException {
        ShardOptions shardOptions = options.toShardOptions();
        checkExecutable(command.getFirst());
        Stream.of(Signal.TERM, Signal.INT, Signal.HUP, Signal.USR1)
                .forEach(signal -> signal.setHandler(() -> handleSignal(signal)));
        Supplier<CompletableFuture<Member>> joiner =
                () -> joinSet(client.getNamespace(getNamespaceName()), shardOptions);
        if (!options.waitReady) {
            CompletableFuture<Member> firstJoin = joiner.get();
            CompletableFuture.anyOf(firstJoin, stopSignal).join();
            if (stopSignal.isDone()) {
                return stopSignal.join().getExitCode();
            }
            latestMember = firstJoin.join();
        }
        WorkerProcess worker = new WorkerProcess(
                command,
                createEnvironment(),
                treeToken,
                options,
                loads,
                getTerminal().output());
        started.complete(worker);
        try {
            Member first = latestMember != null ? latestMember : joinWhenReady(joiner);
            return stopWorker(client, first == null ? null : runMemberships(first, joiner));
        } catch (CommandException e) {
            leaveAfterFailure();
            throw e;
        } finally {
            worker.terminateTree();
            resignShards();
            client.close();
            drainOutput(worker);
        }
    }

    /** Returns null if COMMAND exits, or a stop signal arrives, before the join has completed. */
    private @Nullable Member joinWhenReady(Supplier<CompletableFuture<Member>> joiner) throws InterruptedException {
        superviseUntil(() -> stopSignal.isDone() || started.join().isReady());
        if (isStopping()) {
            return null;
        }
        CompletableFuture<Member> firstJoin = joiner.get();
        superviseUntil(() -> stopSignal.isDone() || firstJoin.isDone());
        return isStopping() && firstJoin.state() != Future.State.SUCCESS ? null : firstJoin.join();
    }

    /** Tells the set that COMMAND has failed. A close of the client waits for this leave. */
    private void leaveAfterFailure() {
        if (latestMember != null) {
            var _ = latestMember.membership().leaveAfterFailureAsync();
        }
    }

    /** Nothing serves the shards once COMMAND has ended, so the leave must not wait for their successors. */
    private void resignShards() {
        if (latestMember != null) {
            ShardMembership membership = latestMember.membership();
            membership.getOwnedShards().stream()
                    .flatMap(shard -> membership.getOwnership(shard).stream())
                    .forEach(ownership -> {
                        var _ = ownership.resignAsync();
                    });
        }
    }

    /** Waits for the reader of standard output; after a stop signal, for at most one release timeout. */
    private void drainOutput(WorkerProcess worker) {
        Executor afterTimeout =
                CompletableFuture.delayedExecutor(options.releaseTimeout.toMillis(), TimeUnit.MILLISECONDS);
        CompletableFuture<Integer> signalExitCode = stopSignal.thenApplyAsync(Signal::getExitCode, afterTimeout);
        CompletableFuture.anyOf(worker.whenOutputCopied(), signalExitCode).join();
        if (!worker.whenOutputCopied().isDone()) {
            // The blocked write holds the lock that the final flush needs.
            System.exit(signalExitCode.join());
        }
    }

    /** Joins again whenever the session has expired, and returns the last membership. */
    private Member runMemberships(Member first, Supplier<CompletableFuture<Member>> joiner)
            throws InterruptedException {
        Member member = first;
        while (true) {
            Member current = member;
            latestMember = current;
            superviseUntil(() -> stopSignal.isDone()
                    || current.membership().isReplaced()
                    || !current.session().isOpen());
            if (isStopping() || member.membership().isReplaced() || !hasDeadlinePassed(member.session())) {
                return member;
            }
            CompletableFuture<Member> rejoin =
                    member.session().closeAsync().handle((_, _) -> joiner).thenCompose(Supplier::get);
            superviseUntil(() -> stopSignal.isDone() || rejoin.isDone());
            if (isStopping()) {
                return member;
            } else if (rejoin.isCompletedExceptionally() && isTemporary(rejoin.exceptionNow())) {
                superviseFor(RETRY_DELAY);
            } else {
                member = rejoin.join();
            }
        }
    }

    /** Hands over the shards, closes COMMAND's input and returns the exit code. {@code member} is null without a join. */
    private int stopWorker(ViewstampClient client, @Nullable Member member) throws InterruptedException {
        boolean isReplaced = member != null && member.membership().isReplaced();
        boolean isRevoked = !isReplaced && !isStopping();
        if (!stopSignal.isDone() && !isReplaced && exitCode.orElse(ExitCode.SUCCESS) != ExitCode.SUCCESS) {
            started.join().terminateTree();
            crashReporter.reportCrash(client.getNamespace(getNamespaceName()));
            leaveAfterFailure();
        }
        CompletableFuture<Void> closed = client.closeAsync();
        // The close stops waiting for a release that is queued in COMMAND for longer than the release timeout.
        superviseUntil(() -> closed.isDone() && !started.join().holdsShards());
        started.join().closeInput();
        superviseFor(options.releaseTimeout);
        if (member != null && isRevoked) {
            throw new CommandException(
                    ExitCode.UNAVAILABLE,
                    "session " + member.session().getId() + " was revoked, or its namespace was deleted or replaced");
        }
        if (isReplaced) {
            getTerminal().printDiagnostic("replaced by a successor with --instance-id " + options.instanceId);
            return ExitCode.SUCCESS;
        }
        return exitCode.orElse(Signal.TERM.getExitCode());
    }

    private CompletableFuture<Member> joinSet(Namespace namespace, ShardOptions shardOptions) {
        CompletableFuture<ShardMembership> joined = loads.startMembership();
        return namespace
                .openSessionAsync(options.ttl)
                .thenCompose(session -> session.joinShardSetAsync(
                                shardSet, options.shardCount, options.workerName, shardOptions, createListener(session))
                        .thenApply(membership -> new Member(session, membership))
                        .exceptionallyCompose(error -> session.closeAsync()
                                .handle((_, _) -> error)
                                .thenCompose(CompletableFuture::failedFuture)))
                .whenComplete((member, error) -> {
                    if (error == null) {
                        joined.complete(member.membership());
                    } else {
                        joined.completeExceptionally(error);
                    }
                });
    }

    private ShardListener createListener(Session session) {
        return new ShardListener() {
            @Override
            public CompletionStage<?> onPrepareAsync(int shard) {
                return started.join().prepareShard(shard);
            }

            @Override
            public void onDiscard(int shard) {
                started.join().discardShard(shard);
            }

            @Override
            public void onAcquired(int shard, long token) {
                started.join().acquireShard(session, shard, token);
            }

            @Override
            public void onReleased(int shard, LossReason reason) {
                started.join().releaseShard(shard, reason.isHandoff());
            }
        };
    }

    /** Keeps the watchdog's deadline current until {@code condition} holds or COMMAND has exited. */
    private void superviseUntil(BooleanSupplier condition) throws InterruptedException {
        while (exitCode.isEmpty() && !condition.getAsBoolean()) {
            started.join().waitForTreeExit(POLL_INTERVAL);
            exitCode = started.join().pollExitCode();
        }
    }

    private void superviseFor(Duration duration) throws InterruptedException {
        long endNanos = System.nanoTime() + duration.toNanos();
        superviseUntil(() -> System.nanoTime() - endNanos >= 0);
    }

    private boolean isStopping() {
        return stopSignal.isDone() || exitCode.isPresent();
    }

    /** The first SIGTERM or SIGINT starts the handoff. Every other signal goes to COMMAND. */
    private void handleSignal(Signal signal) {
        boolean isStarted = started.isDone();
        boolean stops = (!isStarted || signal == Signal.TERM || signal == Signal.INT) && stopSignal.complete(signal);
        if (isStarted && !stops) {
            started.join().sendSignal(signal);
        }
    }

    private Map<String, String> createEnvironment() {
        Map<String, String> variables = listConnectionVariables();
        variables.put("VIEWSTAMP_SHARD_SET", shardSet);
        variables.put("VIEWSTAMP_WORKER", options.workerName);
        return variables;
    }

    /** Runs before the join, so that a mistyped COMMAND does not replace a working predecessor. */
    private void checkExecutable(String program) {
        String searchPath =
                program.contains("/") ? "" : getTerminal().environment().get("PATH");
        if (searchPath != null
                && Stream.of(searchPath.split(":", -1))
                        .map(directory -> Path.of(directory).resolve(program))
                        .noneMatch(file -> Files.isRegularFile(file) && Files.isExecutable(file))) {
            throw new CommandException(NOT_FOUND_EXIT_CODE, "COMMAND " + program + " is not an executable file");
        }
    }

    /** A session that ends before its deadline has not expired, but was ended deliberately. */
    private static boolean hasDeadlinePassed(Session session) {
        return System.nanoTime() - session.getDeadlineNanos() >= 0;
    }

    private static boolean isTemporary(Throwable error) {
        return error instanceof UnavailableException
                || error instanceof OutcomeUnknownException
                || error instanceof SessionEndedException;
    }
}

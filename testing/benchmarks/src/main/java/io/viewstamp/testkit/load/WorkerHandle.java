package io.viewstamp.testkit.load;

import com.google.protobuf.ByteString;
import io.viewstamp.testkit.driver.DriverClient;
import io.viewstamp.testkit.driver.DriverNamespace;
import io.viewstamp.testkit.driver.DriverNamespace.Reply;
import io.viewstamp.testkit.driver.DriverSession;
import io.viewstamp.testkit.history.Call;
import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.history.OperationKind;
import io.viewstamp.testkit.history.Outcome;
import io.viewstamp.testkit.history.Result;
import io.viewstamp.testkit.workload.AliasTable;
import io.viewstamp.testkit.workload.NamespacePlan;
import io.viewstamp.testkit.workload.ValueCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** One worker's handle on one namespace: it sends and records operations, and keeps the worker's session there. */
final class WorkerHandle {
    private static final long NOT_RECORDED = -1;
    private static final long ATTEMPT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    final String clientName;
    final NamespacePlan namespace;
    final DriverNamespace target;

    private final LoopContext context;
    private final NamespacePlan.User user;
    private final DriverClient client;
    private final AliasTable keySampler;
    private final @Nullable Watcher watcher;
    private final int generation;

    /** Completes when this handle is no longer a member of the shard set, and will not rejoin. */
    private final CompletableFuture<Void> replaced = new CompletableFuture<>();

    private boolean retiring;
    private boolean retired;
    private int pendingCount;
    private @Nullable DriverSession session;
    private long lastSequence;

    /** The key of the latest answer; a compare-and-set updates it, as a read-modify-write does. */
    private String lastKey;

    private long lastModRevision;

    WorkerHandle(
            LoopContext context,
            NamespacePlan namespace,
            NamespacePlan.User user,
            DriverClient client,
            AliasTable keySampler,
            int generation) {
        this.context = context;
        this.namespace = namespace;
        this.user = user;
        this.client = client;
        this.keySampler = keySampler;
        this.generation = generation;
        clientName = getInstanceId() + (generation == 0 ? "" : "." + generation);
        target = client.openNamespace(namespace.name());
        lastKey = namespace.formatKey(0);
        watcher = user.watchedGroup() < 0
                ? null
                : new Watcher(
                        context,
                        clientName,
                        namespace.name(),
                        target,
                        NamespacePlan.formatGroupPrefix(user.watchedGroup()));
    }

    static int parseWorker(String clientName) {
        int dotIndex = clientName.indexOf('.');
        return Integer.parseInt(clientName, 1, dotIndex < 0 ? clientName.length() : dotIndex, 10);
    }

    int getWorker() {
        return user.worker();
    }

    private String getInstanceId() {
        return "w" + user.worker();
    }

    /** Returns the handle of this worker's next process, which has {@code newClient}. */
    WorkerHandle createSuccessor(DriverClient newClient) {
        retiring = true;
        if (session == null || namespace.shardSetSize() == 0) {
            replaced.complete(null);
        }
        return new WorkerHandle(context, namespace, user, newClient, keySampler, generation + 1);
    }

    /** Completes when the successor has the shards, and this handle's client can close without failing a call. */
    CompletableFuture<Void> retire() {
        CompletableFuture<Void> finished =
                watcher == null ? replaced : replaced.thenCompose(_ -> watcher.finishUnderLoad());
        return finished.thenCompose(_ -> {
            retired = true;
            context.ownerships.getGrants().stream()
                    .filter(ownership -> ownership.isHeldBy(this))
                    .toList()
                    .forEach(context.ownerships::removeGrant);
            if (watcher != null) {
                watcher.stopRestarting();
            }
            return awaitPendingCalls();
        });
    }

    boolean isRetired() {
        return retired;
    }

    private CompletableFuture<Void> awaitPendingCalls() {
        return pendingCount == 0
                ? CompletableFuture.completedFuture(null)
                : context.delay(ATTEMPT_DELAY_NANOS).thenCompose(_ -> awaitPendingCalls());
    }

    /** Opens the connection, the watch and the session, and joins the shard set. */
    CompletableFuture<?> connect() {
        CompletableFuture<?> connected =
                watcher == null ? context.retry(() -> target.get(lastKey)) : context.retry(watcher::start);
        if (!user.hasSession()) {
            return connected;
        }
        return connected.thenCompose(_ -> context.retry(this::openSession)).thenCompose(_ -> joinShardSet());
    }

    /** Starts the candidacies that are, or are not, marked as initial leader; completes when all of them lead. */
    CompletableFuture<Void> startCampaigns(boolean initialLeader) {
        List<CompletableFuture<Void>> grants = new ArrayList<>();
        for (NamespacePlan.Candidacy candidacy : user.candidacies()) {
            if (session != null && candidacy.initialLeader() == initialLeader) {
                grants.add(new Candidate(context, this, session, candidacy.election()).start());
            }
        }
        return Futures.awaitAll(grants);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A candidate may wait for its grant until the run ends.
    void joinElections() {
        startCampaigns(false);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // As in joinElections.
    void joinAllElections() {
        startCampaigns(true);
        startCampaigns(false);
    }

    private CompletableFuture<?> joinShardSet() {
        DriverSession member = session;
        if (member == null || namespace.shardSetSize() == 0) {
            return CompletableFuture.completedFuture(null);
        }
        return context.retry(() -> member.joinShardSet(
                NamespacePlan.SHARD_SET,
                namespace.shardSetSize(),
                context.workload.omitInstanceIds() ? "" : getInstanceId(),
                (election, grant) -> Ownership.startRecording(context, this, election, grant),
                () -> replaced.complete(null)));
    }

    CompletableFuture<Void> finishWatch() {
        return watcher == null ? CompletableFuture.completedFuture(null) : watcher.finishAfterLoad();
    }

    private CompletableFuture<Void> openSession() {
        return target.openSession(Duration.ofMillis(context.workload.sessionTtlMillis()))
                .thenAccept(opened -> {
                    session = opened;
                    opened.whenEnded().exceptionally(_ -> {
                        replaceSession();
                        return null;
                    });
                });
    }

    @SuppressWarnings("FutureReturnValueIgnored") // As in joinElections.
    private void replaceSession() {
        if (context.closing) {
            return;
        }
        context.expiredSessionCount++;
        session = null;
        if (retiring) {
            replaced.complete(null);
            return;
        }
        context.retryInBackground(() -> openSession().thenRun(() -> {
            joinShardSet();
            joinAllElections();
        }));
    }

    void sendGet(long scheduledNanos, Runnable onDone) {
        Operation invocation = createInvocation(Call.get(sampleKey()), 0, scheduledNanos);
        recordCompletion(target.get(invocation.call().key()), invocation, NOT_RECORDED, onDone);
    }

    void sendPut(long scheduledNanos, Runnable onDone) {
        long id = context.allocateValueId();
        sendWrite(Call.put(sampleKey(), ValueCodec.formatId(id)), id, scheduledNanos, onDone);
    }

    void sendCompareAndSet(long scheduledNanos, Runnable onDone) {
        long id = context.allocateValueId();
        sendWrite(Call.compareAndSet(lastKey, ValueCodec.formatId(id), lastModRevision), id, scheduledNanos, onDone);
    }

    void sendFencedPut(String election, long token, long scheduledNanos, Runnable onDone) {
        long id = context.allocateValueId();
        sendWrite(
                Call.put(sampleKey(), ValueCodec.formatId(id)).withFence(election, token), id, scheduledNanos, onDone);
    }

    /** Records a scheduled operation that the generator could not send, so that it counts as failed. */
    void recordDropped(boolean write, long scheduledNanos, String reason) {
        Operation invocation = createInvocation(write ? Call.put(lastKey, "") : Call.get(lastKey), 0, scheduledNanos);
        context.history.append(invocation.complete(Outcome.FAIL, Result.failure(reason), invocation.invokeNanos()));
    }

    private String sampleKey() {
        return namespace.formatKey(keySampler.sampleIndex(context.random));
    }

    private void sendWrite(Call call, long valueId, long scheduledNanos, Runnable onDone) {
        ByteString value = context.plan.getValues().createValue(valueId);
        Operation invocation =
                createInvocation(call, target.preservesWriteOrder() ? ++lastSequence : 0, scheduledNanos);
        long recordOffset = context.history.append(invocation);
        CompletableFuture<Reply> response = switch (call.kind()) {
            case CAS -> target.compareAndSet(call.key(), value, call.expectedRevision());
            default ->
                call.isFencedWrite()
                        ? target.putFenced(call.key(), value, call.election(), call.token())
                        : target.put(call.key(), value);
        };
        recordCompletion(response, invocation, recordOffset, onDone);
    }

    private Operation createInvocation(Call call, long sequence, long scheduledNanos) {
        return Operation.invoke(clientName, namespace.name(), sequence, call, scheduledNanos, System.nanoTime());
    }

    private void recordCompletion(
            CompletableFuture<Reply> future, Operation invocation, long recordOffset, Runnable onDone) {
        pendingCount++;
        var _ = future.handle((response, error) -> {
            try {
                onCompletion(complete(invocation, response, error), recordOffset, onDone);
                return null;
            } catch (RuntimeException | Error e) {
                return Futures.exitOnFailure(e);
            }
        });
    }

    private void onCompletion(Operation completed, long recordOffset, Runnable onDone) {
        pendingCount--;
        boolean retrying = shouldRetry(completed);
        Operation recorded = retrying ? completed.withScheduledNanos(LoopContext.UNSCHEDULED) : completed;
        if (recordOffset == NOT_RECORDED) {
            context.history.append(recorded);
        } else {
            context.history.replace(recordOffset, recorded);
        }
        if (retrying) {
            context.schedule(() -> sendAgain(completed, onDone), ATTEMPT_DELAY_NANOS);
        } else {
            onDone.run();
        }
    }

    private boolean shouldRetry(Operation attempt) {
        return !attempt.isOk()
                && context.settings.attemptTimeoutMillis() > 0
                && !attempt.result().error().equals(Result.FENCED)
                && attempt.completeNanos() - attempt.scheduledNanos()
                        < TimeUnit.MILLISECONDS.toNanos(context.workload.timeoutMillis());
    }

    /** Each attempt of a write has its own value, because an earlier attempt may have been applied. */
    private void sendAgain(Operation attempt, Runnable onDone) {
        Call call = attempt.call();
        if (call.isFencedWrite()) {
            sendFencedPut(call.election(), call.token(), attempt.scheduledNanos(), onDone);
        } else if (call.kind() == OperationKind.CAS) {
            sendCompareAndSet(attempt.scheduledNanos(), onDone);
        } else if (call.kind() == OperationKind.PUT) {
            sendPut(attempt.scheduledNanos(), onDone);
        } else {
            sendGet(attempt.scheduledNanos(), onDone);
        }
    }

    private Operation complete(Operation invocation, Reply response, @Nullable Throwable error) {
        long nowNanos = System.nanoTime();
        if (error != null) {
            DriverClient.Failure failure = client.classifyError(error);
            if (!context.unavailabilityLogged && failure.error().equals("UNAVAILABLE")) {
                context.unavailabilityLogged = true;
                LoggerFactory.getLogger(WorkerHandle.class).info("first unavailable call: {}", error.getMessage());
            }
            return invocation.complete(failure.outcome(), Result.failure(failure.error()), nowNanos);
        }
        lastKey = invocation.call().key();
        lastModRevision = response.modRevision();
        return invocation.complete(Outcome.OK, context.toResult(response), nowNanos);
    }
}

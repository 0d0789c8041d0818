package io.viewstamp.etcd.keyspace;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.Deadline;
import io.netty.channel.EventLoop;
import io.viewstamp.client.Admin;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.RawNamespace;
import io.viewstamp.client.StreamListener;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.Watch;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.AdminResponse;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.LimitedRequests;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.ReleaseTickets;
import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.protocol.WatchRequest;
import io.viewstamp.protocol.WatchResponse;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** One namespace as etcd clients see it. Offers no access to lifecycle commands or to administration. */
public final class Keyspace {
    /** The longest time for one native request, retries included; etcd uses the same. */
    public static final Duration TIMEOUT = Duration.ofSeconds(7);

    /** A constant never decreases, whatever happens to views, epochs and groups. No reply is stale in any term. */
    public static final long RAFT_TERM = 1;

    private static final long FNV_OFFSET_BASIS = 0xcbf29ce484222325L;
    private static final long FNV_PRIME = 0x100000001b3L;

    private final EventLoop loop;
    private final Admin admin;
    private final Namespace namespace;
    private final long clusterId;
    private final long memberId;

    /** Shared with the views of {@link #withDeadline}. */
    private final AtomicInteger knownFeatureLevel;

    /** Shared likewise. */
    private final Map<WriteClass, TicketLimit> ticketLimits;

    private @Nullable IsolationDetector isolationDetector;
    private @Nullable AvailabilityProbe availabilityProbe;

    public Keyspace(EventLoop loop, Admin admin, Namespace namespace, ClusterStatus status, String nodeName) {
        this(
                loop,
                admin,
                namespace,
                status.getClusterId(),
                computeMemberId(nodeName),
                new AtomicInteger(),
                new EnumMap<>(WriteClass.class));
    }

    private Keyspace(
            EventLoop loop,
            Admin admin,
            Namespace namespace,
            long clusterId,
            long memberId,
            AtomicInteger knownFeatureLevel,
            Map<WriteClass, TicketLimit> ticketLimits) {
        this.loop = loop;
        this.admin = admin;
        this.namespace = namespace;
        this.clusterId = clusterId;
        this.memberId = memberId;
        this.knownFeatureLevel = knownFeatureLevel;
        this.ticketLimits = ticketLimits;
    }

    /** Returns a positive number, because some clients parse member ids as signed. */
    public static long computeMemberId(String nodeName) {
        long hash = FNV_OFFSET_BASIS;
        for (byte element : nodeName.getBytes(UTF_8)) {
            hash = (hash ^ Byte.toUnsignedInt(element)) * FNV_PRIME;
        }
        return Math.max(1, hash & Long.MAX_VALUE);
    }

    public static CompletableFuture<ClusterStatus> fetchStatus(Admin admin, String namespace) {
        return admin.callAsync(AdminRequest.newBuilder()
                        .setStatus(StatusRequest.newBuilder()
                                .setNamespace(namespace)
                                .setLocalOnly(true))
                        .build())
                .thenApply(AdminResponse::getStatus);
    }

    public String getName() {
        return namespace.getName();
    }

    /** Returns what this node knows from gossip about the nodes and this namespace. */
    public CompletableFuture<ClusterStatus> fetchStatus() {
        return fetchStatus(admin, namespace.getName());
    }

    public IsolationDetector getIsolationDetector() {
        if (isolationDetector == null) {
            isolationDetector = new IsolationDetector(this);
        }
        return isolationDetector;
    }

    public AvailabilityProbe getAvailabilityProbe() {
        if (availabilityProbe == null) {
            availabilityProbe = new AvailabilityProbe(this);
        }
        return availabilityProbe;
    }

    /** Each write class has its own limit, so that the writes which a primary delays hold up no other class. */
    public TicketLimit getTicketLimit(Command command) {
        return ticketLimits.computeIfAbsent(WriteClass.classifyCommand(command), _ -> new TicketLimit(this::schedule));
    }

    /** Returns a view that stops retrying at {@code deadline}, if that is nearer than {@link #TIMEOUT}. */
    public Keyspace withDeadline(@Nullable Deadline deadline) {
        long remainingNanos = deadline == null ? Long.MAX_VALUE : deadline.timeRemaining(TimeUnit.NANOSECONDS);
        return remainingNanos >= TIMEOUT.toNanos()
                ? this
                : new Keyspace(
                        loop,
                        admin,
                        namespace.withTimeout(Duration.ofNanos(Math.max(1, remainingNanos))),
                        clusterId,
                        memberId,
                        knownFeatureLevel,
                        ticketLimits);
    }

    /**
     * Reads the current state of keys or leases, after each pending release of them has executed or lost its ticket. A waiting
     * key of a Lock or Campaign that the request names is adopted first.
     */
    public CompletableFuture<Response> readAfterReleases(Request.Builder request) {
        return readAfterReleases(request, Context.current());
    }

    private CompletableFuture<Response> readAfterReleases(Request.Builder request, Context call) {
        return retryWhileDelayed(call, barrier -> read(request.setReleaseBarrier(barrier)))
                .exceptionallyCompose(error -> Futures.unwrapError(error) instanceof ViewstampException refusal
                                && !refusal.getFailure().getUnadoptedKey().isEmpty()
                                && !call.isCancelled()
                        ? adoptKey(refusal.getFailure().getUnadoptedKey(), call)
                                .thenCompose(_ -> readAfterReleases(request, call))
                        : CompletableFuture.failedFuture(error));
    }

    /** An unknown outcome is ignored, because the read has none: its repetition shows whether the key is adopted. */
    private CompletableFuture<CommandResult> adoptKey(ByteString key, Context call) {
        TxnRequest.Builder txn = TxnRequest.newBuilder()
                .setAdoptsKeys(true)
                .addCompares(Compare.newBuilder().setKey(key).setVersion(0));
        return Futures.recoverFrom(
                execute(Command.newBuilder().setTxn(txn), call),
                FailureCode.OUTCOME_UNKNOWN,
                () -> CompletableFuture.completedFuture(CommandResult.getDefaultInstance()));
    }

    /** Ignores pending releases, so the result must not tell a client that it still has a key or lease. */
    public CompletableFuture<Response> read(Request.Builder request) {
        // Renewals and the steps of locks must not wait behind the reads that a rate or a backlog delays.
        return namespace
                .getRaw()
                .call(request.build(), LimitedRequests.isLimitedRead(request) ? 0 : WriteClass.LEASE.pipelineIndex);
    }

    /** Reads the namespace's feature level, unless an earlier read has shown that the upgrade from 0.3.0 is complete. */
    public CompletableFuture<Integer> fetchFeatureLevel() {
        return fetchFeatureLevel(FeatureLevel.RELEASE_TICKETS);
    }

    /** Reads the namespace's feature level, unless an earlier read has shown {@code sufficientLevel}. */
    public CompletableFuture<Integer> fetchFeatureLevel(int sufficientLevel) {
        if (knownFeatureLevel.get() >= sufficientLevel) {
            return CompletableFuture.completedFuture(knownFeatureLevel.get());
        }
        return fetchInfo().thenApply(NamespaceInfo::getFeatureLevel);
    }

    /** Returns true if an earlier response has shown that the primary grants tickets. */
    public boolean isKnownToGrantTickets() {
        return knownFeatureLevel.get() >= FeatureLevel.RELEASE_TICKETS;
    }

    /** Lets the calls that wait for the unused {@code ticket} proceed. If this request fails, the ticket expires. */
    public void returnTicket(long ticket) {
        var _ = namespace
                .withTimeout(Duration.ofMillis(ReleaseTickets.MAX_LIFETIME_MILLIS))
                .getRaw()
                .call(Request.newBuilder().setReturnTicket(ticket).build());
    }

    /** Renews no session. That needs a quorum as a read does, but does not wait for a long write. */
    public CompletableFuture<Response> confirmPrimary() {
        return read(Request.newBuilder().setRenewSessions(RenewSessionsRequest.getDefaultInstance()));
    }

    /** As {@link #execute(Command.Builder, Context)}, for the current gRPC call. */
    public CompletableFuture<CommandResult> execute(Command.Builder command) {
        return execute(command, Context.current());
    }

    /** Executes {@code command} after the pending releases of its keys, and after the delays of {@link #retryWhileDelayed}. */
    public CompletableFuture<CommandResult> execute(Command.Builder command, Context call) {
        Command message = command.build();
        return retryWhileDelayed(
                call, barrier -> executeOnce(message, Request.newBuilder().setReleaseBarrier(barrier)));
    }

    /** Merges {@code extraFields} into the write request. Does not repeat {@code command} after a ticket has refused it. */
    public CompletableFuture<CommandResult> executeOnce(Command command, Request.Builder extraFields) {
        if (command.getTxn().getAdoptsKeys()) {
            // Among the extra fields it does not count against the size limit of the client's request.
            Request.Builder adoptingFields = extraFields.clone();
            adoptingFields.getWriteBuilder().getCommandBuilder().getTxnBuilder().setAdoptsKeys(true);
            Command.Builder plainCommand = command.toBuilder();
            plainCommand.getTxnBuilder().clearAdoptsKeys();
            return executeOnce(plainCommand.build(), adoptingFields);
        }
        Request fields = extraFields.build();
        if (fields.getReleaseTicket() == 0) {
            return submitCommand(command, fields);
        }
        knownFeatureLevel.accumulateAndGet(FeatureLevel.RELEASE_TICKETS, Math::max);
        long startNanos = System.nanoTime();
        return submitCommand(command, fields)
                .whenComplete((_, _) ->
                        getTicketLimit(command).recordLatency(Duration.ofNanos(System.nanoTime() - startNanos)));
    }

    private CompletableFuture<CommandResult> submitCommand(Command command, Request fields) {
        WriteClass writeClass = WriteClass.classifyCommand(command);
        RawNamespace raw = namespace.getRaw();
        if (!writeClass.isRelease) {
            return raw.execute(command, writeClass.getPipelineIndex(fields.getReleaseTicket() != 0), fields);
        }
        // Only the primary knows whether a deletion frees anything. If not, it must not delay those that do.
        Request.Builder releaseFields = fields.toBuilder();
        releaseFields.getWriteBuilder().setWaitsOnlyAsRelease(true);
        return Futures.recoverFrom(
                raw.execute(command, writeClass.pipelineIndex, releaseFields.build()),
                FailureCode.UNSUPPORTED,
                () -> raw.execute(command, WriteClass.LEASE.pipelineIndex, fields));
    }

    /**
     * Repeats {@code attempt} while a release ticket or the wait after a restore or forced recovery refuses it, for as long as
     * {@code call} can still receive the result. {@code attempt} receives its release_barrier. Between attempts a call has no
     * request in the embedded client, so it blocks neither a write pipeline nor a congestion window.
     */
    public <T> CompletableFuture<T> retryWhileDelayed(Context call, LongFunction<CompletableFuture<T>> attempt) {
        CompletableFuture<T> result = new CompletableFuture<>();
        startAttempt(call, attempt, ReleaseTickets.INITIAL_BARRIER, result);
        return result;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The task completes result.
    private <T> void startAttempt(
            Context call, LongFunction<CompletableFuture<T>> attempt, long barrier, CompletableFuture<T> result) {
        Futures.onCompletion(attempt.apply(barrier), result::complete, error -> {
            if (error instanceof ViewstampException refusal && isGrantDelay(refusal.getFailure())) {
                long delayMillis = refusal.getFailure().getRetryDelayMillis();
                long nextBarrier = refusal.getFailure().getReleaseBarrier();
                Deadline deadline = call.getDeadline();
                if (deadline == null || deadline.timeRemaining(TimeUnit.MILLISECONDS) > 2 * delayMillis) {
                    Runnable retry = () -> {
                        if (call.isCancelled()) {
                            result.completeExceptionally(error);
                        } else {
                            startAttempt(call, attempt, nextBarrier == 0 ? barrier : nextBarrier, result);
                        }
                    };
                    schedule(retry, Duration.ofMillis(delayMillis));
                    return;
                }
            }
            result.completeExceptionally(error);
        });
    }

    public static boolean isGrantDelay(Failure failure) {
        return failure.getCode() == FailureCode.FAILED_PRECONDITION && failure.getRetryDelayMillis() > 0;
    }

    public CompletableFuture<Watch> watch(WatchRequest.Builder request, StreamListener<WatchResponse> listener) {
        return namespace.getRaw().watch(request.build(), listener);
    }

    /** A linearizable read of the revision and the counters. No read rate limits it, so it does not queue behind ranges. */
    public CompletableFuture<NamespaceInfo> fetchInfo() {
        return read(Request.newBuilder().setGetNamespaceInfo(Empty.getDefaultInstance()))
                .thenApply(response -> {
                    knownFeatureLevel.set(response.getGetNamespaceInfo().getFeatureLevel());
                    return response.getGetNamespaceInfo();
                });
    }

    public ScheduledFuture<?> schedule(Runnable task, Duration delay) {
        return loop.schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    public Etcd.ResponseHeader createHeader(long revision) {
        return Etcd.ResponseHeader.newBuilder()
                .setClusterId(clusterId)
                .setMemberId(memberId)
                .setRevision(revision)
                .setRaftTerm(RAFT_TERM)
                .build();
    }

    public Etcd.HeaderResponse createHeaderResponse(long revision) {
        return Etcd.HeaderResponse.newBuilder()
                .setHeader(createHeader(revision))
                .build();
    }
}

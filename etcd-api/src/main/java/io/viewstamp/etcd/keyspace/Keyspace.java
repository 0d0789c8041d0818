package io.viewstamp.etcd.keyspace;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.Context;
import io.grpc.Deadline;
import io.netty.channel.EventLoop;
import io.viewstamp.client.Admin;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.StreamListener;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.Watch;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.AdminResponse;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.protocol.WatchRequest;
import io.viewstamp.protocol.WatchResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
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
    private @Nullable IsolationDetector isolationDetector;

    public Keyspace(EventLoop loop, Admin admin, Namespace namespace, ClusterStatus status, String nodeName) {
        this(loop, admin, namespace, status.getClusterId(), computeMemberId(nodeName));
    }

    private Keyspace(EventLoop loop, Admin admin, Namespace namespace, long clusterId, long memberId) {
        this.loop = loop;
        this.admin = admin;
        this.namespace = namespace;
        this.clusterId = clusterId;
        this.memberId = memberId;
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
                        memberId);
    }

    public CompletableFuture<Response> read(Request.Builder request) {
        return namespace.getRaw().call(request.build());
    }

    /** Renews no session. That needs a quorum as a read does, but does not wait for a long write. */
    public CompletableFuture<Response> confirmPrimary() {
        return read(Request.newBuilder().setRenewSessions(RenewSessionsRequest.getDefaultInstance()));
    }

    public CompletableFuture<CommandResult> execute(Command.Builder command) {
        Command message = command.build();
        return namespace.getRaw().execute(message, WriteClass.classifyCommand(message).pipelineIndex);
    }

    /**
     * Repeats {@code command} while the grant delay after a restore or forced recovery refuses it, for as long as the
     * current gRPC call can still receive the result.
     */
    public CompletableFuture<CommandResult> executeAfterGrantDelay(Command.Builder command) {
        return executeAfterGrantDelay(command, Context.current());
    }

    public CompletableFuture<CommandResult> executeAfterGrantDelay(Command.Builder command, Context call) {
        CompletableFuture<CommandResult> result = new CompletableFuture<>();
        attemptCommand(command, call, result);
        return result;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The task completes result.
    private void attemptCommand(Command.Builder command, Context call, CompletableFuture<CommandResult> result) {
        Futures.onCompletion(execute(command), result::complete, error -> {
            if (error instanceof ViewstampException refusal && Keyspace.isGrantDelay(refusal.getFailure())) {
                long delayMillis = refusal.getFailure().getRetryDelayMillis();
                Deadline deadline = call.getDeadline();
                if (deadline == null || deadline.timeRemaining(TimeUnit.MILLISECONDS) > 2 * delayMillis) {
                    Runnable retry = () -> {
                        if (call.isCancelled()) {
                            result.completeExceptionally(error);
                        } else {
                            attemptCommand(command, call, result);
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

    /** A linearizable read of the revision and the counters. */
    public CompletableFuture<NamespaceInfo> fetchInfo() {
        return namespace.getInfoAsync();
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

package io.viewstamp.client.internal.worker;

import io.viewstamp.client.core.call.Call;
import io.viewstamp.client.core.routing.AdminCall;
import io.viewstamp.client.core.runtime.Completion;
import io.viewstamp.client.core.runtime.Durations;
import io.viewstamp.client.internal.concurrent.Signal;
import io.viewstamp.client.internal.request.ClientContext;
import io.viewstamp.client.internal.session.DefaultSession;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.GetShardSetRequest;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.NamespaceName;
import io.viewstamp.protocol.ProcessIdentity;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ShardMembershipInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * What the joins of one client with one instance id tell a set, so that it can order this process and another. It is
 * created by the first join, and serves further sets until it has left all its sets in order. Confined to the loop.
 */
final class ProcessRecord {
    /** Bounds how long an outage of the catalog delays the first join. */
    private static final long NUMBER_TIMEOUT_NANOS = Durations.SECOND_NANOS;

    private final ProcessIdentity.Builder identity = ProcessIdentity.newBuilder();
    private final Signal numberSettled = new Signal();
    private final String firstNamespace;
    private final long firstGeneration;

    /** By namespace. */
    private final Map<String, Long> incarnations = new HashMap<>(2);

    private final Set<ShardRegistry.SetId> joinedSets = new HashSet<>(2);

    /** The sets whose last join was not followed by an orderly leave. A failed or replaced join stays here. */
    private final Set<ShardRegistry.SetId> activeSets = new HashSet<>(2);

    // These two serve only nodes and clients of 0.3.0, which know no identity.
    private long startMicros;
    private boolean hasSentJoin;

    /** Requests the process's number. {@code session} is that of the first join. */
    ProcessRecord(DefaultSession session) {
        ClientContext context = session.getContext();
        firstNamespace = session.getNamespace().getChannel().getName();
        firstGeneration = session.getReference().getGeneration();
        startMicros = context.getRuntime().getLoop().getWallClockMicros();
        identity.setId(context.getRuntime().getRandom().nextLong(1, Long.MAX_VALUE));
        requestNumber(context);
    }

    /** Fires when the process has its number, or is certain to have none. No join may be sent earlier. */
    Signal getNumberSettled() {
        return numberSettled;
    }

    boolean hasJoined(ShardRegistry.SetId setId) {
        return joinedSets.contains(setId);
    }

    boolean hasLeftAllSets() {
        return activeSets.isEmpty();
    }

    void recordJoinStart(ShardRegistry.SetId setId) {
        activeSets.add(setId);
    }

    void recordOrderlyLeave(ShardRegistry.SetId setId) {
        activeSets.remove(setId);
    }

    JoinShardSetRequest addIdentity(JoinShardSetRequest join, String namespace) {
        boolean isFirstNamespace = namespace.equals(firstNamespace);
        long incarnation = incarnations.getOrDefault(namespace, 0L);
        boolean isOrderedByTime = !isFirstNamespace || (hasSentJoin && incarnation == 0);
        hasSentJoin = true;
        return join.toBuilder()
                .setProcess(identity.setStartGeneration(isFirstNamespace ? firstGeneration : 0)
                        .build())
                .setIncarnation(incarnation)
                .setStartMicros(startMicros)
                .setStartedElsewhere(isOrderedByTime)
                .build();
    }

    void recordMembership(ShardRegistry.SetId setId, ShardMembershipInfo info) {
        incarnations.merge(setId.namespace(), info.getIncarnation(), Math::max);
        if (identity.getPredecessorId() == 0) {
            identity.setPredecessorId(info.getPredecessorId());
        }
        joinedSets.add(setId);
        startMicros = Math.max(startMicros, info.getStartMicros());
    }

    /**
     * Tells {@code onResult} whether a join has failed because this process is replaced. Below feature level 4, that has the
     * same code as an election that is named like a shard, which prevents only the creation of a set.
     */
    void checkReplacement(
            DefaultSession session, ShardRegistry.SetId setId, Failure failure, Consumer<Boolean> onResult) {
        if (failure.getCode() != FailureCode.ALREADY_EXISTS) {
            onResult.accept(failure.getCode() == FailureCode.INSTANCE_REPLACED);
        } else if (hasJoined(setId)) {
            onResult.accept(true);
        } else {
            Request.Builder request = Request.newBuilder()
                    .setGetShardSet(GetShardSetRequest.newBuilder().setShardSet(setId.shardSet()));
            Completion completion =
                    Completion.of(response -> onResult.accept(true), readFailure -> onResult.accept(false));
            Call.createRead(session.getNamespace().getChannel(), request, completion)
                    .withDeadline(session.getNamespace().computeDeadlineNanos())
                    .start();
        }
    }

    /** A failed request is not repeated later, because that number could exceed a successor's. */
    private void requestNumber(ClientContext context) {
        AdminRequest request = AdminRequest.newBuilder()
                .setAllocateProcessNumber(NamespaceName.newBuilder().setNamespace(firstNamespace))
                .build();
        Completion completion = Completion.of(
                response -> {
                    identity.setNumber(response.getAdmin().getProcessNumber());
                    context.runOnLoop(() -> numberSettled.fire(null));
                },
                failure -> {
                    LoggerFactory.getLogger(ProcessRecord.class)
                            .debug("joining without a process number: {}", failure.getMessage());
                    context.runOnLoop(() -> numberSettled.fire(null));
                });
        new AdminCall(
                        context.getCore().getAnyNodeCalls(),
                        request,
                        context.getNowNanos() + NUMBER_TIMEOUT_NANOS,
                        completion)
                .start();
    }
}

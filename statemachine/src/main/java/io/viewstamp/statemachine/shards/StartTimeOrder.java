package io.viewstamp.statemachine.shards;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.statemachine.sessions.Session;
import org.jspecify.annotations.Nullable;

/**
 * Orders two processes by incarnations and wall-clock start times, as up to feature level 3. Stored entries replay with
 * it, and it orders a client that sends no identity. {@link IdentityOrder} replaces it otherwise.
 */
final class StartTimeOrder {
    private final ManagedShardSet shardSet;

    StartTimeOrder(ManagedShardSet shardSet) {
        this.shardSet = shardSet;
    }

    /** Returns the incarnation of the join, or throws with {@code replacedCode} if {@code worker} has had a later process. */
    long admitJoin(
            JoinShardSetRequest join,
            Session session,
            @Nullable Worker worker,
            long maxIncarnation,
            FailureCode replacedCode) {
        if (worker == null) {
            return chooseIncarnation(join, session, null, maxIncarnation);
        }
        JoinShardSetRequest request = applyRaisedStartTime(join, worker);
        long incarnation = chooseIncarnation(request, session, worker, maxIncarnation);
        if (isOrderedByStartTime(request, worker)) {
            if (request.getStartMicros() < worker.startMicros) {
                throw IdentityOrder.createReplacedException(
                        replacedCode, request, "start_micros=" + worker.startMicros);
            }
            incarnation = Math.max(incarnation, worker.getIncarnation() + 1);
        }
        if (!worker.instanceId.isEmpty() && incarnation < worker.getIncarnation()) {
            throw IdentityOrder.createReplacedException(
                    replacedCode,
                    request,
                    worker.member != null
                            ? "session_id=" + worker.member.session.id
                            : "incarnation=" + worker.formerIncarnation);
        }
        return incarnation;
    }

    /** Records an accepted join, by whichever order, because the next process may send no identity. */
    void recordJoin(JoinShardSetRequest request, Worker worker) {
        if (shardSet.table.hasFeatureLevel(FeatureLevel.MONOTONIC_INCARNATIONS) && !worker.instanceId.isEmpty()) {
            recordStartTime(worker, applyRaisedStartTime(request, worker));
            worker.hasStartedElsewhere = request.getStartedElsewhere();
        }
    }

    /** A process whose first join was not answered does not know that its start time was raised. */
    private static JoinShardSetRequest applyRaisedStartTime(JoinShardSetRequest request, Worker worker) {
        return !isFirstJoin(request)
                        && worker.requestedStartMicros != 0
                        && request.getStartMicros() == worker.requestedStartMicros
                ? request.toBuilder().setStartMicros(worker.startMicros).build()
                : request;
    }

    private void recordStartTime(Worker worker, JoinShardSetRequest request) {
        long requestedMicros = request.getStartMicros();
        if (isFirstJoin(request) && requestedMicros != 0) {
            // A time that the predecessor sends too identifies neither process.
            boolean isAmbiguous =
                    requestedMicros == worker.startMicros || requestedMicros == worker.requestedStartMicros;
            // As with incarnations, so that both order the processes of this namespace alike.
            worker.startMicros =
                    Math.max(requestedMicros, shardSet.table.findHighestValue(request, other -> other.startMicros) + 1);
            worker.requestedStartMicros = isAmbiguous || worker.startMicros == requestedMicros ? 0 : requestedMicros;
        } else if (requestedMicros != worker.startMicros) {
            worker.startMicros = requestedMicros;
            worker.requestedStartMicros = 0;
        }
    }

    private static boolean isFirstJoin(JoinShardSetRequest request) {
        return request.getIncarnation() == 0 && !request.getStartedElsewhere();
    }

    /** An incarnation shows when a process reached this namespace, which another namespace may see in the opposite order. */
    private static boolean isOrderedByStartTime(JoinShardSetRequest request, Worker worker) {
        return !isFirstJoin(request)
                && (request.getStartedElsewhere() || worker.hasStartedElsewhere)
                && request.getStartMicros() != 0
                && worker.startMicros != 0
                && request.getStartMicros() != worker.startMicros;
    }

    /** Always false below feature level 3, where {@link Worker#startMicros} is 0. */
    private static boolean isSameProcess(JoinShardSetRequest request, Worker worker) {
        return worker.startMicros != 0 && request.getStartMicros() == worker.startMicros;
    }

    private long chooseIncarnation(
            JoinShardSetRequest request, Session session, @Nullable Worker worker, long maxIncarnation) {
        if (request.getIncarnation() != 0) {
            // One from an earlier group below feature level 3 may be too high, and must not outrank later first joins.
            long repeated = Math.min(request.getIncarnation(), maxIncarnation);
            // A process whose first join was not answered does not know that its incarnation was raised.
            return worker != null && isSameProcess(request, worker)
                    ? Math.max(repeated, worker.getIncarnation())
                    : repeated;
        }
        if (!shardSet.table.hasFeatureLevel(FeatureLevel.MONOTONIC_INCARNATIONS)) {
            return maxIncarnation;
        }
        // A process that never learns the result of this join sends the session's generation in its next one.
        long incarnation = Math.max(session.generation, worker == null ? 0 : worker.getIncarnation() + 1);
        // The process repeats this incarnation in the other sets, where its predecessor may have a later session.
        return request.getInstanceId().isEmpty()
                ? incarnation
                : Math.max(incarnation, shardSet.table.findHighestValue(request, Worker::getIncarnation) + 1);
    }
}

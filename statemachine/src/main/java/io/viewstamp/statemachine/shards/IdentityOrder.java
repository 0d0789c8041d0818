package io.viewstamp.statemachine.shards;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.ProcessIdentity;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.format.ProcessBounds;
import org.jspecify.annotations.Nullable;

/**
 * Orders two processes of one instance id by their {@link ProcessIdentity}, without a clock. A join displaces a member
 * only on proof that its process is the later one. See journal/decisions/process-order.md.
 */
final class IdentityOrder {
    /** What the worker records for an admitted join. */
    record Admission(ProcessIdentity process, ProcessBounds bounds) {}

    private IdentityOrder() {}

    /**
     * Returns what to record for the join. Throws if {@code worker} has had a later process, or has a member that
     * cannot be ordered.
     *
     * @param incarnation a number of the namespace at which the joining process had already started
     */
    static Admission admitJoin(JoinShardSetRequest request, long incarnation, @Nullable Worker worker) {
        ProcessIdentity joining = request.getProcess();
        ProcessIdentity recorded = worker == null ? null : worker.process;
        if (worker == null || recorded == null) {
            return new Admission(joining, ProcessBounds.getDefaultInstance());
        }
        ProcessBounds bounds = worker.processBounds;
        if (isSameProcess(joining, worker)) {
            return new Admission(
                    recorded.getPredecessorId() == 0 ? joining : withPredecessor(joining, recorded.getPredecessorId()),
                    bounds);
        }
        boolean exceedsBound = bounds.getLaterNumber() != 0 && joining.getNumber() > bounds.getLaterNumber();
        if (!exceedsBound && (isLater(recorded, joining, incarnation) || isSuperseded(joining, bounds))) {
            throw createReplacedException(FailureCode.INSTANCE_REPLACED, request, "process.id=" + recorded.getId());
        }
        if (exceedsBound || isLater(joining, recorded, worker.getIncarnation())) {
            return new Admission(withPredecessor(joining, recorded.getId()), inheritBounds(joining, recorded, bounds));
        }
        if (worker.member != null) {
            throw new RequestException(
                    FailureCode.INSTANCE_IN_USE,
                    "instance_id=" + request.getInstanceId() + " of shard_set=" + request.getShardSet()
                            + " is held by session_id=" + worker.member.session.id
                            + ", whose process may be the later one, because one of the two started while the catalog was unavailable");
        }
        return new Admission(joining, bounds.toBuilder().clearLaterNumber().build());
    }

    static boolean isSameProcess(ProcessIdentity joining, Worker worker) {
        ProcessIdentity recorded = worker.process;
        return recorded != null && joining.getId() == recorded.getId() && joining.getNumber() == recorded.getNumber();
    }

    /**
     * Numbers and start generations can order overlapping starts differently, so {@link #isLater} alone is not transitive.
     * True if {@code process} is, or precedes, one that the worker's process has replaced.
     */
    private static boolean isSuperseded(ProcessIdentity process, ProcessBounds bounds) {
        return process.getNumber() != 0
                ? process.getNumber() <= bounds.getFormerNumber()
                : process.getStartGeneration() != 0
                        && process.getStartGeneration() <= bounds.getFormerStartGeneration();
    }

    private static ProcessBounds inheritBounds(
            ProcessIdentity successor, ProcessIdentity predecessor, ProcessBounds predecessorBounds) {
        long number = Math.max(predecessor.getNumber(), predecessorBounds.getFormerNumber());
        long generation = Math.max(predecessor.getStartGeneration(), predecessorBounds.getFormerStartGeneration());
        ProcessBounds bounds = ProcessBounds.newBuilder()
                .setFormerNumber(number > successor.getNumber() ? number : 0)
                .setFormerStartGeneration(generation > successor.getStartGeneration() ? generation : 0)
                .build();
        // Nearly all workers share the default instance.
        return bounds.equals(ProcessBounds.getDefaultInstance()) ? ProcessBounds.getDefaultInstance() : bounds;
    }

    static RequestException createReplacedException(
            FailureCode code, JoinShardSetRequest request, String laterProcess) {
        return new RequestException(
                code,
                "instance_id=" + request.getInstanceId() + " of shard_set=" + request.getShardSet()
                        + " has been taken over by a later process with " + laterProcess);
    }

    /** True if {@code process} is known to have started after {@code other}. */
    private static boolean isLater(ProcessIdentity process, ProcessIdentity other, long otherIncarnation) {
        if (process.getNumber() != 0 && other.getNumber() != 0) {
            return process.getNumber() > other.getNumber();
        }
        if (process.getStartGeneration() != 0 && other.getStartGeneration() != 0) {
            return process.getStartGeneration() > other.getStartGeneration();
        }
        return process.getPredecessorId() == other.getId() || process.getStartGeneration() > otherIncarnation;
    }

    private static ProcessIdentity withPredecessor(ProcessIdentity process, long predecessorId) {
        return process.toBuilder().setPredecessorId(predecessorId).build();
    }
}

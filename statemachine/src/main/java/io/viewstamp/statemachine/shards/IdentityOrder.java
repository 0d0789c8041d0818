package io.viewstamp.statemachine.shards;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.ProcessIdentity;
import io.viewstamp.statemachine.RequestException;
import org.jspecify.annotations.Nullable;

/**
 * Orders two processes of one instance id by their {@link ProcessIdentity}, without a clock. A join displaces a member
 * only on proof that its process is the later one. See journal/decisions/process-order.md.
 */
final class IdentityOrder {
    private IdentityOrder() {}

    /**
     * Returns the identity to record for the join. Throws if {@code worker} has had a later process, or has a member that
     * cannot be ordered.
     *
     * @param incarnation a number of the namespace at which the joining process had already started
     */
    static ProcessIdentity admitJoin(JoinShardSetRequest request, long incarnation, @Nullable Worker worker) {
        ProcessIdentity joining = request.getProcess();
        ProcessIdentity recorded = worker == null ? null : worker.process;
        if (worker == null || recorded == null) {
            return joining;
        }
        if (joining.getId() == recorded.getId() && joining.getNumber() == recorded.getNumber()) {
            return recorded.getPredecessorId() == 0 ? joining : withPredecessor(joining, recorded.getPredecessorId());
        }
        if (isLater(recorded, joining, incarnation)) {
            throw createReplacedException(FailureCode.INSTANCE_REPLACED, request, "process.id=" + recorded.getId());
        }
        if (isLater(joining, recorded, worker.getIncarnation())) {
            return withPredecessor(joining, recorded.getId());
        }
        if (worker.member != null) {
            throw new RequestException(
                    FailureCode.INSTANCE_IN_USE,
                    "instance_id=" + request.getInstanceId() + " of shard_set=" + request.getShardSet()
                            + " is held by session_id=" + worker.member.session.id
                            + ", whose process may be the later one, because one of the two started while the catalog was unavailable");
        }
        return joining;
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

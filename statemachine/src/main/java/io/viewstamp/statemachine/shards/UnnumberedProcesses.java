package io.viewstamp.statemachine.shards;

import io.viewstamp.protocol.BoundProcessesRequest;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.ProcessIdentity;

/**
 * Gives an upper bound to the processes that have joined without a number. Once the catalog is back, the primary's node
 * allocates a number. Every process with a higher one has started later, in whichever namespace.
 */
public final class UnnumberedProcesses {
    private final ShardSets table;
    long lastJoinId;
    long lastBoundedJoinId;

    UnnumberedProcesses(ShardSets table) {
        this.table = table;
    }

    /** Returns 0 if no process waits for a bound. */
    public long getUnboundedJoinId() {
        return lastJoinId == lastBoundedJoinId ? 0 : lastJoinId;
    }

    /** Call this after the process of {@code worker} has been set. */
    void recordProcess(Worker worker) {
        if (needsBound(worker) && table.hasFeatureLevel(FeatureLevel.PROCESS_BOUNDS)) {
            lastJoinId++;
        }
    }

    /** A request that a later join has overtaken is ignored, because its number may precede the start of that process. */
    public void applyBound(BoundProcessesRequest request) {
        if (request.getJoinId() != getUnboundedJoinId()) {
            return;
        }
        lastBoundedJoinId = lastJoinId;
        for (ManagedShardSet shardSet : table.getManagedSets()) {
            table.replayCost.chargeScan(shardSet.workers.getWorkers().size());
            for (Worker worker : shardSet.workers.getWorkers()) {
                if (needsBound(worker)) {
                    worker.processBounds = worker.processBounds.toBuilder()
                            .setLaterNumber(request.getNumber())
                            .build();
                }
            }
        }
    }

    private static boolean needsBound(Worker worker) {
        ProcessIdentity process = worker.process;
        return process != null && process.getNumber() == 0 && worker.processBounds.getLaterNumber() == 0;
    }
}

package io.viewstamp.statemachine.legacy;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.viewstamp.statemachine.shards.Worker;
import java.util.HashMap;
import java.util.Map;

/** Counts the shards of each worker over all sets of a namespace, so that the sets can prefer different workers. */
final class WorkerLoads {
    /** Shared by the workers with one {@link Worker#key}. */
    static final class Total {
        int shardCount;
        int workerCount;
    }

    private final Map<ByteString, Total> totals = new HashMap<>();

    void addWorker(Worker worker) {
        totals.computeIfAbsent(worker.key, _ -> new Total()).workerCount++;
    }

    Total getTotal(Worker worker) {
        return requireNonNull(totals.get(worker.key));
    }

    int getLoadInOtherSets(Worker worker) {
        return getTotal(worker).shardCount - worker.getLoad();
    }

    void removeWorker(Worker worker) {
        if (--getTotal(worker).workerCount == 0) {
            totals.remove(worker.key);
        }
    }
}

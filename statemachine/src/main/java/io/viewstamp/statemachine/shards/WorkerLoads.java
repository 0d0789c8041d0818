package io.viewstamp.statemachine.shards;

import com.google.protobuf.ByteString;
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

    Total addWorker(ByteString key) {
        Total total = totals.computeIfAbsent(key, _ -> new Total());
        total.workerCount++;
        return total;
    }

    void removeWorker(Worker worker) {
        if (--worker.total.workerCount == 0) {
            totals.remove(worker.key);
        }
    }
}

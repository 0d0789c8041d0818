package io.viewstamp.statemachine.planner;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts the shards of each worker over all sets of a namespace, so that the sets prefer different workers. */
final class NamespaceLoads {
    /** Shared by the workers with one key, of which each set links at most one. */
    static final class Total {
        /** The workers whose rank was computed with the present count. */
        private final List<PlannedWorker> rankedWorkers = new ArrayList<>(1);

        private int shardCount;
        private int workerCount;

        int getShardCount() {
            return shardCount;
        }

        void addRankedWorker(PlannedWorker worker) {
            if (!worker.isListedInTotal) {
                worker.isListedInTotal = true;
                rankedWorkers.add(worker);
            }
        }

        void addShards(int addedCount) {
            for (PlannedWorker worker : rankedWorkers) {
                worker.isListedInTotal = false;
                WorkerOrder.invalidate(worker);
            }
            rankedWorkers.clear();
            shardCount += addedCount;
        }
    }

    private final Map<ByteString, Total> totals = new HashMap<>();

    void linkWorker(PlannedWorker worker) {
        Total total = totals.computeIfAbsent(worker.view.key(), _ -> new Total());
        total.workerCount++;
        setTotal(worker, total);
    }

    /** Gives a linked worker a total of its own. */
    void unlinkWorker(PlannedWorker worker) {
        if (--worker.total.workerCount == 0) {
            totals.remove(worker.view.key());
        }
        setTotal(worker, new Total());
    }

    private static void setTotal(PlannedWorker worker, Total total) {
        worker.total.addShards(-worker.shards.getCount());
        worker.total = total;
        total.addShards(worker.shards.getCount());
    }
}

package io.viewstamp.testkit.load;

import java.util.List;

/** Resigns one event loop's share of the largest shard set's shards at Poisson times, while the load runs. */
record ShardChurn(LoopContext context) {
    void scheduleResignation() {
        double meanNanos = 60e9 * context.settings.countLoops() / context.workload.shardChangesPerMinute();
        context.schedule(this::resignShard, (long) (meanNanos * context.random.nextExponential()));
    }

    private void resignShard() {
        scheduleResignation();
        List<Ownership> grants = context.ownerships.getGrants();
        if (!context.loadRunning || grants.isEmpty()) {
            return;
        }
        int firstIndex = context.random.nextInt(grants.size());
        for (int offset = 0; offset < grants.size(); offset++) {
            Ownership grant = grants.get((firstIndex + offset) % grants.size());
            if (grant.isInShardSet() && grant.getNamespace().equals(context.plan.getBusiestNamespace())) {
                grant.resignAndTestFence().exceptionally(Futures::exitOnFailure);
                return;
            }
        }
    }
}

package io.viewstamp.server.hosting;

import io.viewstamp.server.capacity.HistoryBudget;
import io.viewstamp.server.replica.CheckpointResources;
import io.viewstamp.server.replica.DurabilityQueue;

/** What the groups of one loop share. */
record LoopResources(
        DurabilityQueue durability, HistoryBudget historyBudget, CheckpointResources checkpoints, PeerHealth peers) {}

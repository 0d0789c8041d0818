package io.viewstamp.server.hosting;

import io.viewstamp.server.replica.CheckpointResources;
import io.viewstamp.server.replica.DurabilityQueue;
import io.viewstamp.server.replica.LoadScheduler;
import io.viewstamp.server.serving.TickClock;

/** What the groups of one loop share. */
record LoopResources(
        DurabilityQueue durability,

        CheckpointResources checkpoints,
        PeerHealth peers,
        TickScheduler ticks,
        TickClock tickClock,
        LoadScheduler loads,
        MemberNodes memberNodes) {}

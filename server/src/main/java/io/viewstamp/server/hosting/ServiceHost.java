package io.viewstamp.server.hosting;

import io.viewstamp.protocol.Route;
import io.viewstamp.server.replica.ReplicaRunner;
import io.viewstamp.statemachine.GroupService;
import org.jspecify.annotations.Nullable;

/** What a {@link GroupServiceContext} needs from its group, beside the replica itself. */
interface ServiceHost extends ReplicaRunner {
    /** Returns the service, also while the log is being executed on it, or null. */
    @Nullable
    GroupService findService();

    Route getRoute();

    /** Returns true while a backlog on this node or on a backup may delay the renewals of live clients. */
    boolean mayRenewalsBeWaiting();

    /** See {@link io.viewstamp.statemachine.ServiceContext#recordRenewalDelay}. */
    void recordRenewalDelay(long delayNanos);

    /** See {@link io.viewstamp.statemachine.ServiceContext#hasRecentLoopDelay}. */
    boolean hasRecentLoopDelay();

    /** Unloads the state of a backup if its last entries have outgrown the node. */
    void followStateGrowth();
}

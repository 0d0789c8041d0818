package io.viewstamp.server.api;

import io.viewstamp.protocol.ClientRate;
import io.viewstamp.protocol.SetAsideReplica;
import io.viewstamp.server.api.DataPlane.HostedReplica;
import io.viewstamp.server.budget.MemoryLedger;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The part of the {@link DataPlane} that describes this node. */
public interface LocalReports {
    /** A current report, or null if the node has no replica of the group any more. */
    record ReplicaChange(long groupId, @Nullable HostedReplica replica) {}

    /** Collects a current report of every local replica, tombstones included. */
    void collectReports(Consumer<List<HostedReplica>> callback);

    /** Collects those of {@code groupIds} only. */
    void collectReports(Set<Long> groupIds, Consumer<List<HostedReplica>> callback);

    /**
     * Collects a limited number of the reports that may have changed since an earlier call. Only the manager may call it.
     * Those of each loop go to {@code onChanges} on arrival, and so stay in order with {@link ControlPlane#onReplicaChanged}.
     */
    void collectChanges(Consumer<List<ReplicaChange>> onChanges, Runnable onDone);

    /** Collects the replicas that {@link LocalGroups#setGroupAside} has kept. */
    void collectSetAsideReplicas(Consumer<List<SetAsideReplica>> callback);

    /** Returns the accounts of this node's memory and disk, and the reports of other nodes. */
    MemoryLedger getLedger();

    /** Returns the client connections with the highest recent request rates, the busiest first. */
    List<ClientRate> getBusiestClients();
}

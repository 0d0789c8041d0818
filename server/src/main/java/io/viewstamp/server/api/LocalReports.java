package io.viewstamp.server.api;

import io.viewstamp.protocol.ClientRate;
import io.viewstamp.protocol.SetAsideReplica;
import io.viewstamp.server.api.DataPlane.HostedReplica;
import io.viewstamp.server.budget.MemoryLedger;
import java.util.List;
import java.util.function.Consumer;

/** The part of the {@link DataPlane} that describes this node. */
public interface LocalReports {
    /** Collects a current report of every local replica, tombstones included. */
    void collectReports(Consumer<List<HostedReplica>> callback);

    /** Collects the replicas that {@link LocalGroups#setGroupAside} has kept. */
    void collectSetAsideReplicas(Consumer<List<SetAsideReplica>> callback);

    /** Returns the accounts of this node's memory and disk, and the reports of other nodes. */
    MemoryLedger getLedger();

    /** Returns the client connections with the highest recent request rates, the busiest first. */
    List<ClientRate> getBusiestClients();
}

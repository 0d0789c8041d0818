package io.viewstamp.server.serving;

import io.viewstamp.protocol.Route;
import io.viewstamp.replication.Replica;
import io.viewstamp.statemachine.Caller;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.codec.ClientRequest;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The replica to which {@link GroupRequests} dispatches. A call that throws fails the replica instead of the caller. */
public interface ServingReplica {
    /** Returns true for a primary whose state is loaded. */
    boolean isServing();

    boolean isRunning();

    /** Requires {@link #isRunning}. Only for calls that execute no entry. */
    Replica getReplica();

    /** Is not null while {@link #isServing}. */
    @Nullable
    GroupService findService();

    boolean isAcceptingWrites();

    /** Returns true while this member expects to learn of a new primary, which may be itself. */
    boolean isBetweenPrimaries();

    /** Returns the primary if this replica is a backup that can serve clients with its help, or else null. */
    @Nullable
    String findPrimaryForForwarding();

    /** Returns true if this backup or its link to {@code primary} is sick, and the primary is healthy. */
    boolean shouldRedirectClients(String primary);

    /** Returns the other backups of {@code primary} that clients should leave. */
    List<String> listSickBackups(String primary);

    /** Returns true if this member and the other reachable ones form a quorum. */
    boolean isQuorumReachable();

    /** Returns the other reachable members. */
    List<String> listReachablePeers();

    Route getRoute();

    /** Returns false for a write that must wait. */
    boolean tryHandleRequest(ClientRequest request, Caller caller);

    /** Runs {@code action} unless the replica is stopped or its state is still being loaded. */
    void callLoadedService(Consumer<GroupService> action);

    /** Returns how long the state has been loading, or 0 if it is loaded. */
    long getLoadingNanos();

    /** Makes a backup check that its primary still responds. */
    void probePrimary();

    /** Gives the group a tick soon, because an event may have started one of its timers. */
    void wake();
}

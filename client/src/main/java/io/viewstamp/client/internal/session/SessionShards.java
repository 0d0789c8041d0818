package io.viewstamp.client.internal.session;

import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.client.internal.concurrent.Signal;
import io.viewstamp.protocol.Grant;
import io.viewstamp.protocol.GrantsUpdate;
import io.viewstamp.protocol.ReplacedMembership;
import io.viewstamp.protocol.ShardLoadReport;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The shard memberships of one session, as that session drives them. Confined to the loop, except where stated. */
public interface SessionShards {
    /** Callable from any thread. */
    CompletableFuture<ShardMembership> joinShardSet(
            String shardSet, int shardCount, String workerName, ShardOptions options, ShardListener listener);

    boolean hasMemberships();

    /** True if the session owns the shard whose election name is {@code election}. */
    public boolean hasGrant(String election);

    /** Ignores a grant that names no shard of a joined set. */
    public void onGrant(Grant grant);

    /** Applies the preparations of {@code update}, after its grants. */
    void updatePreparations(GrantsUpdate update);

    void onSessionEnded();

    /** True if a close would wait for the release of a shard. */
    boolean hasRunningGrants();

    public void onReplaced(ReplacedMembership replaced);

    /** Reports that the session resigned from the plain election {@code election} at {@code revision}. */
    public void onElectionResigned(String election, long revision);

    /** Reports each acknowledgement from a passed deadline up to and including the first timely one. */
    void onRenewedAfterDeadline();

    public void startLeave();

    /** Returns the shard loads for the next renewal. Each call continues where the last one has ended. */
    List<ShardLoadReport> takeLoadReports();

    /** True if further loads follow those that {@link #takeLoadReports} has last returned. */
    boolean hasUnsentLoads();

    /** Returns a signal that fires once every present grant is released by its listener or has timed out. */
    public Signal createStoppedSignal();

    /** Returns a signal that fires when a hung callback next blocks the release of a present grant. */
    Signal createHangSignal();

    /** True while a shard callback of this session starts a blocking call. Callable from any thread. */
    public boolean isCallbackBlocking();
}

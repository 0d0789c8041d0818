package io.viewstamp.client.internal.worker;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.client.FencingToken;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.client.internal.session.DefaultSession;
import io.viewstamp.protocol.Grant;
import io.viewstamp.protocol.GrantsUpdate;
import io.viewstamp.protocol.PreparationList;

/**
 * Takes one shard through a preparation, a grant, a release and a leave in an offline session, before a client's first join. A deployed
 * process runs that code once, while its shards have no owner, and loading and linking it there takes far longer than
 * the handoff. See journal/decisions/shard-handoff.md.
 */
final class HandoffWarmUp implements ShardListener {
    /** No real set has this name. */
    private static final String SHARD_SET = "";

    private HandoffWarmUp() {}

    static void runOncePerClient(DefaultSession joiningSession, ShardRegistry registry) {
        if (registry.isWarmedUp) {
            return;
        }
        registry.isWarmedUp = true;
        DefaultSession session = joiningSession.createOfflineSession();
        ShardOptions options = ShardOptions.defaults().withPreparation(true);
        HandoffWarmUp listener = new HandoffWarmUp();
        DefaultShardMembership membership = new DefaultShardMembership(
                session,
                registry,
                ShardJoins.createRequest(SHARD_SET, 1, "", options, listener).build(),
                options,
                listener);
        ((ShardMemberships) session.getShards()).startMembership(SHARD_SET, membership);
        FencingToken token = FencingToken.forShard(SHARD_SET, 0, 1);
        Grant.Builder grant = Grant.newBuilder()
                .setElection(token.election())
                .setToken(token.token())
                .setKind(Grant.Kind.SHARD);
        PreparationList.Builder preparation =
                PreparationList.newBuilder().setShardSet(SHARD_SET).addShards(0).addIds(1);
        // Below feature level 5, a resignation has another command.
        dispatchUpdate(
                session, GrantsUpdate.newBuilder().addGrants(grant.clone().setReleaseRequested(true)));
        grant.setToken(token.token() + 1);
        dispatchUpdate(
                session, GrantsUpdate.newBuilder().setAcceptsResignShards(true).addPreparations(preparation));
        dispatchUpdate(session, GrantsUpdate.newBuilder().addGrants(grant).addPreparations(preparation.setIds(0, 0)));
        membership.getOwnership(0).ifPresent(Leadership::getDeadlineNanos);
        dispatchUpdate(session, GrantsUpdate.newBuilder().addGrants(grant.setReleaseRequested(true)));
        membership.createStoppedSignal().addListener(failure -> membership.startLeave());
    }

    /** Encodes and parses {@code update} first, which loads that code too. */
    private static void dispatchUpdate(DefaultSession session, GrantsUpdate.Builder update) {
        try {
            session.dispatchUpdate(GrantsUpdate.parseFrom(update.build().toByteString()));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("cannot parse update=" + update, e);
        }
    }

    @Override
    public void onAcquired(int shard, long token) {}

    @Override
    public void onReleased(int shard) {}
}

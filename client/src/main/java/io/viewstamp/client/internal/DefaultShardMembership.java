package io.viewstamp.client.internal;

import io.viewstamp.client.FencingToken;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.LossReason;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.core.Durations;
import io.viewstamp.client.spi.ClientLoop;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.Grant;
import io.viewstamp.protocol.LeaveShardSetRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * One membership in a shard set, from the join to the acknowledged leave. Each token is acted on at most once, so a
 * repeated or delayed grant cannot revive a shard that was released.
 */
final class DefaultShardMembership implements ShardMembership {
    private final DefaultSession session;
    private final Command joinCommand;
    private final String shardSet;
    private final ShardListener listener;
    private final SerialExecutor listenerExecutor;
    private final Signal joined = new Signal();
    private final Signal left = new Signal();

    /** The grants that have been handed to the application and not yet released. Read by any thread. */
    private final Map<Integer, DefaultLeadership> ownerships = new ConcurrentSkipListMap<>();

    /** Tokens that arrived while the session's deadline had passed, by shard. */
    private final NavigableMap<Integer, Long> undeliveredTokens = new TreeMap<>();

    private final Map<Integer, Long> highestTokens = new HashMap<>();

    /** Grants up to this revision belong to an earlier membership of the session. */
    private long tokenFloor;

    private int runningShardCount;
    private boolean joinSent;
    private boolean isMember;
    private boolean leaving;
    private boolean leaveSent;

    DefaultShardMembership(DefaultSession session, Command joinCommand, ShardListener listener) {
        this.session = session;
        this.joinCommand = joinCommand;
        this.shardSet = joinCommand.getJoinShardSet().getShardSet();
        this.listener = listener;
        this.listenerExecutor = session.getContext().createSerialExecutor();
    }

    @Override
    public Optional<Leadership> getOwnership(int shard) {
        return Optional.<Leadership>ofNullable(ownerships.get(shard)).filter(Leadership::isLeader);
    }

    @Override
    public List<Integer> getOwnedShards() {
        return ownerships.keySet().stream().filter(this::isOwner).toList();
    }

    @Override
    public CompletableFuture<Void> leaveAsync() {
        // The leave is queued before the losses, so that it replaces their individual resignations.
        CompletableFuture<Void> future =
                session.runWithTimeout("leaving shard set '" + shardSet + "'", this::startLeave);
        ownerships.values().forEach(ownership -> ownership.requestLoss(LossReason.RESIGNED));
        return future;
    }

    boolean isLeaving() {
        return leaving;
    }

    Signal joinAfter(@Nullable DefaultShardMembership previous) {
        if (previous == null) {
            sendJoin();
        } else {
            previous.left.addListener(failure -> {
                tokenFloor = previous.tokenFloor;
                sendJoin();
            });
        }
        return joined;
    }

    /** Ends a membership that never took effect. */
    Signal reject(Failure failure) {
        leaving = true;
        joined.fire(failure);
        left.fire(null);
        return joined;
    }

    Signal startLeave() {
        leaving = true;
        loseShards(LossReason.RESIGNED);
        sendLeaveIfStopped();
        return left;
    }

    void onGrant(int shard, Grant grant) {
        long token = grant.getToken();
        long highestToken = highestTokens.getOrDefault(shard, tokenFloor);
        if (!joinSent
                || leaving
                || token <= tokenFloor
                || token < highestToken
                || shard >= joinCommand.getJoinShardSet().getShardCount()) {
            return;
        }
        DefaultLeadership ownership = ownerships.get(shard);
        if (token > highestToken) {
            highestTokens.put(shard, token);
            undeliveredTokens.put(shard, token);
        }
        if (ownership != null && (grant.getReleaseRequested() || ownership.getToken() != token)) {
            ownership.lose(LossReason.RELEASE_REQUESTED);
        }
        if (grant.getReleaseRequested() && undeliveredTokens.remove(shard) != null) {
            session.resign(grant.getElection(), token, new Signal());
        }
        deliverGrants();
    }

    void deliverGrants() {
        while (!undeliveredTokens.isEmpty() && !leaving && session.canLead()) {
            Map.Entry<Integer, Long> grant = Objects.requireNonNull(undeliveredTokens.pollFirstEntry());
            new ShardHolder(grant.getKey(), grant.getValue()).startWork();
        }
    }

    void loseShards(LossReason reason) {
        ownerships.values().forEach(ownership -> ownership.lose(reason));
    }

    private void sendJoin() {
        if (leaving || !session.isOpen()) {
            reject(session.createEndedFailure());
            return;
        }
        joinSent = true;
        session.openGrantStream();
        session.executeUntilAnswered(
                joinCommand,
                result -> {
                    isMember = true;
                    joined.fire(null);
                    sendLeaveIfStopped();
                },
                this::reject);
    }

    private void sendLeaveIfStopped() {
        if (leaving && isMember && !leaveSent && runningShardCount == 0) {
            leaveSent = true;
            LeaveShardSetRequest.Builder request =
                    LeaveShardSetRequest.newBuilder().setShardSet(shardSet).setSession(session.getReference());
            session.releaseGrants(
                    Command.newBuilder().setLeaveShardSet(request).build(), revision -> tokenFloor = revision, left);
        }
    }

    /** Runs the listener for one grant. */
    private final class ShardHolder implements DefaultLeadership.Holder {
        private final int shard;
        private final DefaultLeadership ownership;

        /** Used only by the listener executor. */
        private boolean workStarted;

        ShardHolder(int shard, long token) {
            this.shard = shard;
            this.ownership = new DefaultLeadership(
                    session, FencingToken.forShard(shardSet, shard, token), listenerExecutor, this);
        }

        void startWork() {
            ownerships.put(shard, ownership);
            runningShardCount++;
            session.onShardStarted();
            listenerExecutor.execute(() -> {
                workStarted = ownership.isLeader();
                if (workStarted
                        && !SerialExecutor.runListener(() -> listener.onAcquired(shard, ownership.getToken()))) {
                    // Delayed, because the set is likely to grant the shard to this worker again.
                    ClientLoop loop = session.getContext().getCore().getLoop();
                    loop.execute(
                            () -> loop.schedule(() -> ownership.lose(LossReason.RESIGNED), Durations.SECOND_NANOS));
                }
            });
        }

        @Override
        public void stopWork() {
            if (workStarted) {
                listener.onReleased(shard);
            }
        }

        @Override
        public void release(Signal released) {
            ownerships.remove(shard, ownership);
            runningShardCount--;
            if (leaving) {
                left.addListener(released::fire);
                sendLeaveIfStopped();
            } else {
                session.resign(ownership.getFencingToken().election(), ownership.getToken(), released);
            }
            session.onShardStopped();
        }

        @Override
        public boolean resignsImmediately() {
            return false;
        }
    }
}

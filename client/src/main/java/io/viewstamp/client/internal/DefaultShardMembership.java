package io.viewstamp.client.internal;

import io.viewstamp.client.FencingToken;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.LossReason;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.client.core.Durations;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.Grant;
import io.viewstamp.protocol.LeaveShardSetRequest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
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
    private final ShardRegistry.SetId setId;
    private final ShardOptions options;
    private final Signal joined = new Signal();
    private final Signal left = new Signal();

    /** The grants that have been handed to the application and not yet released. */
    private final Set<ShardHolder> runningHolders = new LinkedHashSet<>();

    /** The latest of those for each shard. Read by any thread. */
    private final Map<Integer, ShardHolder> holders = new ConcurrentSkipListMap<>();

    /** Tokens that arrived while the session's deadline had passed, by shard. */
    private final NavigableMap<Integer, Long> undeliveredTokens = new TreeMap<>();

    private final Map<Integer, Long> highestTokens = new HashMap<>();

    /** Grants up to this revision belong to an earlier membership of the session. */
    private long tokenFloor;

    /** Fires when the shards of the session's earlier memberships in this set have stopped. */
    private Signal previousStopped = Signal.allOf(List.of());

    private boolean joinSent;
    private boolean isMember;
    private boolean leaving;
    private boolean leaveSent;

    DefaultShardMembership(DefaultSession session, Command joinCommand, ShardOptions options, ShardListener listener) {
        checkListener(listener);
        this.session = session;
        this.joinCommand = joinCommand;
        this.shardSet = joinCommand.getJoinShardSet().getShardSet();
        this.listener = listener;
        this.setId = new ShardRegistry.SetId(session.getNamespace().getChannel().getName(), shardSet);
        this.options = options;
    }

    @Override
    public Optional<Leadership> getOwnership(int shard) {
        return Optional.ofNullable(holders.get(shard))
                .filter(ShardHolder::isOwner)
                .map(ShardHolder::getOwnership);
    }

    @Override
    public List<Integer> getOwnedShards() {
        return holders.keySet().stream().filter(this::isOwner).toList();
    }

    @Override
    public CompletableFuture<Void> leaveAsync() {
        // The leave is queued before the losses, so that it replaces their individual resignations.
        CompletableFuture<Void> future = session.getContext()
                .runRelease(
                        "leaving shard set '" + shardSet + "'",
                        session.getNamespace().getTimeoutNanos(),
                        this::startLeave,
                        this::createStoppedSignal);
        holders.values().forEach(holder -> holder.getOwnership().requestLoss(LossReason.RESIGNED));
        return future;
    }

    DefaultSession getSession() {
        return session;
    }

    ShardRegistry.SetId getSetId() {
        return setId;
    }

    ShardOptions getOptions() {
        return options;
    }

    ShardListener getListener() {
        return listener;
    }

    /** True if the callbacks of both memberships may act on the same state of the application. */
    @SuppressWarnings("ReferenceEquality") // Two equal listeners can be different workers.
    boolean isSameWorker(DefaultShardMembership other) {
        return listener == other.listener
                || joinCommand
                        .getJoinShardSet()
                        .getValue()
                        .equals(other.joinCommand.getJoinShardSet().getValue());
    }

    /** Returns a signal that fires once every present grant is released by the listener or has timed out. */
    Signal createStoppedSignal() {
        return Signal.allOf(Stream.concat(
                        Stream.of(previousStopped), runningHolders.stream().map(ShardHolder::getStopped))
                .toList());
    }

    /** Gives up a shard on which work cannot start. */
    void declineShard(ShardHolder holder) {
        // Delayed, because the set is likely to grant the shard to this worker again.
        session.getContext()
                .getCore()
                .getLoop()
                .schedule(() -> holder.getOwnership().lose(LossReason.RESIGNED), Durations.SECOND_NANOS);
    }

    /** Ends a grant whose work has stopped, and fires {@code released} when the cluster has confirmed that. */
    void releaseShard(ShardHolder holder, Signal released) {
        holders.remove(holder.getShard(), holder);
        runningHolders.remove(holder);
        if (leaving) {
            left.addListener(released::fire);
            sendLeaveIfStopped();
        } else {
            FencingToken token = holder.getOwnership().getFencingToken();
            session.resign(token.election(), token.token(), released);
        }
    }

    boolean isLeaving() {
        return leaving;
    }

    Signal joinAfter(@Nullable DefaultShardMembership previous) {
        if (previous == null) {
            sendJoin();
        } else {
            previousStopped = previous.createStoppedSignal();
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
        ShardHolder holder = holders.get(shard);
        DefaultLeadership ownership = holder == null ? null : holder.getOwnership();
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
            ShardHolder holder = new ShardHolder(this, grant.getKey(), grant.getValue());
            holders.put(grant.getKey(), holder);
            runningHolders.add(holder);
            holder.startWork();
        }
    }

    void loseShards(LossReason reason) {
        holders.values().forEach(holder -> holder.getOwnership().lose(reason));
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
        if (leaving && isMember && !leaveSent && runningHolders.isEmpty()) {
            leaveSent = true;
            LeaveShardSetRequest.Builder request =
                    LeaveShardSetRequest.newBuilder().setShardSet(shardSet).setSession(session.getReference());
            session.releaseGrants(
                    Command.newBuilder().setLeaveShardSet(request).build(), revision -> tokenFloor = revision, left);
        }
    }

    /** Both forms of onReleased have a default, so the compiler cannot require one. */
    private static void checkListener(ShardListener listener) {
        if (Arrays.stream(listener.getClass().getMethods())
                        .filter(method -> method.getName().equals("onReleased")
                                && method.getDeclaringClass() == ShardListener.class)
                        .count()
                == 2) {
            throw new IllegalArgumentException(
                    "listener=" + listener.getClass().getName() + " implements neither onReleased method");
        }
    }
}

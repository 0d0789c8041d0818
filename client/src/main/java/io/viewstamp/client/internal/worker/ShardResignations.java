package io.viewstamp.client.internal.worker;

import io.viewstamp.client.FencingToken;
import io.viewstamp.client.internal.concurrent.Signal;
import io.viewstamp.client.internal.session.DefaultSession;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.ResignRequest;
import io.viewstamp.protocol.ResignShardsRequest;
import io.viewstamp.protocol.ShardResignReason;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sends the resignations of one membership, in as few log entries as possible. Confined to the loop. */
final class ShardResignations {
    /** With two, a release seldom waits for a round trip, and the commands of a worker still cannot fill a node's queue. */
    private static final int MAX_COMMANDS_IN_FLIGHT = 2;

    /** {@code released} fires once the grant is certain to have ended. */
    record Resignation(int shard, long token, ShardResignReason reason, Signal released) {}

    private final DefaultSession session;
    private final String shardSet;
    private final ArrayDeque<Resignation> queue = new ArrayDeque<>(0);

    /** By shard. Each would cause a new grant, which the worker cannot use until its renewals are timely. */
    private final Map<Integer, Resignation> deferred = new LinkedHashMap<>(0);

    private int inFlightCount;
    private boolean isFlushScheduled;

    ShardResignations(DefaultSession session, String shardSet) {
        this.session = session;
        this.shardSet = shardSet;
    }

    void send(Resignation resignation) {
        if (session.acceptsResignShards()) {
            queue.add(resignation);
            scheduleFlush();
        } else {
            sendSingle(resignation);
        }
    }

    void defer(Resignation resignation) {
        sendDeferred(resignation.shard());
        deferred.put(resignation.shard(), resignation);
    }

    boolean isDeferred(int shard) {
        return deferred.containsKey(shard);
    }

    void sendDeferred(int shard) {
        Resignation resignation = deferred.remove(shard);
        if (resignation != null) {
            send(resignation);
        }
    }

    /** Sends all deferred resignations with {@code reason}, and returns a signal that fires when their grants have ended. */
    Signal sendAllDeferred(ShardResignReason reason) {
        List<Resignation> resignations = List.copyOf(deferred.values());
        deferred.clear();
        for (Resignation resignation : resignations) {
            send(new Resignation(resignation.shard(), resignation.token(), reason, resignation.released()));
        }
        return Signal.allOf(resignations.stream().map(Resignation::released).toList());
    }

    boolean hasDeferred() {
        return !deferred.isEmpty();
    }

    private void sendSingle(Resignation resignation) {
        ResignRequest.Builder request = ResignRequest.newBuilder()
                .setElection(FencingToken.forShard(shardSet, resignation.shard(), resignation.token())
                        .election())
                .setSession(session.getReference())
                .setToken(resignation.token())
                .setReason(resignation.reason());
        session.releaseGrants(Command.newBuilder().setResign(request).build(), revision -> {}, resignation.released());
    }

    /** The task follows those of the other releases that have finished by now. */
    private void scheduleFlush() {
        if (!isFlushScheduled && !queue.isEmpty() && inFlightCount < MAX_COMMANDS_IN_FLIGHT) {
            isFlushScheduled = true;
            session.getContext().runOnLoop(this::flushQueue);
        }
    }

    private void flushQueue() {
        isFlushScheduled = false;
        ResignShardsRequest.Builder request =
                ResignShardsRequest.newBuilder().setShardSet(shardSet).setSession(session.getReference());
        Signal confirmed = new Signal();
        while (!queue.isEmpty() && request.getShardsCount() < Limits.MAX_RESIGNED_SHARDS) {
            Resignation resignation = queue.remove();
            request.addShards(resignation.shard())
                    .addTokens(resignation.token())
                    .addReasons(resignation.reason());
            confirmed.addListener(resignation.released()::fire);
        }
        inFlightCount++;
        confirmed.addListener(failure -> {
            inFlightCount--;
            scheduleFlush();
        });
        session.releaseGrants(Command.newBuilder().setResignShards(request).build(), revision -> {}, confirmed);
        scheduleFlush();
    }
}

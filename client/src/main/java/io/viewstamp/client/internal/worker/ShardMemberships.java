package io.viewstamp.client.internal.worker;

import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.client.core.runtime.Failures;
import io.viewstamp.client.internal.concurrent.ClientFuture;
import io.viewstamp.client.internal.concurrent.Signal;
import io.viewstamp.client.internal.concurrent.VoidFuture;
import io.viewstamp.client.internal.session.DefaultSession;
import io.viewstamp.client.internal.session.SessionShards;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Grant;
import io.viewstamp.protocol.GrantsUpdate;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.PreparationList;
import io.viewstamp.protocol.ReplacedMembership;
import io.viewstamp.protocol.ShardLoadReport;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The shard memberships of one session, by set. Routes the session's grants to them. */
public final class ShardMemberships implements SessionShards {
    private record NamedShard(DefaultShardMembership membership, int index) {}

    private static final Pattern SHARD_INDEX = Pattern.compile("0|[1-9][0-9]{0,8}");

    private final DefaultSession session;
    private final ShardRegistry registry;

    /** By set, the membership that the cluster knows. It stays after its leave, until the next one sends its join. */
    private final Map<String, DefaultShardMembership> memberships = new LinkedHashMap<>();

    /** By set, the membership of the last join. It waits until the earlier ones have left. */
    private final Map<String, DefaultShardMembership> latestMemberships = new HashMap<>();

    private final LoadCursor loadCursor = new LoadCursor();

    public ShardMemberships(DefaultSession session, ShardRegistry registry) {
        this.session = session;
        this.registry = registry;
    }

    @Override
    public CompletableFuture<ShardMembership> joinShardSet(
            String shardSet, int shardCount, String workerName, ShardOptions options, ShardListener listener) {
        ShardJoins.checkListener(listener);
        JoinShardSetRequest join = ShardJoins.createRequest(shardSet, shardCount, workerName, options, listener)
                .setSession(session.getReference())
                .build();
        DefaultShardMembership membership = new DefaultShardMembership(session, registry, join, options, listener);
        VoidFuture joined = session.runWithTimeout("joining shard set '" + shardSet + "'", () -> {
            HandoffWarmUp.runOncePerClient(session, registry);
            return startMembership(shardSet, membership);
        });
        ClientFuture<ShardMembership> future =
                (ClientFuture<ShardMembership>) joined.<ShardMembership>thenApply(unused -> membership);
        future.runOnFailure(() -> session.getContext().runOnLoop(membership::abandonJoin));
        return future;
    }

    @Override
    public boolean hasMemberships() {
        return !memberships.isEmpty();
    }

    @Override
    public boolean hasGrant(String election) {
        NamedShard shard = findShard(election);
        return shard != null && shard.membership().hasGrant(shard.index());
    }

    @Override
    public void onGrant(Grant grant) {
        NamedShard shard = findShard(grant.getElection());
        if (shard != null) {
            shard.membership().onGrant(shard.index(), grant);
        }
    }

    @Override
    public void updatePreparations(GrantsUpdate update) {
        boolean isComplete = update.getListsAllPreparations();
        Map<String, DefaultShardMembership> unlisted = new LinkedHashMap<>(isComplete ? memberships : Map.of());
        for (PreparationList list : update.getPreparationsList()) {
            DefaultShardMembership membership = memberships.get(list.getShardSet());
            if (membership != null) {
                membership.updatePreparations(list, isComplete);
                unlisted.remove(list.getShardSet());
            }
        }
        unlisted.values().forEach(membership -> membership.getPreparations().endPreparations());
    }

    @Override
    public void onSessionEnded() {
        List.copyOf(memberships.values()).forEach(DefaultShardMembership::onSessionEnded);
    }

    @Override
    public boolean hasRunningGrants() {
        return memberships.values().stream().anyMatch(DefaultShardMembership::hasRunningGrants);
    }

    @Override
    public void onReplaced(ReplacedMembership replaced) {
        DefaultShardMembership membership = memberships.get(replaced.getShardSet());
        if (membership != null) {
            membership.onReplaced(replaced.getMemberId());
        }
    }

    @Override
    public void onElectionResigned(String election, long revision) {
        NamedShard shard = findShard(election);
        if (shard != null) {
            shard.membership().onElectionResigned(shard.index(), revision);
        }
    }

    @Override
    public void onRenewedAfterDeadline() {
        List.copyOf(memberships.values()).forEach(DefaultShardMembership::onRenewedAfterDeadline);
    }

    @Override
    public void startLeave() {
        List.copyOf(memberships.values()).forEach(DefaultShardMembership::startLeave);
    }

    @Override
    public List<ShardLoadReport> takeLoadReports() {
        return loadCursor.takeReports(memberships.values());
    }

    @Override
    public boolean hasUnsentLoads() {
        return loadCursor.hasUnsentLoads();
    }

    @Override
    public Signal createStoppedSignal() {
        return Signal.allOf(memberships.values().stream()
                .map(DefaultShardMembership::createStoppedSignal)
                .toList());
    }

    @Override
    public boolean isCallbackBlocking() {
        return ShardCallbackQueue.isCallbackBlocking(this::isOfSession);
    }

    @Override
    public Signal createHangSignal() {
        return registry.createHangSignal(this::isOfSession);
    }

    private boolean isOfSession(DefaultShardMembership membership) {
        return session.equals(membership.getSession());
    }

    Signal startMembership(String shardSet, DefaultShardMembership membership) {
        Failure invalidName = membership.checkNames();
        if (invalidName != null) {
            return membership.reject(invalidName);
        }
        DefaultShardMembership previous = latestMemberships.get(shardSet);
        if (previous != null && !previous.isLeaving()) {
            return membership.reject(Failures.create(
                    FailureCode.ALREADY_EXISTS,
                    "session " + session.getId() + " is already a member of shard set '" + shardSet + "'"));
        }
        latestMemberships.put(shardSet, membership);
        return membership.joinAfter(previous, () -> memberships.put(shardSet, membership));
    }

    /** Returns the shard of a joined set that has, or after a resize could have, the name {@code election}. */
    private @Nullable NamedShard findShard(String election) {
        int slashIndex = election.lastIndexOf('/');
        String shardText = election.substring(slashIndex + 1);
        DefaultShardMembership membership = slashIndex < 0 ? null : memberships.get(election.substring(0, slashIndex));
        if (membership == null || !SHARD_INDEX.matcher(shardText).matches()) {
            return null;
        }
        int index = Integer.parseInt(shardText);
        return index < Limits.MAX_SHARD_COUNT ? new NamedShard(membership, index) : null;
    }
}

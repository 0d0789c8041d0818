package io.viewstamp.testkit.promises;

import io.viewstamp.client.Leadership;
import io.viewstamp.client.Session;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.client.ShardOwner;
import io.viewstamp.client.ShardOwners;
import io.viewstamp.client.ShardSetAdmin;
import io.viewstamp.client.ShardSetConfiguration;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.testkit.cluster.LocalCluster;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One operation on a new shard set, whose workers have clients of their own. All grants are recorded for the checks of
 * exclusion and fencing. The operation's result is checked unless a fault has cost a worker its grants.
 */
final class ShardScenario {
    static final List<Promise> PROMISES = List.of(
            Promise.SHARD_TAKEOVER,
            Promise.SHARD_RELEASE_TIMEOUT,
            Promise.SHARD_EVICTION,
            Promise.SHARD_PINNING,
            Promise.SHARD_RESIZING,
            Promise.SHARD_RESERVATION,
            Promise.SHARD_CAPACITY,
            Promise.SHARD_LOADS,
            Promise.SHARD_KEY_HASHING,
            Promise.SHARD_ACQUISITION_FAILURE,
            Promise.SHARD_PREPARATION,
            Promise.SHARD_PREPARATION_FAILURE,
            Promise.SHARD_STANDBYS);

    /** No fault outlasts these timeouts, so none ends a wait that a check relies on. */
    private static final ShardOptions PREPARING = ShardOptions.defaults()
            .withPreparation(true)
            .withPreparationTimeout(Duration.ofHours(1))
            .withLeaveTimeout(Duration.ofHours(1));

    /** Outlasts most faults, so that an operation has to complete across them. */
    static final Duration LONG_TTL = Duration.ofSeconds(30);

    private static final Duration RELEASE_TIMEOUT = Duration.ofMillis(500);
    private static final int SHARD_COUNT = 6;

    private record Member(
            ShardMembership membership, RecordingShardListener listener, Duration ttl, ServiceProbe probe) {
        Map<Integer, Long> getTokens() {
            Map<Integer, Long> tokens = new TreeMap<>();
            for (int shard : membership.getOwnedShards()) {
                membership.getOwnership(shard).ifPresent(grant -> tokens.put(shard, grant.getToken()));
            }
            return tokens;
        }

        int countShards() {
            return membership.getOwnedShards().size();
        }
    }

    private final RunRecord record;
    private final LocalCluster cluster;
    private final Promise promise;
    private final Duration ttl;
    private final Random random;
    private final String shardSet;
    private final ShardSetAdmin admin;

    /** The members whose sessions must last for the result to be checked. */
    private final List<Member> members = new ArrayList<>();

    private final Deque<Runnable> cleanups = new ArrayDeque<>();
    private volatile @Nullable ShardOwners observedOwners;

    ShardScenario(RunRecord record, LocalCluster cluster, Promise promise, Duration ttl, Random random) {
        this.record = record;
        this.cluster = cluster;
        this.promise = promise;
        this.ttl = ttl;
        this.random = random;
        this.shardSet = promise.getId() + record.createId();
        this.admin = cluster.getClient().getNamespace(TestCluster.WIDE).getShardSetAdmin(shardSet);
    }

    /**
     * Throws a {@link ViewstampException} if a fault prevents the check.
     *
     * @param beforeOperation runs once the first two workers share the set
     */
    void runScenario(Runnable beforeOperation) {
        try {
            cleanups.push(
                    connectClient().getNamespace().observeShardSet(shardSet, owners -> observedOwners = owners)::close);
            Member first = joinSet("a", ttl, promise == Promise.SHARD_STANDBYS ? PREPARING : ShardOptions.defaults());
            Member second = joinSet(
                    "b",
                    promise == Promise.SHARD_EVICTION ? ElectionWorkload.TTL : ttl,
                    switch (promise) {
                        case SHARD_RELEASE_TIMEOUT -> ShardOptions.defaults().withReleaseTimeout(RELEASE_TIMEOUT);
                        case SHARD_RESERVATION -> ShardOptions.defaults().withRejoinTimeout(Duration.ofHours(1));
                        case SHARD_STANDBYS -> PREPARING;
                        default -> ShardOptions.defaults();
                    });
            expectCondition(
                    Promise.ALL_SHARDS_OWNED,
                    "an even split",
                    () -> first.countShards() == SHARD_COUNT / 2 && second.countShards() == SHARD_COUNT / 2);
            beforeOperation.run();
            switch (promise) {
                case SHARD_TAKEOVER -> checkTakeover(first, second);
                case SHARD_RELEASE_TIMEOUT -> checkReleaseTimeout(first, second);
                case SHARD_EVICTION -> checkEviction(first, second);
                case SHARD_PINNING -> checkPinning(second);
                case SHARD_RESIZING -> checkResizing();
                case SHARD_RESERVATION -> checkReservation(first, second);
                case SHARD_CAPACITY -> checkCapacity();
                case SHARD_LOADS -> checkLoads();
                case SHARD_KEY_HASHING -> checkKeyHashing();
                case SHARD_ACQUISITION_FAILURE -> checkAcquisitionFailure(first, second);
                case SHARD_PREPARATION -> checkPreparation();
                case SHARD_PREPARATION_FAILURE -> checkPreparationFailure(second);
                case SHARD_STANDBYS -> checkStandbys(first, second);
                default -> throw new IllegalArgumentException("promise=" + promise + " has no shard scenario");
            }
            expectCondition(
                    Promise.SHARD_OBSERVATIONS,
                    "the observer has the owners' tokens",
                    () -> getObservedTokens().equals(getOwnedTokens()));
        } finally {
            cleanups.forEach(Runnable::run);
        }
    }

    private void checkTakeover(Member bystander, Member predecessor) {
        Map<Integer, Long> bystanderTokens = bystander.getTokens();
        List<Integer> shards = predecessor.membership().getOwnedShards();
        Member successor = joinSet("b", ttl, ShardOptions.defaults());
        expectCondition(
                promise,
                "only the predecessor's shards moved, and it was told",
                () -> successor.membership().getOwnedShards().equals(shards)
                        && predecessor.listener().isReplaced()
                        && bystander.getTokens().equals(bystanderTokens));
    }

    private void checkReleaseTimeout(Member healthy, Member hung) {
        hung.listener().blockReleases(RELEASE_TIMEOUT);
        applyChange(() -> admin.drainWorker("b"));
        expectCondition(promise, "the hung worker's shards moved", () -> healthy.countShards() == SHARD_COUNT);
        applyChange(() -> admin.resumeWorker("b"));
        hung.listener().unblockReleases();
        expectCondition(
                promise,
                "the worker got shards once its callbacks had returned",
                () -> hung.countShards() == SHARD_COUNT / 2);
    }

    private void checkEviction(Member remaining, Member evicted) {
        members.remove(evicted);
        evicted.listener().expectRevocation();
        admin.evictWorker("b");
        expectCondition(promise, "the evicted worker's shards moved", () -> {
            evicted.listener().sampleOwnership(evicted.membership());
            return remaining.countShards() == SHARD_COUNT;
        });
    }

    private void checkPinning(Member target) {
        int pinCount = SHARD_COUNT - 2;
        IntStream.range(0, pinCount).forEach(shard -> applyChange(() -> admin.pinShard(shard, "b")));
        expectCondition(
                promise,
                "the pinned shards moved",
                () -> IntStream.range(0, pinCount).allMatch(target.membership()::isOwner));
        Map<Integer, Long> pinnedTokens = new TreeMap<>(target.getTokens()).headMap(pinCount);
        Member added = joinSet("c", ttl, ShardOptions.defaults());
        expectCondition(
                promise,
                "balancing left the pinned shards",
                () -> added.countShards() > 0 && target.getTokens().equals(pinnedTokens));
        IntStream.range(0, pinCount).forEach(shard -> applyChange(() -> admin.unpinShard(shard)));
        expectCondition(
                promise,
                "unpinned shards were balanced",
                () -> members.stream().allMatch(member -> member.countShards() == SHARD_COUNT / 3));
    }

    /** Grows without waiting for the releases of the shrink, which is when a shard could get a second owner. */
    private void checkResizing() {
        int finalCount = 1 + random.nextInt(2 * SHARD_COUNT);
        for (int shardCount : List.of(1, 2 * SHARD_COUNT, finalCount)) {
            applyChange(() -> admin.resize(shardCount));
        }
        List<Integer> shards = IntStream.range(0, finalCount).boxed().toList();
        expectCondition(
                promise,
                "exactly the shards of the new count are owned",
                () -> List.copyOf(getOwnedTokens().keySet()).equals(shards));
    }

    private void checkReservation(Member bystander, Member stopped) {
        Map<Integer, Long> bystanderTokens = bystander.getTokens();
        List<Integer> shards = stopped.membership().getOwnedShards();
        stopped.membership().leave();
        Workers.sleepMillis(random.nextInt(2000));
        boolean isReserved = bystander.getTokens().equals(bystanderTokens);
        Member restarted = joinSet("b", ttl, ShardOptions.defaults());
        expectCondition(
                promise,
                "the shards stayed reserved until their worker returned",
                () -> restarted.membership().getOwnedShards().equals(shards)
                        && bystander.getTokens().equals(bystanderTokens)
                        && isReserved);
    }

    private void checkCapacity() {
        Member weighted = joinSet("c", ttl, ShardOptions.defaults().withWeight(SHARD_COUNT - 2));
        expectCondition(promise, "the shards followed the weights", () -> weighted.countShards() == SHARD_COUNT - 2);
        Member limited =
                joinSet("d", ttl, ShardOptions.defaults().withWeight(100).withMaxShards(1));
        List.of("a", "b", "c").forEach(worker -> applyChange(() -> admin.drainWorker(worker)));
        expectCondition(
                promise,
                "the only active worker owns its maximum of one shard",
                () -> limited.countShards() == 1 && getOwnedTokens().size() == 1);
    }

    private void checkLoads() {
        expectCondition(promise, "the oversized shard got a worker to itself", () -> {
            for (int shard = 0; shard < SHARD_COUNT; shard++) {
                for (Member member : members) {
                    member.membership().reportLoad(shard, shard == 0 ? 100 : 1);
                }
            }
            return getOwnedTokens().size() == SHARD_COUNT
                    && members.stream()
                            .anyMatch(member ->
                                    member.membership().getOwnedShards().equals(List.of(0)));
        });
    }

    private void checkKeyHashing() {
        joinSet("c", ttl, ShardOptions.defaults().withKeyHashing(true));
        expectCondition(promise, "the set refused another count", () -> {
            try {
                admin.resize(2 * SHARD_COUNT);
                return false;
            } catch (ViewstampException e) {
                return e.getCode() == FailureCode.FAILED_PRECONDITION;
            }
        });
    }

    private void checkAcquisitionFailure(Member healthy, Member failing) {
        failing.listener().failAcquisitionsFrom(SHARD_COUNT);
        applyChange(() -> admin.resize(2 * SHARD_COUNT));
        expectCondition(
                promise,
                "the shards whose onAcquired threw went to the other worker",
                () -> failing.listener().hasFailedAcquisition()
                        && IntStream.range(SHARD_COUNT, 2 * SHARD_COUNT).allMatch(healthy.membership()::isOwner));
    }

    private void checkPreparation() {
        Map<Integer, Long> tokens = getOwnedTokens();
        applyChange(() -> admin.configure(ShardSetConfiguration.empty().withMaxMoves(1)));
        CompletableFuture<Void> warmUp = new CompletableFuture<>();
        Member added = joinSet("c", ttl, PREPARING, warmUp);
        expectCondition(promise, "a preparation started", () -> added.listener().countPreparations() > 0);
        Workers.sleepMillis(random.nextInt(2000));
        boolean hasWaited = getOwnedTokens().equals(tokens) && added.listener().countPreparations() == 1;
        warmUp.complete(null);
        expectCondition(
                promise,
                "the shards moved one at a time, each after its preparation",
                () -> added.countShards() == SHARD_COUNT / 3
                        && added.listener().getUnpreparedGrantCount() == 0
                        && hasWaited);

        CompletableFuture<Void> successorWarmUp = new CompletableFuture<>();
        Map<Integer, Long> leavingTokens = added.getTokens();
        Member successor = joinSet("c", ttl, PREPARING, successorWarmUp);
        var _ = added.membership().leaveAsync();
        Workers.sleepMillis(random.nextInt(2000));
        boolean hasServed = added.getTokens().equals(leavingTokens);
        successorWarmUp.complete(null);
        expectCondition(
                promise,
                "the leaving worker served until its successor had prepared",
                () -> successor.getTokens().keySet().equals(leavingTokens.keySet())
                        && successor.listener().getUnpreparedGrantCount() == 0
                        && hasServed);
    }

    private void checkPreparationFailure(Member predecessor) {
        Map<Integer, Long> tokens = getOwnedTokens();
        for (String instanceId : List.of("b", "c")) {
            Member broken = joinSet(
                    instanceId,
                    ttl,
                    PREPARING,
                    CompletableFuture.failedFuture(new IllegalStateException("injected failure of a preparation")));
            expectCondition(
                    promise, "a preparation failed", () -> broken.listener().getDiscardCount() > 0);
            broken.membership().leave();
        }
        Workers.sleepMillis(random.nextInt(2000));
        boolean hasMoved =
                !getOwnedTokens().equals(tokens) || predecessor.listener().isReplaced();
        expectCondition(promise, "the owners kept their shards", () -> !hasMoved);
    }

    private void checkStandbys(Member standby, Member failing) {
        applyChange(() -> admin.configure(ShardSetConfiguration.empty().withStandbyCount(1)));
        expectCondition(
                promise,
                "every shard has a complete standby",
                () -> cluster.getClient().getNamespace(TestCluster.WIDE).getShardSet(shardSet).getMembersList().stream()
                        .allMatch(member -> member.getStandbyShardCount() == SHARD_COUNT / 2));
        // Without standbys this worker would get the shards, because it has none.
        Member idle = joinSet("c", ttl, PREPARING.withVersion("other"), new CompletableFuture<>());
        int unpreparedCount = standby.listener().getUnpreparedGrantCount();
        var _ = failing.membership().leaveAfterFailureAsync();
        expectCondition(
                promise,
                "the failed worker's shards went to their standby",
                () -> standby.countShards() == SHARD_COUNT
                        && standby.listener().getUnpreparedGrantCount() == unpreparedCount
                        && idle.listener().getUnpreparedGrantCount() == 0);
    }

    private RecordingNamespace connectClient() {
        String label = PromiseRun.CLIENT_NAMES.get(random.nextInt(PromiseRun.CLIENT_NAMES.size()));
        ViewstampClient client = cluster.newProxiedClientBuilder(label).build();
        cleanups.push(client::close);
        return new RecordingNamespace(record, label + record.createId(), client.getNamespace(TestCluster.WIDE));
    }

    /** The worker prepares only if {@code options} say so, and then at once. */
    private Member joinSet(String instanceId, Duration sessionTtl, ShardOptions options) {
        return joinSet(
                instanceId,
                sessionTtl,
                options.withPreparation(options.getPreparation().orElse(false)),
                CompletableFuture.completedFuture(null));
    }

    private Member joinSet(
            String instanceId, Duration sessionTtl, ShardOptions options, CompletableFuture<Void> warmUp) {
        RecordingNamespace namespace = connectClient();
        ServiceProbe probe = new ServiceProbe();
        probe.startWrites(namespace.getNamespace());
        cleanups.push(probe::stopWrites);
        Session session = namespace.getNamespace().openSession(sessionTtl);
        Leadership witness = session.campaign("witness-" + session.getId(), "");
        String name = namespace.getClientName();
        RecordingShardListener listener =
                new RecordingShardListener(record, namespace, shardSet, name, witness, warmUp);
        cleanups.push(listener::unblockReleases);
        members.add(new Member(
                session.joinShardSet(shardSet, SHARD_COUNT, name, options.withInstanceId(instanceId), listener),
                listener,
                sessionTtl,
                probe));
        ShardMembership membership = members.getLast().membership();
        if (options.getLeaveTimeout().isPresent()) {
            // The close of the client would wait for successors that may never prepare.
            cleanups.push(() -> {
                var _ = membership.leaveAfterFailureAsync();
            });
        }
        return members.getLast();
    }

    private Map<Integer, Long> getOwnedTokens() {
        Map<Integer, Long> tokens = new TreeMap<>();
        members.forEach(member -> tokens.putAll(member.getTokens()));
        return tokens;
    }

    private Map<Integer, Long> getObservedTokens() {
        ShardOwners owners = observedOwners;
        Map<Integer, Long> tokens = new TreeMap<>();
        for (int shard = 0; owners != null && shard < 2 * SHARD_COUNT; shard++) {
            ShardOwner owner = owners.getOwner(shard).orElse(null);
            if (owner != null) {
                tokens.put(shard, owner.token());
            }
        }
        return tokens;
    }

    /** Repeats an idempotent command until it is confirmed. */
    private void applyChange(Runnable change) {
        expectCondition(Promise.AUTOMATIC_RECOVERY, "an operator's command succeeded", () -> {
            change.run();
            return true;
        });
    }

    /** Waits for {@code condition} and records whether it came true. Throws if a member has lost its grants. */
    private void expectCondition(Promise checked, String description, BooleanSupplier condition) {
        boolean isMet = Workers.waitUntil(() -> {
            members.forEach(member -> member.listener().sampleOwnership(member.membership()));
            return hasLostSession() || condition.getAsBoolean();
        });
        if (hasLostSession()) {
            members.stream()
                    .filter(member -> member.listener().hasLostSession())
                    .forEach(this::checkLossIsExplained);
            throw ViewstampException.of(FailureCode.UNAVAILABLE, "a worker of " + shardSet + " has lost its grants");
        }
        record.addObservation(checked, description + " in " + shardSet, true, isMet);
    }

    private void checkLossIsExplained(Member member) {
        Duration gap = member.probe().getLongestGap();
        record.addObservation(
                Promise.SESSIONS_SURVIVE_OUTAGES,
                "an interruption of " + gap + " explains the loss of a session with ttl=" + member.ttl() + " in "
                        + shardSet,
                true,
                gap.compareTo(member.ttl().dividedBy(4)) >= 0);
    }

    private boolean hasLostSession() {
        return members.stream().anyMatch(member -> member.listener().hasLostSession());
    }
}

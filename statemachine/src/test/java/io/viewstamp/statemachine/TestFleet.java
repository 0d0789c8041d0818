package io.viewstamp.statemachine;

import static io.viewstamp.statemachine.Requests.closeSession;
import static io.viewstamp.statemachine.Requests.leaveShardSet;
import static io.viewstamp.statemachine.Requests.resign;
import static io.viewstamp.statemachine.Requests.toBytes;
import static io.viewstamp.statemachine.Requests.toSessionRef;
import static io.viewstamp.statemachine.Requests.watchGrants;
import static io.viewstamp.statemachine.Requests.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.ClearStuckMemberRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.Grant;
import io.viewstamp.protocol.GrantsUpdate;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.ManageShardSetRequest;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.ShardMembershipInfo;
import io.viewstamp.protocol.ShardResignReason;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.protocol.ShardSetSummary;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The members of one shard set. They follow their grant streams, and fail if a shard is granted to two of them. */
final class TestFleet {
    static final long TTL_MILLIS = 10_000;

    /** Longer than the pause that ends a batch of joins. */
    static final long BATCH_MILLIS = 3100;

    final TestGroup group;
    final String name;

    /** Those that renew their sessions. */
    final Set<Member> members = new LinkedHashSet<>();

    int shardCount;
    int grantCount;

    private final Map<Integer, Member> owners = new TreeMap<>();
    private final ArrayDeque<Runnable> reactions = new ArrayDeque<>();

    final class Member {
        final JoinShardSetRequest request;
        final String workerName;
        final long sessionId = group.openSession(TTL_MILLIS);
        final TreeMap<Integer, Grant> grants = new TreeMap<>();
        ShardMembershipInfo membership = ShardMembershipInfo.getDefaultInstance();
        long replacedMemberId;
        boolean ignoresReleaseRequests;
        IntPredicate failsToAcquire = _ -> false;
        final List<Long> grantTimesMillis = new ArrayList<>();

        private Member(JoinShardSetRequest.Builder options) {
            request = options.setSession(toSessionRef(sessionId)).build();
            workerName = request.getValue().toStringUtf8();
        }

        void openGrantStream() {
            TestCaller caller = new TestCaller();
            caller.onSend = () -> {
                GrantsUpdate update = caller.responses.removeLast().getWatchGrants();
                update.getReplacedMembershipsList().forEach(replaced -> replacedMemberId = replaced.getMemberId());
                if (members.contains(this)) {
                    update.getGrantsList().forEach(this::onGrant);
                }
            };
            group.send(watchGrants(sessionId), caller);
            group.runUntilIdle();
        }

        private void onGrant(Grant grant) {
            int shard = Integer.parseInt(grant.getElection().substring(name.length() + 1));
            if (grants.put(shard, grant) == null) {
                assertThat(owners.put(shard, this))
                        .as("the other owner of shard %d", shard)
                        .isNull();
                grantCount++;
                grantTimesMillis.add(group.nowMillis);
                reactions.add(() -> {
                    if (failsToAcquire.test(shard)) {
                        resignShard(shard, ShardResignReason.SHARD_RESIGN_REASON_ACQUIRE_FAILED);
                    }
                });
            }
            reactions.add(() -> releaseIfRequested(shard));
        }

        private void releaseIfRequested(int shard) {
            if (!ignoresReleaseRequests
                    && grants.getOrDefault(shard, Grant.getDefaultInstance()).getReleaseRequested()) {
                resignShard(shard, ShardResignReason.SHARD_RESIGN_REASON_UNSPECIFIED);
            }
        }

        void resumeReleases() {
            ignoresReleaseRequests = false;
            getShards().forEach(this::releaseIfRequested);
        }

        void resignShard(int shard, ShardResignReason reason) {
            Grant grant = grants.remove(shard);
            if (grant != null) {
                owners.remove(shard);
                Command.Builder command = resign(grant.getElection(), sessionId, grant.getToken());
                command.getResignBuilder().setReason(reason);
                group.execute(command);
            }
        }

        List<Integer> getShards() {
            return List.copyOf(grants.keySet());
        }

        Response sendJoin() {
            return group.call(write(Command.newBuilder().setJoinShardSet(request)));
        }

        void startLeaving() {
            group.execute(Command.newBuilder()
                    .setStartLeavingShardSet(leaveShardSet(name, sessionId).getLeaveShardSet()));
        }

        void clearStuckState() {
            group.execute(Command.newBuilder()
                    .setClearStuckMember(ClearStuckMemberRequest.newBuilder()
                            .setShardSet(name)
                            .setSession(toSessionRef(sessionId))));
        }

        /** Stops work and renewals, without telling the namespace. */
        void crash() {
            members.remove(this);
            grants.keySet().forEach(owners::remove);
            grants.clear();
        }

        void close() {
            crash();
            group.execute(closeSession(sessionId));
        }

        ShardSetInfo.Member getMemberInfo() {
            return getInfo().getMembersList().stream()
                    .filter(member -> member.getSessionId() == sessionId)
                    .findFirst()
                    .orElseThrow();
        }
    }

    TestFleet(int shardCount) {
        this(TestGroup.createActive(), "loads", shardCount);
    }

    TestFleet(TestGroup group, String name, int shardCount) {
        this.group = group;
        this.name = name;
        this.shardCount = shardCount;
    }

    /** Returns the join of a client that knows only feature level 1. */
    JoinShardSetRequest.Builder createPlainJoin(String workerName) {
        return JoinShardSetRequest.newBuilder()
                .setShardSet(name)
                .setShardCount(shardCount)
                .setValue(toBytes(workerName));
    }

    JoinShardSetRequest.Builder createJoin(String instanceId) {
        return createPlainJoin(instanceId).setInstanceId(instanceId).setAcceptsResize(true);
    }

    Member join(JoinShardSetRequest.Builder options) {
        Member member = new Member(options);
        members.add(member);
        member.openGrantStream();
        Response response = member.sendJoin();
        assertThat(response.hasWrite())
                .as("%s", response.getFailure().getMessage())
                .isTrue();
        member.membership = response.getWrite().getMembership();
        return member;
    }

    Failure getJoinFailure(JoinShardSetRequest.Builder options) {
        return new Member(options).sendJoin().getFailure();
    }

    /** Starts the workers w0, w1 and so on, and waits for their shards. */
    List<Member> start(int count, Function<String, JoinShardSetRequest.Builder> options) {
        List<Member> started = IntStream.range(0, count)
                .mapToObj(index -> join(options.apply("w" + index)))
                .toList();
        runFor(BATCH_MILLIS);
        return started;
    }

    List<Member> start(int count) {
        return start(count, this::createJoin);
    }

    Failure tryManage(UnaryOperator<ManageShardSetRequest.Builder> action) {
        return group.call(write(Command.newBuilder()
                        .setManageShardSet(
                                action.apply(ManageShardSetRequest.newBuilder().setShardSet(name)))))
                .getFailure();
    }

    void manage(UnaryOperator<ManageShardSetRequest.Builder> action) {
        assertThat(tryManage(action)).isEqualTo(Failure.getDefaultInstance());
        runReactions();
    }

    static UnaryOperator<ManageShardSetRequest.Builder> createMove(int shard, String worker, boolean pin) {
        return request -> request.setMove(ManageShardSetRequest.Move.newBuilder()
                .setShard(shard)
                .setWorker(worker)
                .setPin(pin));
    }

    /** Lets the members react to their grants, while no time passes. */
    void runReactions() {
        for (int count = 0; !reactions.isEmpty(); count++) {
            assertThat(count < 1_000_000).as("the handoffs end").isTrue();
            reactions.remove().run();
        }
    }

    void runFor(long durationMillis) {
        for (long remainingMillis = durationMillis; remainingMillis > 0; remainingMillis -= TTL_MILLIS / 2) {
            members.forEach(
                    member -> assertThat(group.tryRenew(member.sessionId)).isTrue());
            runReactions();
            group.runTicks(Math.min(remainingMillis, TTL_MILLIS / 2), () -> {
                group.runUntilIdle();
                runReactions();
            });
        }
    }

    /** Continues on a replica that was restored from a snapshot. */
    void failOverToRestoredReplica() throws IOException {
        group.restoreBackup();
        failOver();
    }

    void failOver() {
        group.changeView(true, 0);
        members.forEach(Member::openGrantStream);
    }

    /** Returns the owner's name by shard, as the members see it. */
    Map<Integer, String> getOwners() {
        Map<Integer, String> names = new TreeMap<>();
        owners.forEach((shard, member) -> names.put(shard, member.workerName));
        return names;
    }

    List<Integer> getLoads() {
        return members.stream().map(member -> member.grants.size()).toList();
    }

    ShardSetInfo getInfo() {
        return group.getShardSet(name);
    }

    ShardSetSummary getTotals() {
        return group.primary.getInfo().getShardTotals();
    }

    /** Returns the number of grants that {@code action} and the handoffs after it cause. */
    int countGrants(Runnable action) {
        int initialCount = grantCount;
        action.run();
        runFor(BATCH_MILLIS);
        return grantCount - initialCount;
    }
}

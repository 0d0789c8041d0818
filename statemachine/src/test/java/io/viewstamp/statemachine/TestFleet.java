package io.viewstamp.statemachine;

import static io.viewstamp.statemachine.Requests.closeSession;
import static io.viewstamp.statemachine.Requests.leaveShardSet;
import static io.viewstamp.statemachine.Requests.resign;
import static io.viewstamp.statemachine.Requests.toBytes;
import static io.viewstamp.statemachine.Requests.toSessionRef;
import static io.viewstamp.statemachine.Requests.watchGrants;
import static io.viewstamp.statemachine.Requests.write;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.ClearStuckMemberRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.Grant;
import io.viewstamp.protocol.GrantsUpdate;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.ManageShardSetRequest;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.PreparationList;
import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.ReportExitRequest;
import io.viewstamp.protocol.ReportPreparationsRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ResignShardsRequest;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.SessionInfo;
import io.viewstamp.protocol.SessionSecrets;
import io.viewstamp.protocol.ShardMembershipInfo;
import io.viewstamp.protocol.ShardResignReason;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.protocol.ShardSetSettings;
import io.viewstamp.protocol.ShardSetSummary;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The members of one shard set. They follow their grant streams, and fail if a shard is granted to two of them. */
public final class TestFleet {
    public static final long TTL_MILLIS = 10_000;

    /** Longer than the pause that ends a batch of joins. */
    public static final long BATCH_MILLIS = 3100;

    private static final ByteString SECRET = toBytes("secret");
    private static final ByteString SECRET_HASH = ByteString.copyFrom(SessionSecrets.computeHash(SECRET));

    public final TestGroup group;
    public final String name;

    /** Those that renew their sessions. */
    public final Set<Member> members = new LinkedHashSet<>();

    public int shardCount;
    public int grantCount;

    /** The grants to members that had not completed a preparation of the shard. */
    public int unpreparedGrantCount;

    /** The preparations that have started. */
    public int preparationCount;

    /** How long a member that prepares needs for each shard. It prepares all at the same time. */
    public long warmUpMillis = 2000;

    /** Gives the sessions of later members the secret that {@link Member#reportExit} needs. */
    public boolean hasAgent;

    /** Gets each new grant, while {@link Member#isPrepared} still has its former result. */
    public ObjIntConsumer<Member> grantListener = (_, _) -> {};

    private final Map<Integer, Member> owners = new TreeMap<>();
    private final ArrayDeque<Runnable> reactions = new ArrayDeque<>();

    public final class Member {
        public final JoinShardSetRequest request;
        public final String workerName;
        private final SessionInfo session = group.execute(Command.newBuilder()
                        .setOpenSession(OpenSessionRequest.newBuilder()
                                .setTtlMillis(TTL_MILLIS)
                                .setSecretHash(hasAgent ? SECRET_HASH : ByteString.EMPTY)))
                .getSession();
        public final long sessionId = session.getSessionId();
        public final TreeMap<Integer, Grant> grants = new TreeMap<>();
        public ShardMembershipInfo membership = ShardMembershipInfo.getDefaultInstance();
        public long replacedMemberId;
        public boolean ignoresReleaseRequests;
        public IntPredicate failsToAcquire = _ -> false;
        public IntPredicate failsToPrepare = _ -> false;
        public boolean ignoresPreparations;
        public final TreeMap<Integer, Long> preparationIds = new TreeMap<>();

        /** The times at which the unreported preparations end, by shard. */
        private final TreeMap<Integer, Long> warmUpEndsMillis = new TreeMap<>();

        public final List<Long> grantTimesMillis = new ArrayList<>();

        private Member(JoinShardSetRequest.Builder options) {
            request = options.setSession(toSessionRef(sessionId)).build();
            workerName = request.getValue().toStringUtf8();
        }

        public void openGrantStream() {
            TestCaller caller = new TestCaller();
            caller.onSend = () -> {
                GrantsUpdate update = caller.responses.removeLast().getWatchGrants();
                update.getReplacedMembershipsList().forEach(replaced -> replacedMemberId = replaced.getMemberId());
                if (members.contains(this)) {
                    update.getGrantsList().forEach(this::onGrant);
                    updatePreparations(update);
                }
            };
            group.send(watchGrants(sessionId), caller);
            group.runUntilIdle();
        }

        private void updatePreparations(GrantsUpdate update) {
            Map<Integer, Long> formerIds = Map.copyOf(update.getListsAllPreparations() ? preparationIds : Map.of());
            preparationIds.keySet().removeAll(formerIds.keySet());
            for (PreparationList list : update.getPreparationsList()) {
                for (int position = 0; position < list.getShardsCount(); position++) {
                    int shard = list.getShards(position);
                    long id = list.getIds(position);
                    if (id == 0) {
                        preparationIds.remove(shard);
                        continue;
                    }
                    assertThat(grants)
                            .as("the shards of a member that is to prepare")
                            .doesNotContainKey(shard);
                    preparationIds.put(shard, id);
                    if (formerIds.getOrDefault(shard, 0L) != id) {
                        preparationCount++;
                        warmUpEndsMillis.put(shard, group.nowMillis + warmUpMillis);
                    }
                }
            }
            warmUpEndsMillis.keySet().retainAll(preparationIds.keySet());
        }

        private void reportDuePreparations() {
            if (warmUpEndsMillis.isEmpty()) {
                return;
            }
            List<ReportPreparationsRequest.Result> results = warmUpEndsMillis.entrySet().stream()
                    .filter(entry -> !ignoresPreparations && entry.getValue() <= group.nowMillis)
                    .map(entry -> ReportPreparationsRequest.Result.newBuilder()
                            .setShard(entry.getKey())
                            .setId(preparationIds.get(entry.getKey()))
                            .setFailed(failsToPrepare.test(entry.getKey()))
                            .build())
                    .toList();
            results.forEach(result -> warmUpEndsMillis.remove(result.getShard()));
            if (!results.isEmpty()) {
                reportPreparations(results);
            }
        }

        public void reportPreparations(List<ReportPreparationsRequest.Result> results) {
            group.execute(Command.newBuilder()
                    .setReportPreparations(ReportPreparationsRequest.newBuilder()
                            .setShardSet(name)
                            .setSession(toSessionRef(sessionId))
                            .addAllResults(results)));
        }

        public boolean isPrepared(int shard) {
            return preparationIds.containsKey(shard) && !warmUpEndsMillis.containsKey(shard);
        }

        private void onGrant(Grant grant) {
            int shard = Integer.parseInt(grant.getElection().substring(name.length() + 1));
            if (grants.put(shard, grant) == null) {
                assertThat(owners.put(shard, this))
                        .as("the other owner of shard %d", shard)
                        .isNull();
                grantCount++;
                grantListener.accept(this, shard);
                unpreparedGrantCount += isPrepared(shard) ? 0 : 1;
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

        public void resumeReleases() {
            ignoresReleaseRequests = false;
            getShards().forEach(this::releaseIfRequested);
        }

        public void resignShard(int shard, ShardResignReason reason) {
            Grant grant = grants.remove(shard);
            if (grant != null) {
                owners.remove(shard);
                Command.Builder command = resign(grant.getElection(), sessionId, grant.getToken());
                command.getResignBuilder().setReason(reason);
                group.execute(command);
            }
        }

        /** Resigns up to {@code Limits.MAX_RESIGNED_SHARDS} shards in one command. */
        public void resignAllShards(ShardResignReason reason) {
            ResignShardsRequest.Builder resignations =
                    ResignShardsRequest.newBuilder().setShardSet(name).setSession(toSessionRef(sessionId));
            grants.forEach((shard, grant) ->
                    resignations.addShards(shard).addTokens(grant.getToken()).addReasons(reason));
            grants.keySet().forEach(owners::remove);
            grants.clear();
            group.execute(Command.newBuilder().setResignShards(resignations));
        }

        public void renewLate(long delayMillis) {
            group.call(Request.newBuilder()
                    .setRenewSessions(RenewSessionsRequest.newBuilder()
                            .addSessions(toSessionRef(sessionId))
                            .setDelayMillis((int) delayMillis)));
        }

        public List<Integer> getShards() {
            return List.copyOf(grants.keySet());
        }

        public Response sendJoin() {
            return group.call(write(Command.newBuilder().setJoinShardSet(request)));
        }

        public void startLeaving() {
            group.execute(Command.newBuilder()
                    .setStartLeavingShardSet(leaveShardSet(name, sessionId).getLeaveShardSet()));
        }

        public void leaveAfterFailure() {
            crash();
            Command.Builder leave = leaveShardSet(name, sessionId);
            leave.getLeaveShardSetBuilder().setFailed(true);
            group.execute(leave);
        }

        public void clearStuckState() {
            group.execute(Command.newBuilder()
                    .setClearStuckMember(ClearStuckMemberRequest.newBuilder()
                            .setShardSet(name)
                            .setSession(toSessionRef(sessionId))));
        }

        /** Stops work and renewals, without telling the namespace. */
        public void crash() {
            members.remove(this);
            grants.keySet().forEach(owners::remove);
            grants.clear();
        }

        /** Sends an agent's proof of exit. Returns true if it has ended the session. */
        public boolean reportExit() {
            return group.call(Request.newBuilder()
                            .setReportExit(ReportExitRequest.newBuilder()
                                    .setGroupId(group.groupId)
                                    .setSession(
                                            toSessionRef(sessionId).toBuilder().setGeneration(session.getGeneration()))
                                    .setSecret(SECRET)))
                    .getReportExit()
                    .getEnded();
        }

        public void close() {
            crash();
            group.execute(closeSession(sessionId));
        }

        public ShardSetInfo.Member getMemberInfo() {
            return getInfo().getMembersList().stream()
                    .filter(member -> member.getSessionId() == sessionId)
                    .findFirst()
                    .orElseThrow();
        }
    }

    public TestFleet(int shardCount) {
        this(TestGroup.createActive(), "loads", shardCount);
    }

    public TestFleet(TestGroup group, String name, int shardCount) {
        this.group = group;
        this.name = name;
        this.shardCount = shardCount;
    }

    /** Returns the join of a client that knows only feature level 1. */
    public JoinShardSetRequest.Builder createPlainJoin(String workerName) {
        return JoinShardSetRequest.newBuilder()
                .setShardSet(name)
                .setShardCount(shardCount)
                .setValue(toBytes(workerName));
    }

    public JoinShardSetRequest.Builder createJoin(String instanceId) {
        return createPlainJoin(instanceId).setInstanceId(instanceId).setAcceptsResize(true);
    }

    public JoinShardSetRequest.Builder createPreparingJoin(String instanceId) {
        return createJoin(instanceId).setPrepares(true);
    }

    public void configure(int standbyCount, int maxMoves) {
        manage(request -> request.setConfigure(
                ShardSetSettings.newBuilder().setStandbyCount(standbyCount).setMaxMoves(maxMoves)));
    }

    public Member join(JoinShardSetRequest.Builder options) {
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

    public Failure getJoinFailure(JoinShardSetRequest.Builder options) {
        return new Member(options).sendJoin().getFailure();
    }

    /** Starts the workers w0, w1 and so on, and waits for their shards. */
    public List<Member> start(int count, Function<String, JoinShardSetRequest.Builder> options) {
        List<Member> started = IntStream.range(0, count)
                .mapToObj(index -> join(options.apply("w" + index)))
                .toList();
        runFor(BATCH_MILLIS);
        return started;
    }

    public List<Member> start(int count) {
        return start(count, this::createJoin);
    }

    public Command.Builder createCommand(UnaryOperator<ManageShardSetRequest.Builder> action) {
        return Command.newBuilder()
                .setManageShardSet(
                        action.apply(ManageShardSetRequest.newBuilder().setShardSet(name)));
    }

    public Failure tryManage(UnaryOperator<ManageShardSetRequest.Builder> action) {
        return group.call(write(createCommand(action))).getFailure();
    }

    /** Returns a random command, other than an eviction, for the workers w0 to w7. */
    public static UnaryOperator<ManageShardSetRequest.Builder> drawOperatorAction(
            SplittableRandom random, int shardCount) {
        String worker = "w" + random.nextInt(8);
        int shard = random.nextInt(shardCount);
        return switch (random.nextInt(8)) {
            case 0 -> request -> request.setResize(random.nextInt(1, 40));
            case 1 -> request -> request.setDrain(worker);
            case 2, 3 -> request -> request.setResume(worker);
            case 4 -> request -> request.setUnpin(shard);
            default -> createMove(shard, worker, random.nextBoolean());
        };
    }

    public void manage(UnaryOperator<ManageShardSetRequest.Builder> action) {
        assertThat(tryManage(action)).isEqualTo(Failure.getDefaultInstance());
        runReactions();
    }

    public static UnaryOperator<ManageShardSetRequest.Builder> createMove(int shard, String worker, boolean pin) {
        return request -> request.setMove(ManageShardSetRequest.Move.newBuilder()
                .setShard(shard)
                .setWorker(worker)
                .setPin(pin));
    }

    /** Lets the members react to their grants, while no time passes. */
    public void runReactions() {
        members.forEach(Member::reportDuePreparations);
        for (int count = 0; !reactions.isEmpty(); count++) {
            assertThat(count < 1_000_000).as("the handoffs end").isTrue();
            reactions.remove().run();
        }
    }

    public void runFor(long durationMillis) {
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
    public void failOverToRestoredReplica() throws IOException {
        group.restoreBackup();
        failOver();
    }

    public void failOver() {
        group.changeView(true, 0);
        members.forEach(Member::openGrantStream);
    }

    /** Returns the owner's name by shard, as the members see it. */
    public Map<Integer, String> getOwners() {
        Map<Integer, String> names = new TreeMap<>();
        owners.forEach((shard, member) -> names.put(shard, member.workerName));
        return names;
    }

    public List<Integer> getLoads() {
        return members.stream().map(member -> member.grants.size()).toList();
    }

    public ShardSetInfo getInfo() {
        return group.getShardSet(name);
    }

    public ShardSetSummary getTotals() {
        return group.primary.getInfo().getShardTotals();
    }

    /** Returns the number of grants that {@code action} and the handoffs after it cause. */
    public int countGrants(Runnable action) {
        int initialCount = grantCount;
        action.run();
        runFor(BATCH_MILLIS);
        return grantCount - initialCount;
    }
}

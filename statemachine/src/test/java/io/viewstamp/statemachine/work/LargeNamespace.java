package io.viewstamp.statemachine.work;

import static io.viewstamp.statemachine.Requests.campaign;
import static io.viewstamp.statemachine.Requests.delete;
import static io.viewstamp.statemachine.Requests.executeAll;
import static io.viewstamp.statemachine.Requests.joinShardSet;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.putEphemeral;
import static io.viewstamp.statemachine.Requests.registerClient;
import static io.viewstamp.statemachine.Requests.selectRange;
import static io.viewstamp.statemachine.Requests.toBytes;
import static io.viewstamp.statemachine.Requests.toSessionRef;
import static io.viewstamp.statemachine.Requests.watch;
import static io.viewstamp.statemachine.Requests.writeNumbered;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.ImportRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.ReportExitRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ResignShardsRequest;
import io.viewstamp.protocol.SessionInfo;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.protocol.SessionSecrets;
import io.viewstamp.protocol.ShardResignReason;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A namespace in which one session owns as much of one kind of state as a test can afford. */
final class LargeNamespace {
    static final String SHARD_SET = "set";
    static final String OWNER = "owner";

    /** Below the documented maxima, but a task that visits each key, session or election still exceeds the default bound. */
    private static final int KEY_COUNT = 262_144;

    private static final int SESSION_COUNT = 100_000;
    private static final int ELECTION_COUNT = 65_536;
    private static final int WORKER_COUNT = 2000;
    private static final int IMPORTED_KEY_COUNT = 65_536;
    private static final ByteString SECRET = toBytes("secret");

    TestGroup group = TestGroup.createActive();
    final TestCaller caller = new TestCaller();
    private final SessionInfo owner = openSession(ByteString.copyFrom(SessionSecrets.computeHash(SECRET)));
    final long ownerId = owner.getSessionId();
    private final List<SessionRef> sessions = new ArrayList<>();
    private boolean hasKeys;

    private SessionInfo openSession(ByteString secretHash) {
        return group.execute(Command.newBuilder()
                        .setOpenSession(OpenSessionRequest.newBuilder()
                                .setTtlMillis(Limits.MAX_CANDIDATE_TTL_MILLIS)
                                .setSecretHash(secretHash)))
                .getSession();
    }

    long openSession() {
        return openSession(ByteString.EMPTY).getSessionId();
    }

    LargeNamespace addKeys() {
        for (int first = 0; !hasKeys && first < KEY_COUNT; first += Limits.MAX_TXN_OPERATIONS) {
            group.execute(executeAll(IntStream.range(first, first + Limits.MAX_TXN_OPERATIONS)
                    .mapToObj(index -> putEphemeral("k" + index, "", ownerId))
                    .toArray(Command.Builder[]::new)));
        }
        hasKeys = true;
        return this;
    }

    RangeRequest.Builder selectKeys() {
        return selectRange("k", "l");
    }

    /** Returns the revision of the deletion. */
    long deleteKeys() {
        return group.execute(delete("k", "l")).getRevision();
    }

    LargeNamespace addSessions() {
        while (sessions.size() < SESSION_COUNT) {
            sessions.add(toSessionRef(openSession()));
        }
        return this;
    }

    List<SessionRef> listSessions() {
        return sessions;
    }

    LargeNamespace addElections() {
        IntStream.range(0, ELECTION_COUNT).forEach(index -> group.execute(campaign("e" + index, ownerId)));
        return this;
    }

    /** Returns an election that the owner leads, and in which all other sessions wait. */
    String addCandidates() {
        group.execute(campaign("e", ownerId));
        addSessions().sessions.forEach(session -> group.execute(campaign("e", session.getSessionId())));
        return "e";
    }

    /** The owner gets all shards, and other workers have just joined. */
    LargeNamespace addShards() {
        group.execute(createJoin(ownerId, OWNER));
        group.advanceTime(10_000);
        assertThat(group.primary.getInfo().getShardTotals().getUnownedShardCount())
                .isZero();
        IntStream.range(0, WORKER_COUNT).forEach(index -> group.execute(createJoin(openSession(), "w" + index)));
        return this;
    }

    Command.Builder createJoin(long sessionId, String instanceId) {
        Command.Builder join = joinShardSet(SHARD_SET, Limits.MAX_SHARD_COUNT, sessionId);
        join.getJoinShardSetBuilder()
                .setInstanceId(instanceId)
                .setAcceptsResize(true)
                .setPrepares(true);
        return join;
    }

    ResignShardsRequest createResignation() {
        ShardSetInfo info = group.getShardSet(SHARD_SET);
        ResignShardsRequest.Builder request =
                ResignShardsRequest.newBuilder().setShardSet(SHARD_SET).setSession(toSessionRef(ownerId));
        IntStream.range(0, Limits.MAX_RESIGNED_SHARDS)
                .forEach(shard -> request.addShards(shard)
                        .addTokens(info.getShards(shard).getToken())
                        .addReasons(ShardResignReason.SHARD_RESIGN_REASON_DEADLINE_PASSED));
        return request.build();
    }

    ReportExitRequest createExitReport() {
        return ReportExitRequest.newBuilder()
                .setSession(toSessionRef(ownerId).toBuilder().setGeneration(owner.getGeneration()))
                .setSecret(SECRET)
                .build();
    }

    /** Returns a client with all but one of its pending results. */
    long addClient() {
        long clientId = group.execute(registerClient()).getClientId();
        for (int number = 1; number < Limits.MAX_PENDING_WRITES_PER_CLIENT; number++) {
            group.call(writeNumbered(clientId, number, 1, put("k", "")));
        }
        return clientId;
    }

    /** Opens a watch of {@link #caller}, and returns a request that refers to it. */
    Request.Builder addWatch() {
        addKeys().group.send(watch("k", "l", 0), caller);
        group.runUntilIdle();
        return Request.newBuilder();
    }

    /** Replaces {@link #group} with one that is not active yet. */
    ImportRequest createImport() {
        group = new TestGroup(NamespaceOptions.DEFAULT);
        ImportRequest.Builder request = ImportRequest.newBuilder();
        IntStream.range(0, IMPORTED_KEY_COUNT)
                .forEach(index -> request.addKeyValuesBuilder()
                        .setKey(toBytes("k" + index))
                        .setCreateRevision(1)
                        .setModRevision(1)
                        .setVersion(1));
        return request.build();
    }
}

package io.viewstamp.statemachine.shards;

import static io.viewstamp.statemachine.Requests.campaign;
import static io.viewstamp.statemachine.Requests.closeSession;
import static io.viewstamp.statemachine.Requests.joinShardSet;
import static io.viewstamp.statemachine.Requests.leaveShardSet;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.putEphemeral;
import static io.viewstamp.statemachine.Requests.resign;
import static io.viewstamp.statemachine.Requests.revokeSession;
import static io.viewstamp.statemachine.Requests.toFence;
import static io.viewstamp.statemachine.Requests.watchGrants;
import static io.viewstamp.statemachine.Requests.write;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Grant;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestGroup;
import io.viewstamp.statemachine.elections.ElectionRequestValidator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What holds at every feature level. */
@ParameterizedClass
@ValueSource(ints = {FeatureLevel.INITIAL, FeatureLevel.CURRENT})
class ShardSetTest {
    private static final String NAME = "loads";

    private final TestGroup group;
    private final long batchMillis;

    ShardSetTest(int featureLevel) {
        boolean isInitial = featureLevel == FeatureLevel.INITIAL;
        group = isInitial ? TestGroup.createActiveAtInitialLevel() : TestGroup.createActive();
        batchMillis = isInitial ? 0 : TestFleet.BATCH_MILLIS;
    }

    private long addMember(int shardCount) {
        long sessionId = group.openSession(60_000);
        group.execute(joinShardSet(NAME, shardCount, sessionId));
        return sessionId;
    }

    private long addMemberAndEndBatch(int shardCount) {
        long sessionId = addMember(shardCount);
        group.advanceTime(batchMillis);
        return sessionId;
    }

    private static Command.Builder joinWithLargestValue(String name, int shardCount, long sessionId) {
        Command.Builder join = joinShardSet(name, shardCount, sessionId);
        join.getJoinShardSetBuilder()
                .setValue(ByteString.copyFrom(new byte[ElectionRequestValidator.MAX_CANDIDATE_VALUE_BYTES]));
        return join;
    }

    /** Resigns every shard whose release is requested, and returns their number. */
    private int releaseShards() {
        List<ShardSetInfo.Shard> shards = group.getShardSet(NAME).getShardsList();
        int releaseCount = 0;
        for (int index = 0; index < shards.size(); index++) {
            ShardSetInfo.Shard shard = shards.get(index);
            if (shard.getReleaseRequested()) {
                group.execute(resign(NAME + "/" + index, shard.getSessionId(), shard.getToken()));
                releaseCount++;
            }
        }
        return releaseCount;
    }

    private void assertEvenSpread() {
        ShardSetInfo info = group.getShardSet(NAME);
        Map<Long, Integer> loads = new TreeMap<>();
        info.getMembersList().forEach(member -> loads.put(member.getSessionId(), 0));
        info.getShardsList().forEach(shard -> loads.merge(shard.getSessionId(), 1, Integer::sum));
        assertThat(loads).hasSize(info.getMembersCount());
        assertThat(Collections.max(loads.values()) - Collections.min(loads.values()))
                .isLessThanOrEqualTo(1);
        assertThat(info.getShardsList()).noneMatch(ShardSetInfo.Shard::getReleaseRequested);
    }

    @Test
    void newMemberReceivesItsShareOnlyAfterTheReleases() {
        TestCaller grants = group.openStream(watchGrants(addMemberAndEndBatch(100)));
        for (int memberCount = 2; memberCount <= 12; memberCount++) {
            long sessionId = addMemberAndEndBatch(100);
            assertThat(group.getShardSet(NAME).getShardsList()).noneMatch(shard -> shard.getSessionId() == sessionId);
            assertThat(releaseShards()).isEqualTo(100 / memberCount);
            assertEvenSpread();
        }
        assertThat(grants.responses.get(1).getWatchGrants().getGrantsList())
                .hasSize(50)
                .allMatch(Grant::getReleaseRequested);
    }

    @Test
    void joinIsRefusedIfItsValueInEveryShardWouldExceedTheSizeLimit() {
        long sessionId = group.openSession(60_000);
        Command.Builder join = joinWithLargestValue(NAME, 40_000, sessionId);
        assertThat(group.call(write(join)).getFailure().getCode()).isEqualTo(FailureCode.LIMIT_EXCEEDED);
        assertThat(group.primary.getInfo().getShardSetsList()).isEmpty();

        // A later member receives no shard at its join, but all of them when the first one leaves.
        addMember(40_000);
        assertThat(group.getFailureCode(join)).isEqualTo(FailureCode.LIMIT_EXCEEDED);
        assertThat(group.getShardSet(NAME).getMembersCount()).isEqualTo(1);
    }

    @Test
    void largestValueIsReservedOncePerShardUntilItsLastMemberLeaves() throws IOException {
        addMember(17_000);
        long firstId = group.openSession(60_000);
        long secondId = group.openSession(60_000);
        group.execute(joinWithLargestValue(NAME, 17_000, firstId));
        group.execute(joinWithLargestValue(NAME, 17_000, secondId));
        group.execute(leaveShardSet(NAME, firstId));
        Command.Builder joinOther = joinWithLargestValue("other", 17_000, firstId);
        assertThat(group.call(write(joinOther)).getFailure().getCode()).isEqualTo(FailureCode.LIMIT_EXCEEDED);

        group.restoreBackup();
        group.changeView(true, 0);
        assertThat(group.getFailureCode(joinOther)).isEqualTo(FailureCode.LIMIT_EXCEEDED);
        group.execute(leaveShardSet(NAME, secondId));
        group.execute(joinOther);
        group.advanceTime(batchMillis);
        assertThat(group.getShardSet("other").getShardsList()).allMatch(shard -> shard.getSessionId() == firstId);
    }

    @Test
    void shardsAndPlainElectionsCannotShareAName() {
        long sessionId = addMemberAndEndBatch(2);
        assertThat(group.getFailureCode(campaign(NAME + "/1", sessionId))).isEqualTo(FailureCode.INVALID_ARGUMENT);
        assertThat(group.getFailureCode(joinShardSet(NAME, 3, sessionId))).isEqualTo(FailureCode.INVALID_ARGUMENT);
        group.execute(put("k", "v")
                .setFence(toFence(NAME + "/1", group.getLeader(NAME + "/1").getToken())));
        group.execute(leaveShardSet(NAME, sessionId));
        group.execute(campaign(NAME + "/1", sessionId));
        assertThat(group.getFailureCode(joinShardSet(NAME, 2, sessionId))).isEqualTo(FailureCode.ALREADY_EXISTS);
        assertThat(group.primary.getInfo().getShardSetsList()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {4000, 40_000})
    void largeFleetIsSpreadEvenlyAndADepartureMovesOnlyItsShards(int shardCount) throws IOException {
        for (int index = 0; index < 9000; index++) {
            addMember(shardCount);
        }
        group.advanceTime(batchMillis);
        releaseShards();
        assertEvenSpread();
        group.restoreBackup();
        ShardSetInfo before = group.getShardSet(NAME);
        long ownerId = before.getShards(0).getSessionId();
        long closeRevision = group.execute(closeSession(ownerId)).getRevision();
        // With a planner, the grants are the entry after the close.
        long revision = batchMillis == 0 ? closeRevision : closeRevision + 1;
        assertEvenSpread();
        assertThat(group.getShardSet(NAME).getShardsList().stream()
                        .filter(shard -> shard.getToken() == revision)
                        .count())
                .isEqualTo(before.getShardsList().stream()
                        .filter(shard -> shard.getSessionId() == ownerId)
                        .count());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 16, 41})
    void randomMembershipChangesKeepTokensIncreasingAndReplicasEqual(int shardCount) throws IOException {
        Random random = new Random(shardCount);
        List<Long> sessionIds = new ArrayList<>();
        long permanentSessionId = addMember(shardCount);
        long[] highestTokens = new long[shardCount];
        ShardSetInfo before = group.getShardSet(NAME);
        for (int step = 0; step < 1500; step++) {
            long sessionId = sessionIds.isEmpty() ? 0 : sessionIds.get(random.nextInt(sessionIds.size()));
            int shardIndex = random.nextInt(shardCount);
            String election = "plain/" + random.nextInt(3);
            switch (random.nextInt(12)) {
                case 0, 1 -> sessionIds.add(group.openSession(500 + random.nextInt(5000)));
                case 2, 3, 4 -> group.call(write(joinShardSet(NAME, shardCount, sessionId)));
                case 5 -> group.call(write(leaveShardSet(NAME, sessionId)));
                case 6 -> group.call(write(random.nextBoolean() ? closeSession(sessionId) : revokeSession(sessionId)));
                case 7 ->
                    group.call(write(resign(
                            NAME + "/" + shardIndex,
                            before.getShards(shardIndex).getSessionId(),
                            0)));
                case 8 ->
                    group.call(write(
                            random.nextInt(3) == 0 ? resign(election, sessionId, 0) : campaign(election, sessionId)));
                case 9 -> group.call(write(putEphemeral(election, "v", sessionId)));
                case 10 -> group.advanceTime(200);
                default -> {
                    group.restoreBackup();
                    group.changeView(true, 0);
                }
            }
            assertThat(group.tryRenew(permanentSessionId)).isTrue();
            sessionIds.removeIf(id -> !group.hasSession(id));
            ShardSetInfo after = group.getShardSet(NAME);
            for (int index = 0; index < shardCount; index++) {
                ShardSetInfo.Shard shard = after.getShards(index);
                ShardSetInfo.Shard earlier = before.getShards(index);
                highestTokens[index] = Math.max(highestTokens[index], earlier.getToken());
                if (shard.getToken() != 0
                        && (shard.getToken() != earlier.getToken() || shard.getSessionId() != earlier.getSessionId())) {
                    assertThat(shard.getToken()).isGreaterThan(highestTokens[index]);
                }
            }
            before = after;
        }
        group.runTicks(6000, () -> sessionIds.forEach(group::tryRenew));
        group.advanceTime(100);
        releaseShards();
        assertEvenSpread();
    }

    @Test
    void otherSpellingsOfAShardsIndexNameOtherElections() {
        long memberId = group.openSession(60_000);
        group.execute(joinShardSet(NAME, 8, memberId));
        group.advanceTime(batchMillis);
        long candidateId = group.openSession(60_000);

        for (String suffix : List.of("07", "8", "+7", "-7", "7/", "\u0667", "4294967303", "0/7")) {
            group.execute(campaign(NAME + "/" + suffix, candidateId));
            assertThat(group.getLeader(NAME + "/" + suffix).getSessionId()).isEqualTo(candidateId);
        }

        assertThat(group.getLeader(NAME + "/7").getSessionId()).isEqualTo(memberId);
        assertThat(group.getLeader(NAME + "/").getSessionId()).isZero();
    }
}

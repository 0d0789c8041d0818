package io.viewstamp.statemachine.legacy;

import static io.viewstamp.statemachine.Requests.campaign;
import static io.viewstamp.statemachine.Requests.closeSession;
import static io.viewstamp.statemachine.Requests.joinShardSet;
import static io.viewstamp.statemachine.Requests.leaveShardSet;
import static io.viewstamp.statemachine.Requests.resign;
import static io.viewstamp.statemachine.Requests.revokeSession;
import static io.viewstamp.statemachine.Requests.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.ShardResignReason;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shard sets in a group that still has, or had, a replica of the first release. */
class LevelOneCompatibilityTest {
    /** Of the responses and snapshots that the first release produces for the same commands. */
    private static final long RELEASED_CHECKSUM = 1_107_751_147L;

    private final TestGroup group = TestGroup.createActiveAtInitialLevel();

    @Test
    void executionEqualsThatOfTheFirstRelease() throws IOException {
        Random random = new Random(1);
        CRC32C checksum = new CRC32C();
        List<Long> sessionIds = new ArrayList<>();
        for (int step = 0; step < 20_000; step++) {
            if (sessionIds.size() < 8) {
                sessionIds.add(group.openSession(60_000));
            }
            long sessionId = sessionIds.get(random.nextInt(sessionIds.size()));
            String name = "set" + random.nextInt(3);
            String election = name + "/" + random.nextInt(14);
            Command.Builder command = switch (random.nextInt(20)) {
                case 0 -> {
                    sessionIds.remove(sessionId);
                    yield step > 19_000 ? revokeSession(sessionId) : closeSession(sessionId);
                }
                case 1, 2, 3 -> joinShardSet(name, random.nextInt(10) == 0 ? 3 : 13, sessionId);
                case 4 -> leaveShardSet(name, sessionId);
                case 5 -> campaign(election, sessionId);
                default -> {
                    long leaderId = group.getLeader(election).getSessionId();
                    yield resign(election, leaderId, 0);
                }
            };
            checksum.update(group.call(write(addHints(command))).toByteArray());
            checksum.update(group.getShardSet(name).toByteArray());
            if (step % 100 == 0) {
                checksum.update(TestGroup.serializeSnapshot(group.primary.takeSnapshot()));
                group.restoreBackup();
            }
        }
        assertThat(checksum.getValue()).isEqualTo(RELEASED_CHECKSUM);
    }

    private static Command.Builder addHints(Command.Builder command) {
        if (command.hasJoinShardSet()) {
            command.getJoinShardSetBuilder().setAcceptsResize(true).setReleaseTimeoutMillis(1);
        } else if (command.hasResign()) {
            command.getResignBuilder().setReason(ShardResignReason.SHARD_RESIGN_REASON_ACQUIRE_FAILED);
        }
        return command;
    }

    @Test
    void optionsAndOperationsAreRefusedBeforeTheLog() {
        TestFleet fleet = new TestFleet(group, "loads", 4);
        fleet.start(1, fleet::createPlainJoin);
        assertThat(List.of(
                        fleet.getJoinFailure(fleet.createJoin("w1")),
                        fleet.getJoinFailure(fleet.createPlainJoin("w1").setWeight(2)),
                        fleet.getJoinFailure(fleet.createPlainJoin("w1").setMaxShards(2)),
                        fleet.tryManage(request -> request.setResize(5))))
                .extracting(Failure::getCode)
                .containsOnly(FailureCode.UNSUPPORTED);
    }

    @ParameterizedTest
    @CsvSource({"100, 7", "13, 30", "1, 2"})
    void raisingTheLevelMovesNoShard(int shardCount, int workerCount) throws IOException {
        TestFleet fleet = new TestFleet(group, "loads", shardCount);
        List<TestFleet.Member> members = fleet.start(workerCount, fleet::createPlainJoin);
        // Some shards are being released and others are held.
        members.forEach(member -> member.ignoresReleaseRequests = true);
        members.getLast().crash();
        group.execute(revokeSession(members.getLast().sessionId));
        fleet.start(3, name -> fleet.createPlainJoin("late-" + name));
        long revision = group.getRevision();

        group.supportedFeatureLevel = FeatureLevel.CURRENT;
        fleet.runFor(TestFleet.BATCH_MILLIS);
        assertThat(fleet.getInfo().getShardCount()).isEqualTo(shardCount);
        assertThat(group.getRevision()).isEqualTo(revision);

        fleet.failOverToRestoredReplica();
        members.forEach(TestFleet.Member::resumeReleases);
        fleet.runFor(TestFleet.TTL_MILLIS + 100);
        assertThat(fleet.getOwners()).hasSize(shardCount);
        assertThat(Collections.max(fleet.getLoads()) - Collections.min(fleet.getLoads()))
                .isLessThanOrEqualTo(1);
    }
}

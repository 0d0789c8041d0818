package io.viewstamp.statemachine.admission;

import static io.viewstamp.statemachine.Requests.closeSession;
import static io.viewstamp.statemachine.Requests.joinShardSet;
import static io.viewstamp.statemachine.Requests.registerClient;
import static io.viewstamp.statemachine.Requests.writeNumbered;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.ManageShardSetRequest;
import io.viewstamp.statemachine.Requests;
import io.viewstamp.statemachine.TestGroup;
import org.junit.jupiter.api.Test;

/** Admission of joins and resizes of a set that is unlisted, or that an unapplied write changes. */
class ShardSetAdmissionTest {
    private static final int LARGE_SHARD_COUNT = 4096;

    private final TestGroup group = TestGroup.createActive();
    private final long clientId = group.execute(registerClient()).getClientId();
    private final long sessionId = group.openSession(10_000);

    ShardSetAdmissionTest() {
        group.isCallerNode = false;
    }

    @Test
    void resizeOfAnUnlistedSetNeedsMemory() {
        createUnlistedSet(8);
        group.limitMemory(1 << 20, 0);

        assertThat(group.getFailureCode(createResize(LARGE_SHARD_COUNT))).isEqualTo(FailureCode.QUOTA_EXCEEDED);
        group.execute(createResize(16));
    }

    @Test
    void joinWithAFormerCountIsChargedForAllShardsOfAnUnlistedSet() {
        createUnlistedSet(LARGE_SHARD_COUNT);
        group.limitMemory(1 << 20, 0);

        assertThat(group.getFailureCode(createJoin(sessionId, 4000))).isEqualTo(FailureCode.QUOTA_EXCEEDED);
        group.execute(createJoin(sessionId, 8));
    }

    @Test
    void resizeBehindTheFirstJoinNeedsMemory() {
        group.limitMemory(1 << 20, 0);
        assertThat(group.getFailureCode(createResize(LARGE_SHARD_COUNT))).isEqualTo(FailureCode.NOT_FOUND);
        group.send(writeNumbered(clientId, 1, 1, createJoin(sessionId, 4000)));

        assertThat(getFinalFailureCode(createResize(300))).isEqualTo(FailureCode.QUOTA_EXCEEDED);
    }

    @Test
    void joinBehindAResizeIsChargedForTheNewShards() {
        long otherSessionId = group.openSession(10_000);
        group.execute(createJoin(sessionId, 8));
        group.limitMemory(8 << 20, 0);
        group.send(writeNumbered(clientId, 1, 1, createResize(LARGE_SHARD_COUNT)));

        assertThat(getFinalFailureCode(createJoin(otherSessionId, 4000))).isEqualTo(FailureCode.QUOTA_EXCEEDED);
    }

    /** The primary has estimated {@code command} without the write before it, so its execution asks for a repetition. */
    private FailureCode getFinalFailureCode(Command.Builder command) {
        assertThat(group.getFailureCode(writeNumbered(clientId, 2, 1, command))).isEqualTo(FailureCode.OVERLOADED);
        return group.getFailureCode(writeNumbered(clientId, 2, 1, command));
    }

    private void createUnlistedSet(int shardCount) {
        long formerSessionId = group.openSession(10_000);
        group.execute(createJoin(formerSessionId, 8));
        group.execute(createResize(shardCount));
        group.execute(closeSession(formerSessionId));
    }

    private static Command.Builder createJoin(long sessionId, int valueBytes) {
        Command.Builder command = joinShardSet("shards", 4, sessionId);
        command.getJoinShardSetBuilder().setAcceptsResize(true).setValue(Requests.toBytes("w".repeat(valueBytes)));
        return command;
    }

    private static Command.Builder createResize(int shardCount) {
        return Command.newBuilder()
                .setManageShardSet(
                        ManageShardSetRequest.newBuilder().setShardSet("shards").setResize(shardCount));
    }
}

package io.viewstamp.statemachine.cost;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.statemachine.Requests;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestGroup;
import org.junit.jupiter.api.Test;

/** Short requests with large effects must wait before the log. */
class WriteBacklogTest {
    private static final String LARGE_VALUE = "x".repeat(1 << 20);

    private final TestGroup group = TestGroup.createActive();

    /** Sends {@code command} 200 times without a commit, and returns how many reached the log. */
    private int countLoggedWrites(Command.Builder command) {
        int earlierCount = group.getUncommittedCount();
        TestCaller last = null;
        for (int index = 0; index < 200; index++) {
            last = group.send(Requests.write(command));
        }
        assertThat(last.responses)
                .extracting(response -> response.getFailure().getCode())
                .containsExactly(FailureCode.OVERLOADED);
        return group.getUncommittedCount() - earlierCount;
    }

    private static Command.Builder putKeepingValue(String key) {
        Command.Builder command = Requests.put(key, "");
        command.getPutBuilder().setKeepValue(true);
        return command;
    }

    @Test
    void keptValueCountsAsItsCopies() {
        group.execute(Requests.put("key", LARGE_VALUE));

        assertThat(countLoggedWrites(putKeepingValue("key"))).isBetween(1, 8);
        group.runUntilIdle();
        assertThat(countLoggedWrites(Requests.executeAll(putKeepingValue("key"))))
                .isBetween(1, 8);
    }

    @Test
    void keptValueOfAnUnappliedPutCountsToo() {
        group.execute(Requests.put("key", "small"));
        group.send(Requests.write(Requests.put("key", LARGE_VALUE)));

        assertThat(countLoggedWrites(putKeepingValue("key"))).isBetween(1, 8);
    }

    @Test
    void fullNodeRefusesAPutThatEnlargesAKeyAndKeepsItsValueOrSession() {
        long sessionId = group.openSession(10_000);
        group.execute(Requests.put("persistent", "x".repeat(200)));
        group.execute(Requests.putEphemeral("ephemeral", "", sessionId));
        group.isCallerNode = false;
        group.limitMemory(0, 0);
        Command.Builder attachment = putKeepingValue("persistent");
        attachment.getPutBuilder().setSessionId(sessionId);
        Command.Builder enlargement = Requests.put("ephemeral", "x".repeat(64));
        enlargement.getPutBuilder().setKeepSession(true);

        assertThat(group.getFailureCode(attachment)).isEqualTo(FailureCode.QUOTA_EXCEEDED);
        assertThat(group.getFailureCode(enlargement)).isEqualTo(FailureCode.QUOTA_EXCEEDED);
    }

    @Test
    void comparedRecordsCountAndDelayNoShortWrite() {
        for (int index = 0; index < 20_000; index++) {
            group.execute(Requests.put("key" + index, ""));
        }
        Command.Builder txn = Requests.executeAll(Requests.put("own", ""));
        txn.getTxnBuilder()
                .addComparesBuilder()
                .setKey(Requests.toBytes("k"))
                .setRangeEnd(Requests.toBytes("l"))
                .setVersion(1);

        assertThat(countLoggedWrites(txn)).isBetween(1, 64);
        assertThat(group.openSession(10_000)).isPositive();
    }
}

package io.viewstamp.statemachine.cost;

import static io.viewstamp.statemachine.Requests.executeAll;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.putEphemeral;
import static io.viewstamp.statemachine.Requests.selectRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.statemachine.TestGroup;
import org.junit.jupiter.api.Test;

class WriteCostTest {
    /** A write with a higher cost waits while a member delays large writes. */
    private static final int MAX_SMALL_WRITE_BYTES = 16 * 1024;

    @Test
    void acquisitionOfALockWith200WaitersIsASmallWrite() {
        assertThat(estimateAcquisitionBytes(createQueue(200))).isBetween(1L, (long) MAX_SMALL_WRITE_BYTES);
    }

    @Test
    void acquisitionOfALockWith300WaitersIsASmallWrite() {
        assertThat(estimateAcquisitionBytes(createQueue(300))).isBetween(1L, (long) MAX_SMALL_WRITE_BYTES);
    }

    @Test
    void acquisitionCostsAsMuchAsTheLargestValueOfItsQueue() {
        TestGroup group = createQueue(300);
        long sessionId = group.openSession(60_000);
        estimateAcquisitionBytes(group);

        group.execute(putEphemeral("lock/0", "x".repeat(50_000), sessionId));
        assertThat(estimateAcquisitionBytes(group)).isGreaterThan(50_000);

        group.execute(putEphemeral("lock/0", "", sessionId));
        assertThat(estimateAcquisitionBytes(group)).isBetween(1L, (long) MAX_SMALL_WRITE_BYTES);

        group.execute(put("lock/0", "x".repeat(50_000)));
        assertThat(estimateAcquisitionBytes(group)).isGreaterThan(50_000);
    }

    @Test
    void estimatesScanOneUnindexedQueuePerExecutedQueueRead() {
        TestGroup group = createQueue(300);
        long sessionId = group.openSession(60_000);
        for (int index = 0; index < 300; index++) {
            group.execute(putEphemeral("mixed/" + index, "", sessionId));
        }
        group.execute(put("mixed/persistent", ""));
        Command.Builder command = executeAll(put("counter", ""));
        for (String name : new String[] {"mixed", "lock"}) {
            command.getTxnBuilder()
                    .addSuccessBuilder()
                    .setRange(selectRange(name + "/", name + "0")
                            .setSortTarget(RangeRequest.SortTarget.CREATE_REVISION)
                            .setLimit(1));
        }

        group.execute(command);
        assertThat(group.lastWriteCostBytes).isGreaterThan(200_000);
        group.execute(command);
        assertThat(group.lastWriteCostBytes).isLessThan(200_000);
    }

    private static TestGroup createQueue(int waiterCount) {
        TestGroup group = TestGroup.createActive();
        group.execute(put("unrelated", "x".repeat(100_000)));
        long sessionId = group.openSession(60_000);
        for (int index = 0; index < waiterCount; index++) {
            group.execute(putEphemeral("lock/" + index, "", sessionId));
        }
        return group;
    }

    private static long estimateAcquisitionBytes(TestGroup group) {
        long sessionId = group.openSession(60_000);
        Command.Builder acquisition = executeAll(putEphemeral("lock/new", "", sessionId));
        acquisition
                .getTxnBuilder()
                .addSuccessBuilder()
                .setRange(selectRange("lock/", "lock0")
                        .setSortTarget(RangeRequest.SortTarget.CREATE_REVISION)
                        .setLimit(1));
        group.execute(acquisition);
        return group.lastWriteCostBytes;
    }
}

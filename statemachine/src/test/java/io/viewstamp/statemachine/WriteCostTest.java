package io.viewstamp.statemachine;

import static io.viewstamp.statemachine.Requests.executeAll;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.putEphemeral;
import static io.viewstamp.statemachine.Requests.selectRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.testsupport.ExpectedFailure;
import org.junit.jupiter.api.Test;

class WriteCostTest {
    /** A write with a higher cost waits while a member delays large writes. */
    private static final int MAX_SMALL_WRITE_BYTES = 16 * 1024;

    @Test
    void acquisitionOfALockWith200WaitersIsASmallWrite() {
        assertThat(estimateAcquisitionBytes(200)).isBetween(1L, (long) MAX_SMALL_WRITE_BYTES);
    }

    @Test
    @ExpectedFailure("A read among more than 256 keys costs as much as the largest value of the namespace")
    void acquisitionOfALockWith300WaitersIsASmallWrite() {
        assertThat(estimateAcquisitionBytes(300)).isBetween(1L, (long) MAX_SMALL_WRITE_BYTES);
    }

    private static long estimateAcquisitionBytes(int waiterCount) {
        TestGroup group = TestGroup.createActive();
        group.execute(put("unrelated", "x".repeat(100_000)));
        long sessionId = group.openSession(60_000);
        for (int index = 0; index < waiterCount; index++) {
            group.execute(putEphemeral("lock/" + index, "", sessionId));
        }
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

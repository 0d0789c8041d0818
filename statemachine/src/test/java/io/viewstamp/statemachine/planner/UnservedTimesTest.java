package io.viewstamp.statemachine.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.testsupport.ExpectedFailure;
import org.junit.jupiter.api.Test;

class UnservedTimesTest {
    private final LoadedFleet loaded = new LoadedFleet(4);
    private final TestFleet fleet = loaded.fleet;

    /** A move of a backup starts a new epoch, and with it a new view. */
    @Test
    @ExpectedFailure("Only the planner of one view knows since when a shard is unserved")
    void unservedTimeOfAReservedShardContinuesInANewView() {
        fleet.start(1, name -> fleet.createJoin(name).setRejoinTimeoutMillis(120_000))
                .getFirst()
                .crash();
        fleet.runFor(30_000);

        fleet.failOver();
        fleet.runFor(1000);

        assertThat(loaded.getStatus().getShards(0).getUnservedMillis()).isGreaterThanOrEqualTo(30_000);
    }
}

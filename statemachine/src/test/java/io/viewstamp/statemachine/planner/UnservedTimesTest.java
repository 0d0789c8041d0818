package io.viewstamp.statemachine.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.statemachine.TestFleet;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class UnservedTimesTest {
    private final LoadedFleet loaded = new LoadedFleet(4);
    private final TestFleet fleet = loaded.fleet;

    private void crashReservedWorker() {
        fleet.start(1, name -> fleet.createJoin(name).setRejoinTimeoutMillis(3_600_000))
                .getFirst()
                .crash();
    }

    private long getUnservedMillis() {
        return loaded.getStatus().getShards(0).getUnservedMillis();
    }

    /** A move of a backup starts a new epoch, and with it a new view. */
    @Test
    void unservedTimeOfAReservedShardContinuesInANewView() {
        crashReservedWorker();
        fleet.runFor(30_000);
        long formerMillis = getUnservedMillis();

        fleet.failOver();
        fleet.runFor(1000);

        assertThat(getUnservedMillis()).isGreaterThanOrEqualTo(30_000).isEqualTo(formerMillis + 1000);
        assertThat(loaded.getStatus().getStatistics().getUnservedMillis())
                .as("the counter of the new primary")
                .isBetween(4 * 900L, 4 * 1000L);
    }

    @Test
    void replicaThatHasJustLoadedItsStateLacksAtMostAnEighth() throws IOException {
        crashReservedWorker();
        fleet.runFor(600_000);
        long formerMillis = getUnservedMillis();

        fleet.failOverToRestoredReplica();
        fleet.runFor(1000);

        assertThat(getUnservedMillis()).isBetween(formerMillis * 7 / 8, formerMillis + 1000);
    }

    @Test
    void grantEndsTheRecordedInterruption() {
        crashReservedWorker();
        fleet.runFor(30_000);
        fleet.start(1, name -> fleet.createJoin(name).setRejoinTimeoutMillis(3_600_000))
                .getFirst()
                .close();

        fleet.failOver();
        fleet.runFor(1000);

        assertThat(getUnservedMillis()).isBetween(900L, 1000L);
    }

    @Test
    void lastingInterruptionOfALargeSetNeedsFewEntries() {
        fleet.shardCount = 5000;
        fleet.join(fleet.createJoin("small").setMaxShards(1));
        fleet.runFor(60_000);
        fleet.failOver();
        fleet.runFor(600_000);
        assertThat(loaded.getStatus().getShardsList().stream().filter(shard -> shard.getUnservedMillis() >= 660_000))
                .hasSize(4999);

        long initialCommitNumber = fleet.group.commitNumber;
        fleet.runFor(600_000);

        assertThat(fleet.group.commitNumber - initialCommitNumber).isBetween(1L, 8L);
    }
}

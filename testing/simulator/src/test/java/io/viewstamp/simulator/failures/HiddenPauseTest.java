package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Leadership;
import io.viewstamp.simulator.control.ScriptedCluster;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.testsupport.ExpectedFailure;
import org.junit.jupiter.api.Test;

class HiddenPauseTest {
    @Test
    @ExpectedFailure("A client cannot notice a pause that its clocks omit")
    void leaderWhoseClockOmitsAPauseDoesNotLeadBesideItsSuccessor() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        ScriptedClient holder = new ScriptedClient(cluster, "holder");
        Leadership leadership = holder.becomeLeader();
        long pauseStartNanos = cluster.scheduler.getNowNanos();

        holder.process.pause(60 * Scheduler.SECOND);
        Leadership successor = new ScriptedClient(cluster, "successor").becomeLeader();
        holder.process.hidePause(cluster.scheduler.getNowNanos() - pauseStartNanos);

        assertThat(leadership.isLeader() && successor.isLeader()).isFalse();
    }
}

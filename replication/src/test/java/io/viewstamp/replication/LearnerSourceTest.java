package io.viewstamp.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.replication.Message.GetState;
import io.viewstamp.replication.Message.PrepareOk;
import io.viewstamp.replication.Message.TransferProbe;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** F lacks the start of epoch 1, and A is the deposed primary of view 0. The previous member E learns view 1's log. */
class LearnerSourceTest {
    private final TestGroup group = new TestGroup(1, "A", "B", "C", "D", "E");
    private final TestNode deposedPrimary = group.getNode("A");
    private final TestNode learner = group.getNode("E");
    private final TestNode newMember = group.getNode("F");

    @BeforeEach
    void startLearnerInLaterView() {
        group.commit("w0");
        group.dropRule =
                packet -> packet.from().equals("F") && (packet.is(GetState.class) || packet.is(TransferProbe.class));
        group.reconfigure("A", "B", "C", "D", "F");
        List.of("A", "F").forEach(group::isolate);
        deposedPrimary.paused = true;
        group.run(2_000);
        group.commit("w1");
        group.commit("w2");
        group.dropRule = packet -> packet.is(PrepareOk.class) && !packet.from().equals("F");
        group.requestMembers("B", "C", "D", "E", "F");
        group.run(200);
        assertThat(newMember.getStatus()).isEqualTo(ReplicaStatus.TRANSITIONING);
        assertThat(learner.getStatus()).isEqualTo(ReplicaStatus.LEARNER);
        assertThat(learner.commands).containsExactly("w0", "w1", "w2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberTakesNoStateOfItsEpochFromALearner(boolean fromCheckpoint) {
        if (fromCheckpoint) {
            learner.writeCheckpoint();
            group.run(Timeouts.LOG_TRIM_DELAY_MILLIS + 100);
        }
        group.cutLinks.removeAll(List.of("F>E", "E>F"));
        List.of("B", "C", "D").forEach(member -> group.cutLinks.add(member + ">E"));
        group.run(30_000);
        assertThat(newMember.getStatus()).isEqualTo(ReplicaStatus.TRANSITIONING);
        assertThat(newMember.commands).doesNotContain("w1");

        group.cutLinks.removeAll(List.of("F>A", "A>F"));
        deposedPrimary.paused = false;
        deposedPrimary.replica.onPeerConnected("F");
        group.run(200);
        group.assertConverges("w0", "w1", "w2");
    }

    @Test
    void learnerStoresTheViewOfItsSource() {
        learner.reboot();
        assertThat(learner.replica.getReport().view()).isEqualTo(1);
    }
}

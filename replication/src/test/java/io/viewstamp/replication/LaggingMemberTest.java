package io.viewstamp.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Member C has forgotten nothing, but refuses all entries, as for lack of memory. */
class LaggingMemberTest {
    private static void refuseEntries(TestGroup group) {
        group.dropRule = packet -> packet.to().equals("C")
                && (packet.is(Message.Prepare.class)
                        || packet.is(Message.StartView.class)
                        || packet.is(Message.NewState.class));
    }

    @ParameterizedTest
    @ValueSource(strings = {"A", "B"})
    void memberRecoversWhileAnotherCannotFinishItsViewChange(String rebootedName) {
        var group = new TestGroup(1, "A", "B", "C");
        refuseEntries(group);
        group.commit("w");
        group.getNode("A").replica.transferPrimary("B");
        group.run(500);
        assertThat(group.getNode("C").getStatus()).isEqualTo(ReplicaStatus.VIEW_CHANGE);

        group.getNode(rebootedName).reboot();
        group.run(30_000);

        group.commit("x");
        assertThat(group.findPrimary().commands).containsExactly("w", "x");
        group.assertConverges("w", "x");
    }

    @Test
    void membersRecoverWhileAnotherCannotFetchTheStartOfTheEpoch() {
        var group = new TestGroup(1, "A", "B", "C");
        group.isolate("C");
        group.commit("w");
        group.run(5_000);
        group.reconfigure("A", "B", "C", "D", "E");
        group.heal();
        refuseEntries(group);
        group.commit("x");
        group.run(1_000);
        assertThat(group.getNode("C").getStatus()).isEqualTo(ReplicaStatus.TRANSITIONING);

        group.getNode("A").reboot();
        group.getNode("B").reboot();
        group.run(30_000);

        group.commit("y");
        assertThat(group.findPrimary().commands).containsExactly("w", "x", "y");
        group.assertConverges("w", "x", "y");
    }
}

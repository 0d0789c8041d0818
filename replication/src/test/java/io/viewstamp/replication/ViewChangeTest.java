package io.viewstamp.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.replication.Message.DoViewChange;
import io.viewstamp.replication.Message.NewState;
import io.viewstamp.replication.Message.Prepare;
import io.viewstamp.replication.Message.PrepareOk;
import io.viewstamp.replication.Message.StartView;
import java.util.List;
import org.junit.jupiter.api.Test;

class ViewChangeTest extends ScriptedGroupTest {
    @Test
    void newPrimaryFetchesACommittedEntryThatItLacks() {
        group.dropRule = packet -> packet.to().equals("B");
        group.commit("w");
        a.kill();
        group.assertConverges("w");
        assertThat(group.countEvents(ProtocolEvent.PRIMARY_FETCHED_LOG)).isEqualTo(1);
    }

    /** The paper's state transfer truncates B's log and adopts the view first; that short log then wins. */
    @Test
    void keepsItsLogUntilTheLogOfTheLaterViewHasArrived() {
        String large = "w".repeat(300_000);
        commitWithoutC(large);
        group.isolate("C");
        group.dropRule = packet -> packet.is(NewState.class);
        raiseView(a, "C", 3);
        assertThat(a.getStatus()).isEqualTo(ReplicaStatus.NORMAL);

        a.kill();
        group.assertConverges(large);
    }

    @Test
    void ignoresADelayedStartView() {
        group.holdRule = packet -> packet.is(StartView.class) && packet.to().equals("C");
        a.kill();
        group.run(40);
        List<TestGroup.Packet> startViews = List.copyOf(group.held);
        group.heal();
        group.deliverHeld();
        group.commit("w");
        assertThat(startViews).isNotEmpty();
        startViews.forEach(group::deliver);

        b.kill();
        a.restart();
        group.assertConverges("w");
    }

    @Test
    void sendsNoVoteBeforeItsPromiseIsDurable() {
        group.holdRule = packet -> packet.from().equals("C");
        c.diskStalled = true;
        raiseView(c, "B", 1);
        assertThat(group.held).isEmpty();

        c.diskStalled = false;
        group.runUntilIdle();
        assertThat(group.held).anyMatch(packet -> packet.is(DoViewChange.class));
    }

    @Test
    void restartedPrimaryStartsAViewChangeEvenIfNobodySuspectsIt() {
        c.kill();
        a.diskStalled = true;
        group.submit(a, "unsynced");
        a.restart();
        group.runUntilIdle();

        assertThat(b.serving).isTrue();
        group.assertConverges("unsynced");
    }

    @Test
    void memberAloneInALaterViewRaisesTheViewOfTheOthers() {
        group.dropRule = packet -> packet.from().equals("B");
        raiseView(b, "C", 1);
        group.commit("w");
        group.assertConverges("w");
    }

    @Test
    void oneBrokenLinkChangesNoView() {
        for (String link : List.of("A>B", "B>A")) {
            group.cutLinks.add(link);
            group.run(10_000);
            group.commit(link);
        }
        assertThat(group.countEvents(ProtocolEvent.VIEW_CHANGE_STARTED)).isZero();
        group.assertConverges();
    }

    @Test
    void primaryThatReceivesNothingStepsDown() {
        group.cutLinks.addAll(List.of("B>A", "C>A"));
        group.run(1_000);

        assertThat(a.serving).isFalse();
        group.commit("w");
    }

    @Test
    void primaryWhoseQuorumNeedsAStalledDiskStepsDown() {
        group.reconfigure("A", "B", "C", "D", "E");
        group.cutLinks.addAll(List.of("C>A", "D>A", "A>C", "A>D"));
        group.getNode("E").diskStalled = true;
        group.reportedNodes.add("E");
        group.submit(a, "blocked");
        group.run(5_000);

        assertThat(a.serving).isFalse();
        group.commit("w");
    }

    @Test
    void isolatedMemberDoesNotKeepRaisingItsView() {
        group.isolate("A");
        group.run(60_000);
        assertThat(a.replica.getReport().view()).isEqualTo(1);
    }

    @Test
    void detectsAStalledReplicaOnALiveNode() {
        group.dropRule = packet -> packet.from().equals("A");
        b.replica.probePrimary();
        group.run(4_000);
        assertThat(b.serving).isTrue();
    }

    @Test
    void skipsAViewWhosePrimaryIsDown() {
        var five = new TestGroup(1, "A", "B", "C", "D", "E");
        five.getNode("A").kill();
        five.getNode("B").kill();
        five.run(TestGroup.TICK_MILLIS);
        assertThat(five.findPrimary().name).isEqualTo("C");
    }

    @Test
    void skipsAViewWhosePrimaryIsImpaired() {
        group.impairedNodes.add("B");
        a.kill();
        group.run(TestGroup.TICK_MILLIS);
        assertThat(c.serving).isTrue();
    }

    @Test
    void skipsNoViewIfAllSurvivorsAreImpaired() {
        group.impairedNodes.addAll(List.of("B", "C"));
        a.kill();
        group.run(TestGroup.TICK_MILLIS);
        assertThat(b.serving).isTrue();
    }

    @Test
    void impairedMemberBecomesPrimaryIfNoOtherReachesAQuorum() {
        var five = new TestGroup(1, "A", "B", "C", "D", "E");
        five.impairedNodes.add("B");
        five.cutLinks.addAll(List.of("C>D", "D>C", "C>E", "E>C", "D>E", "E>D"));
        five.getNode("A").kill();
        five.run(60_000);
        assertThat(five.getNode("B").serving).isTrue();
    }

    @Test
    void servesOnlyAfterAQuorumHasInstalledTheView() {
        group.dropRule = packet -> packet.is(Prepare.class);
        group.submit(a, "expire");
        group.isolate("A");
        group.dropRule = packet -> packet.is(StartView.class) || packet.is(PrepareOk.class);
        group.run(200);

        assertThat(b.getStatus()).isEqualTo(ReplicaStatus.NORMAL);
        assertThat(b.serving).isFalse();
    }

    @Test
    void transfersThePrimaryWithoutATimeout() {
        assertThat(a.replica.transferPrimary("C")).isTrue();
        group.runUntilIdle();
        assertThat(c.serving).isTrue();
    }

    @Test
    void logOfALaterViewWinsOverALongerLog() {
        group.isolate("A");
        List.of("x", "y", "z").forEach(command -> group.submit(a, command));
        group.run(200);
        group.commit("w");
        b.kill();

        group.assertConverges("w");
    }
}

package io.viewstamp.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.replication.Message.NoteSummary;
import io.viewstamp.replication.Message.RecordNotes;
import io.viewstamp.replication.Message.RecordNotesOk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Five members, so that a quorum needs two distinct backups. */
class NoteTest {
    private final TestGroup group = new TestGroup(1, "A", "B", "C", "D", "E");
    private final TestNode a = group.getNode("A");
    private final List<String> confirmedNotes = new ArrayList<>();
    private final List<String> summaries = new ArrayList<>();

    private void confirmNote(String note) {
        a.replica.confirmNote(note.getBytes(UTF_8), () -> confirmedNotes.add(note));
        group.runUntilIdle();
    }

    private void collectSummaries() {
        group.findPrimary()
                .replica
                .collectNoteSummaries(
                        received -> received.forEach(summary -> summaries.add(new String(summary, UTF_8))));
        group.runUntilIdle();
    }

    @Test
    void soleMemberConfirmsItsOwnNote() {
        TestGroup single = new TestGroup(1, "A");
        single.getNode("A").replica.confirmNote(new byte[1], () -> confirmedNotes.add("note"));
        single.runUntilIdle();

        assertThat(confirmedNotes).containsExactly("note");
    }

    @Test
    void laterRoundNeitherConfirmsNorWaitsForALostOne() {
        group.dropRule = packet -> packet.is(RecordNotes.class);
        confirmNote("lost");
        group.heal();
        confirmNote("delivered");
        assertThat(confirmedNotes).containsExactly("delivered");

        a.replica.onPeerConnected("B");
        group.runUntilIdle();
        assertThat(confirmedNotes).containsExactly("delivered", "lost");
        assertThat(group.getNode("B").notes).containsExactlyInAnyOrder("lost", "delivered");
    }

    @Test
    void slowRoundIsRepeatedOnlyAfterALongSilence() {
        group.holdRule = packet -> packet.is(RecordNotes.class) && packet.to().equals("B");
        group.dropRule = packet -> packet.is(RecordNotesOk.class);
        confirmNote("slow");
        group.run(Timeouts.MAX_RETRY_MILLIS - 2 * TestGroup.TICK_MILLIS);
        assertThat(group.held).hasSize(1);

        group.heal();
        group.run(4 * TestGroup.TICK_MILLIS);
        assertThat(confirmedNotes).containsExactly("slow");
    }

    @Test
    void repeatedConfirmationOfOneBackupIsNoQuorum() {
        group.holdRule = packet -> packet.is(RecordNotesOk.class);
        confirmNote("note");
        group.deliver(group.held.getFirst());
        group.deliver(group.held.getFirst());
        assertThat(confirmedNotes).isEmpty();

        group.deliver(group.held.get(1));
        assertThat(confirmedNotes).containsExactly("note");
    }

    @Test
    void backupsOfALaterViewRecordAndConfirmNoNote() {
        a.paused = true;
        group.run(200);
        group.commit("w");
        a.paused = false;
        confirmNote("late");
        group.run(1_000);

        assertThat(confirmedNotes).isEmpty();
        assertThat(group.nodes.values()).allMatch(node -> node.notes.isEmpty());
    }

    @Test
    void summariesComeFromTwoBackupsAndCoverANoteThatTheNewPrimaryMissed() {
        group.dropRule =
                packet -> packet.is(RecordNotes.class) && List.of("B", "C").contains(packet.to());
        confirmNote("note");
        assertThat(confirmedNotes).containsExactly("note");
        a.kill();
        group.run(200);
        assertThat(group.findPrimary().notes).isEmpty();

        group.dropRule = packet -> packet.is(NoteSummary.class);
        group.holdRule = packet -> packet.is(NoteSummary.class) && packet.from().equals("C");
        collectSummaries();
        group.deliver(group.held.getFirst());
        group.deliverHeld();
        assertThat(summaries).isEmpty();

        group.dropRule = packet -> packet.from().equals("E");
        group.run(300);
        assertThat(summaries).containsExactly("C[]", "D[note]");
    }

    @Test
    void notesCountAsMissedUntilARecoveryEnds() {
        TestNode b = group.getNode("B");
        group.isolate("B");
        b.reboot();
        group.run(500);
        int countDuringRecovery = b.missedNotesCount;

        group.assertConverges();
        assertThat(b.missedNotesCount).isGreaterThan(countDuringRecovery);
    }

    @Test
    void newEpochMissesNotesButANewViewDoesNot() {
        TestNode c = group.getNode("C");
        group.commit("w");
        int initialCount = c.missedNotesCount;
        assertThat(a.replica.transferPrimary("B")).isTrue();
        group.run(200);
        assertThat(c.missedNotesCount).isEqualTo(initialCount);

        group.reconfigure("A", "B", "C", "D", "F");
        assertThat(c.missedNotesCount).isGreaterThan(initialCount);
    }
}

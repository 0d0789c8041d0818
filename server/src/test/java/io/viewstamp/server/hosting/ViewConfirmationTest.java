package io.viewstamp.server.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.replication.Envelope;
import io.viewstamp.replication.Message.ConfirmView;
import io.viewstamp.replication.Message.ConfirmViewOk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two primaries on one loop whose backups are on the same peer. Both backups have answered round 2 in this generation. */
class ViewConfirmationTest {
    private static final long VERSION = 7;

    private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
    private final List<Long> sharedRounds = new ArrayList<>();
    private final PeerReadRounds peer = new PeerReadRounds(1000, deferredTasks::add, sharedRounds::add);
    private final Group group = new Group();
    private final Group otherGroup = new Group();

    private final class Group {
        final List<Long> sentRounds = new ArrayList<>();
        final List<Long> confirmedRounds = new ArrayList<>();
        final ViewConfirmation confirmation = new ViewConfirmation(
                peer,
                request -> sentRounds.add(((ConfirmView) request.message()).round()),
                reply -> confirmedRounds.add(((ConfirmViewOk) reply.message()).round()));

        void startRound(long epoch, long view, long round) {
            confirmation.requestConfirmation(new Envelope(epoch, view, 0, new ConfirmView(round)), round);
        }

        void runIteration(long round) {
            startRound(0, 0, round);
            finishIteration();
        }

        void receiveReply(long round) {
            confirmation.onReply(new Envelope(0, 0, 0, new ConfirmViewOk(round)), round);
        }
    }

    private void finishIteration() {
        while (!deferredTasks.isEmpty()) {
            deferredTasks.remove().run();
        }
    }

    @BeforeEach
    void learnMetadataVersion() {
        for (Group each : List.of(group, otherGroup)) {
            each.runIteration(1);
            each.receiveReply(1);
            each.runIteration(2);
        }
        peer.onReply(sharedRounds.getLast(), VERSION);
        for (Group each : List.of(group, otherGroup)) {
            assertThat(each.confirmedRounds).isEmpty();
            assertThat(each.sentRounds).containsExactly(1L, 2L);
            each.receiveReply(2);
            each.sentRounds.clear();
        }
        sharedRounds.clear();
    }

    @Test
    void groupsOfOneIterationShareOneMessage() {
        group.startRound(0, 0, 3);
        otherGroup.runIteration(3);
        peer.onReply(sharedRounds.getLast(), VERSION);

        assertThat(sharedRounds).hasSize(1);
        assertThat(List.of(group, otherGroup)).allSatisfy(each -> {
            assertThat(each.sentRounds).isEmpty();
            assertThat(each.confirmedRounds).containsExactly(3L);
        });
    }

    @Test
    void onlyARoundOfThisProcessThatBeganAfterTheRequestConfirmsIt() {
        group.runIteration(3);
        group.runIteration(4);
        peer.onReply(sharedRounds.getLast() + 1, VERSION);
        peer.onReply(1, VERSION);
        assertThat(group.confirmedRounds).isEmpty();

        peer.onReply(sharedRounds.getFirst(), VERSION);
        assertThat(group.confirmedRounds).containsExactly(3L);
    }

    @Test
    void anotherMetadataVersionMakesEveryGroupAskItsBackup() {
        group.runIteration(3);
        peer.onReply(sharedRounds.getLast(), VERSION + 1);
        otherGroup.runIteration(3);

        assertThat(List.of(group, otherGroup)).allSatisfy(each -> {
            assertThat(each.sentRounds).containsExactly(3L);
            assertThat(each.confirmedRounds).isEmpty();
        });
    }

    @Test
    void replyThatMayPrecedeTheGenerationIsNotReused() {
        otherGroup.runIteration(3);
        peer.onReply(sharedRounds.getLast(), VERSION + 1);
        group.runIteration(2);
        group.receiveReply(2);
        group.runIteration(3);

        assertThat(group.sentRounds).containsExactly(2L, 3L);
    }

    @Test
    void replyIsNotReusedInAnotherViewOrEpoch() {
        for (long round = 3; round <= 4; round++) {
            group.startRound(0, 3, round);
            otherGroup.startRound(1, 0, round);
            group.receiveReply(round);
            otherGroup.receiveReply(round);
        }

        assertThat(group.sentRounds).containsExactly(3L, 4L);
        assertThat(otherGroup.sentRounds).containsExactly(3L, 4L);
    }

    @Test
    void versionFromAnEarlierConnectionConfirmsNothing() {
        peer.endGeneration();
        group.runIteration(3);
        group.receiveReply(3);
        group.runIteration(4);
        peer.onReply(sharedRounds.getLast(), VERSION);

        assertThat(group.confirmedRounds).isEmpty();
        assertThat(group.sentRounds).containsExactly(3L, 4L);
    }

    @Test
    void requestsBeyondTheLimitShareTheRoundAfterTheNextReply() {
        for (long round = 3; round <= 20; round++) {
            group.runIteration(round);
        }
        assertThat(sharedRounds).hasSize(PeerReadRounds.MAX_ROUNDS_IN_FLIGHT);

        peer.onReply(sharedRounds.getFirst(), VERSION);
        finishIteration();
        peer.onReply(sharedRounds.getLast(), VERSION);
        assertThat(sharedRounds).hasSize(PeerReadRounds.MAX_ROUNDS_IN_FLIGHT + 1);
        assertThat(group.confirmedRounds).endsWith(20L);
    }

    @Test
    void ticksReplaceLostRoundsAndThenEndTheGeneration() {
        for (long round = 3; round <= 20; round++) {
            group.runIteration(round);
        }
        peer.tick();
        assertThat(sharedRounds).hasSize(PeerReadRounds.MAX_ROUNDS_IN_FLIGHT + 1);

        for (int count = 0; count < PeerReadRounds.MAX_SILENT_TICKS; count++) {
            peer.tick();
        }
        assertThat(group.sentRounds).endsWith(20L);
    }
}

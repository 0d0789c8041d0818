package io.viewstamp.statemachine.tickets;

import static io.viewstamp.statemachine.Requests.delete;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.putEphemeral;
import static io.viewstamp.statemachine.Requests.read;
import static io.viewstamp.statemachine.Requests.revokeSession;
import static io.viewstamp.statemachine.Requests.selectRange;
import static io.viewstamp.statemachine.Requests.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AcquireTicketRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.ReleaseTickets;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestGroup;
import org.junit.jupiter.api.Test;

class RecentWritesTest {
    private final TestGroup group = TestGroup.createActive();
    private final long confirmedRevision = executeInOrder(put("key", "initial"));

    @Test
    void writesOfOtherKeysAreNoConflict() {
        executeInOrder(put("other", ""));
        executeInOrder(delete("other", ""));
        group.send(addBarrier(write(put("other", ""))));

        assertThat(isRefused(put("key", ""))).isFalse();
        assertThat(isRefused(put("absent", ""))).isFalse();
    }

    @Test
    void laterPutRefusesAPutAndADeletion() {
        executeInOrder(put("key", "later"));

        assertThat(isRefused(put("key", ""))).isTrue();
        assertThat(isRefused(delete("key", ""))).isTrue();
    }

    @Test
    void unappliedWriteIsAConflict() {
        group.send(addBarrier(write(put("key", "later"))));

        assertThat(isRefused(put("key", ""))).isTrue();
    }

    @Test
    void unappliedRangeDeletionIsAConflict() {
        group.send(addBarrier(write(delete("a", "z"))));

        assertThat(isRefused(put("key", ""))).isTrue();
    }

    @Test
    void deletionWithoutEffectIsAConflict() {
        executeInOrder(delete("absent", ""));
        assertThat(isRefused(put("absent", ""))).isTrue();

        executeInOrder(delete("x", "z"));
        assertThat(isRefused(put("y", ""))).isTrue();
    }

    @Test
    void deletionThatTookTheConfirmedRevisionIsNoConflict() {
        long revision = executeInOrder(delete("key", ""));

        assertThat(callInOrder(write(put("key", "")).setConfirmedRevision(revision))
                        .hasWrite())
                .isTrue();
    }

    @Test
    void laterPutIsAConflictAfterItsKeyIsGone() {
        long sessionId = group.openSession(60_000);
        executeInOrder(putEphemeral("leased", "", sessionId));
        group.execute(revokeSession(sessionId));
        executeInOrder(put("deleted", ""));
        group.execute(delete("deleted", ""));

        assertThat(isRefused(put("leased", ""))).isTrue();
        assertThat(isRefused(put("deleted", ""))).isTrue();
    }

    @Test
    void deletionOfAnEarlierViewIsAConflict() {
        executeInOrder(delete("absent", ""));
        group.changeView(false, 0);

        assertThat(isRefused(put("absent", ""))).isTrue();
        assertThat(isRefused(put("key", ""))).isFalse();
    }

    @Test
    void ticketOfAPutDelaysWritesAndNoReads() {
        long ticket = callInOrder(Request.newBuilder()
                        .setAcquireTicket(AcquireTicketRequest.newBuilder()
                                .setRequestId(1)
                                .setCommand(put("key", ""))
                                .setLifetimeMillis(1000)))
                .getAcquireTicket();

        assertThat(callInOrder(read(selectRange("key", ""))).hasRange()).isTrue();
        assertThat(callInOrder(write(put("key", "later"))).getFailure().getReleaseBarrier())
                .isEqualTo(ticket);
        TestCaller holder = group.send(write(put("key", "earlier")).setReleaseTicket(ticket));
        assertThat(isRefused(put("key", ""))).isTrue();
        assertThat(holder.getOnlyResponse().hasWrite()).isTrue();
    }

    private boolean isRefused(Command.Builder command) {
        Response response = callInOrder(write(command).setConfirmedRevision(confirmedRevision));
        assertThat(response.hasWrite() || response.getFailure().getCode() == FailureCode.FENCED)
                .as("%s", response)
                .isTrue();
        return !response.hasWrite();
    }

    private long executeInOrder(Command.Builder command) {
        Response response = callInOrder(write(command));
        assertThat(response.hasWrite()).as("%s", response).isTrue();
        return response.getWrite().getRevision();
    }

    private Response callInOrder(Request.Builder request) {
        return group.call(addBarrier(request));
    }

    private static Request.Builder addBarrier(Request.Builder request) {
        return request.setReleaseBarrier(ReleaseTickets.INITIAL_BARRIER);
    }
}

package io.viewstamp.statemachine.tickets;

import static io.viewstamp.statemachine.Requests.activate;
import static io.viewstamp.statemachine.Requests.campaign;
import static io.viewstamp.statemachine.Requests.delete;
import static io.viewstamp.statemachine.Requests.executeAll;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.putEphemeral;
import static io.viewstamp.statemachine.Requests.read;
import static io.viewstamp.statemachine.Requests.registerClient;
import static io.viewstamp.statemachine.Requests.revokeSession;
import static io.viewstamp.statemachine.Requests.selectRange;
import static io.viewstamp.statemachine.Requests.toBytes;
import static io.viewstamp.statemachine.Requests.write;
import static io.viewstamp.statemachine.Requests.writeNumbered;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AcquireTicketRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.GetSessionRequest;
import io.viewstamp.protocol.ListSessionsRequest;
import io.viewstamp.protocol.ReleaseTickets;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestGroup;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TicketTableTest {
    private static final int LIFETIME_MILLIS = 1000;

    private final TestGroup group = TestGroup.createActive();
    private final long sessionId = group.openSession(60_000);
    private long lastRequestId;

    TicketTableTest() {
        group.execute(putEphemeral("lock/a", "", sessionId));
    }

    @Test
    void expiredTicketReleasesNothing() {
        long ticket = acquireTicket(delete("lock/a", ""));
        group.advanceTime(LIFETIME_MILLIS - TestGroup.TICK_MILLIS);
        assertThat(isDelayed(readKey("lock/a"))).isTrue();

        group.advanceTime(TestGroup.TICK_MILLIS);
        assertThat(hasKey("lock/a")).isTrue();

        assertThat(group.getFailureCode(createRelease(ticket))).isEqualTo(FailureCode.FENCED);
        assertThat(hasKey("lock/a")).isTrue();
    }

    @Test
    void revocationWithAnExpiredTicketMakesNoRenewalNeedTheLog() {
        long ticket = acquireTicket(revokeSession(sessionId));
        group.advanceTime(LIFETIME_MILLIS);
        assertThat(group.getFailureCode(write(revokeSession(sessionId)).setReleaseTicket(ticket)))
                .isEqualTo(FailureCode.FENCED);

        group.isLogFull = true;

        assertThat(group.tryRenew(sessionId)).isTrue();
    }

    /** The new primary has granted as many tickets as the old one, so consecutive numbers would match. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void ticketOfAnEarlierViewReleasesNothing(int viewChangeCount) {
        long ticket = acquireTicket(delete("lock/a", ""));
        for (int count = 0; count < viewChangeCount; count++) {
            group.changeView(false, 0);
        }
        assertThat(hasKey("lock/a")).isTrue();
        acquireTicket(delete("other", ""));

        assertThat(group.getFailureCode(createRelease(ticket))).isEqualTo(FailureCode.FENCED);
        assertThat(hasKey("lock/a")).isTrue();
    }

    @Test
    void barrierOfAnEarlierViewExemptsFromNoTicket() {
        acquireTicket(delete("lock/a", ""));
        long barrier = callInOrder(readKey("lock/a")).getFailure().getReleaseBarrier();
        group.changeView(false, 0);

        acquireTicket(delete("other", ""));
        acquireTicket(delete("lock/a", ""));

        assertThat(group.getFailureCode(readKey("lock/a").setReleaseBarrier(barrier)))
                .isEqualTo(FailureCode.FAILED_PRECONDITION);
    }

    @Test
    void readThatIsConfirmedOnAFormerPrimaryIsRefused() {
        TestCaller reader = group.send(readKey("lock/a").setReleaseBarrier(ReleaseTickets.INITIAL_BARRIER));
        group.swapPrimary();
        group.send(createTicketRequest(delete("lock/a", "")));

        group.runConfirmations();

        assertThat(reader.getFailureCode()).isEqualTo(FailureCode.OVERLOADED);
    }

    @Test
    void readWaitsUntilTheReleaseHasExecutedAlsoAfterTheLifetime() {
        long ticket = acquireTicket(delete("lock/a", ""));
        group.send(createRelease(ticket));
        group.send(Request.newBuilder().setReturnTicket(ticket));
        group.runTicks(2 * LIFETIME_MILLIS, () -> {});

        TestCaller reader = group.send(readKey("lock/a").setReleaseBarrier(ReleaseTickets.INITIAL_BARRIER));
        group.runConfirmations();
        assertThat(reader.getFailureCode()).isEqualTo(FailureCode.FAILED_PRECONDITION);

        group.commitEntries();
        assertThat(hasKey("lock/a")).isFalse();
    }

    @Test
    void writeWaitsOnlyUntilTheReleaseIsAppended() {
        long ticket = acquireTicket(delete("lock/a", ""));
        assertThat(isDelayed(write(put("lock/a", "")))).isTrue();

        group.send(createRelease(ticket));

        assertThat(isDelayed(write(put("lock/a", "")))).isFalse();
        assertThat(hasKey("lock/a")).isTrue();
    }

    @Test
    void ticketAdmitsOneWriteWhoseRetryGetsItsResult() {
        long clientId = group.execute(registerClient()).getClientId();
        Request.Builder release = writeNumbered(clientId, 1, 1, delete("lock/a", ""))
                .setReleaseTicket(acquireTicket(delete("lock/a", "")));
        TestCaller first = group.send(release);
        group.send(write(put("lock/a", "")).setReleaseBarrier(ReleaseTickets.INITIAL_BARRIER));
        TestCaller second = group.send(createRelease(release.getReleaseTicket()));

        assertThat(group.call(release)).isEqualTo(first.getOnlyResponse());
        assertThat(second.getFailureCode()).isEqualTo(FailureCode.FENCED);
        assertThat(hasKey("lock/a")).isTrue();
    }

    /** Without the barrier, each of these calls would find a ticket in every attempt. */
    @Test
    void repeatedCallIgnoresLaterTickets() {
        Command.Builder toggle = executeAll(putEphemeral("lock/a", "", sessionId));
        toggle.getTxnBuilder().addComparesBuilder().setKey(toBytes("lock/a")).setCreateRevision(0);
        toggle.getTxnBuilder()
                .addFailureBuilder()
                .setDeleteRange(delete("lock/a", "").getDeleteRange());
        long ticket = acquireTicket(delete("lock/a", ""));
        List<Request.Builder> calls = List.of(
                createTicketRequest(toggle), createTicketRequest(toggle), readKey("lock/a"), write(put("lock/a", "")));
        for (Request.Builder call : calls) {
            Failure refusal = callInOrder(call).getFailure();
            assertThat(refusal.getRetryDelayMillis()).isPositive();
            call.setReleaseBarrier(refusal.getReleaseBarrier());
        }

        assertThat(group.call(createRelease(ticket)).getWrite().getDeleteRange().getDeletedCount())
                .isOne();

        assertThat(calls).map(group::call).noneMatch(Response::hasFailure);
        assertThat(isDelayed(readKey("lock/a"))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"key", "range", "transaction", "revocation"})
    void ticketDelaysExactlyTheCallsOnWhatItDeletes(String releaseKind) {
        long otherSessionId = group.openSession(60_000);
        long revision = group.execute(putEphemeral("lock0", "", otherSessionId)).getRevision();
        Command.Builder comparison = executeAll(put("data", ""));
        comparison
                .getTxnBuilder()
                .addComparesBuilder()
                .setKey(toBytes("lock/a"))
                .setVersion(1);
        boolean isRevocation = releaseKind.equals("revocation");
        acquireTicket(
                switch (releaseKind) {
                    case "key" -> delete("lock/a", "");
                    case "range" -> delete("lock/", "lock0");
                    case "transaction" -> executeAll(put("copy", ""), delete("lock/a", ""));
                    default -> revokeSession(sessionId);
                });

        assertThat(List.of(
                        readKey("lock/a"),
                        read(selectRange("a", "\0")),
                        read(selectRange("lock/a", "lock/b")),
                        write(put("lock/a", "")),
                        write(delete("a", "z")),
                        write(comparison),
                        createTicketRequest(delete("lock/a", "")),
                        readSession(sessionId, true)))
                .allMatch(this::isDelayed);
        assertThat(List.of(
                        readKey("lock0"),
                        read(selectRange("a", "lock/")),
                        read(selectRange("lock0", "\0")),
                        read(selectRange("lock/a", "").setRevision(revision)),
                        write(put("data", "")),
                        write(putEphemeral("lock0", "", otherSessionId)),
                        readSession(otherSessionId, true)))
                .noneMatch(this::isDelayed);
        assertThat(isDelayed(write(put("copy", "")))).isEqualTo(releaseKind.equals("transaction"));
        Command.Builder reopening = Command.newBuilder();
        reopening.getOpenSessionBuilder().setSessionId(sessionId).setTtlMillis(60_000);
        assertThat(List.of(
                        write(putEphemeral("data", "", sessionId)),
                        write(reopening),
                        readSession(sessionId, false),
                        Request.newBuilder().setListSessions(ListSessionsRequest.getDefaultInstance())))
                .allMatch(request -> isDelayed(request) == isRevocation);
    }

    @Test
    void ticketsDelayNoRenewalGrantOrOtherNativeRequest() {
        acquireTicket(revokeSession(sessionId));
        acquireTicket(delete("a", "b"));

        assertThat(group.tryRenew(sessionId)).isTrue();
        assertThat(group.execute(campaign("election", sessionId)).getLeader().getToken())
                .isPositive();
        assertThat(group.call(readKey("lock/a")).hasRange()).isTrue();
        group.execute(put("a", ""));
        assertThat(isDelayed(readKey("a"))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nativePutOfAnEphemeralKeyEndsItsTickets(boolean usesTransaction) {
        long ticket = acquireTicket(delete("lock/a", ""));
        Command.Builder put = putEphemeral("lock/a", "", sessionId);

        group.execute(usesTransaction ? executeAll(put, put("data", "")) : put);

        assertThat(group.getFailureCode(createRelease(ticket))).isEqualTo(FailureCode.FENCED);
    }

    @Test
    void duplicatesOfARequestShareOneTicketAlsoAfterItsReturn() {
        Request.Builder request = createTicketRequest(delete("lock/a", ""));
        long ticket = callInOrder(request).getAcquireTicket();
        assertThat(callInOrder(request).getAcquireTicket()).isEqualTo(ticket);

        group.call(Request.newBuilder().setReturnTicket(ticket));
        assertThat(callInOrder(request).getAcquireTicket()).isEqualTo(ticket);

        assertThat(hasKey("lock/a")).isTrue();
        assertThat(group.getFailureCode(createRelease(ticket))).isEqualTo(FailureCode.FENCED);
    }

    @Test
    void memoryAndLifetimeOfTicketsAreLimited() {
        int ticketCount = 0;
        while (!isDelayed(createTicketRequest(delete("k".repeat(4000) + ticketCount, "")))) {
            assertThat(++ticketCount).isLessThan(1100);
        }
        group.advanceTime(LIFETIME_MILLIS);
        acquireTicket(delete("k".repeat(4000), ""));

        Request.Builder request = createTicketRequest(delete("lock/a", ""));
        request.getAcquireTicketBuilder().setLifetimeMillis(ReleaseTickets.MAX_LIFETIME_MILLIS + 1);
        assertThat(group.getFailureCode(request)).isEqualTo(FailureCode.INVALID_ARGUMENT);
    }

    @Test
    void groupWithANodeOfThePreviousReleaseGrantsNoTicket() {
        TestGroup mixedGroup = new TestGroup(NamespaceOptions.DEFAULT);
        mixedGroup.supportedFeatureLevel = FeatureLevel.MIN_SUPPORTED;
        mixedGroup.execute(activate(1, 0, 0));

        assertThat(mixedGroup.getFailureCode(createTicketRequest(delete("lock/a", ""))))
                .isEqualTo(FailureCode.UNSUPPORTED);
    }

    private Request.Builder createTicketRequest(Command.Builder release) {
        return Request.newBuilder()
                .setAcquireTicket(AcquireTicketRequest.newBuilder()
                        .setRequestId(++lastRequestId)
                        .setCommand(release)
                        .setLifetimeMillis(LIFETIME_MILLIS));
    }

    private long acquireTicket(Command.Builder release) {
        Response response = callInOrder(createTicketRequest(release));
        assertThat(response.hasAcquireTicket()).as("%s", response).isTrue();
        return response.getAcquireTicket();
    }

    private static Request.Builder createRelease(long ticket) {
        return write(delete("lock/a", "")).setReleaseTicket(ticket);
    }

    private static Request.Builder readKey(String key) {
        return read(selectRange(key, ""));
    }

    private static Request.Builder readSession(long id, boolean withKeys) {
        return Request.newBuilder()
                .setGetSession(GetSessionRequest.newBuilder().setSessionId(id).setWithKeys(withKeys));
    }

    private Response callInOrder(Request.Builder request) {
        return group.call(request.setReleaseBarrier(ReleaseTickets.INITIAL_BARRIER));
    }

    private boolean isDelayed(Request.Builder request) {
        return callInOrder(request).getFailure().getReleaseBarrier() != 0;
    }

    private boolean hasKey(String key) {
        Response response = callInOrder(readKey(key));
        assertThat(response.hasRange()).as("%s", response).isTrue();
        return response.getRange().getKeyValuesCount() > 0;
    }
}

package io.viewstamp.statemachine.admission;

import static io.viewstamp.statemachine.Requests.campaign;
import static io.viewstamp.statemachine.Requests.closeSession;
import static io.viewstamp.statemachine.Requests.delete;
import static io.viewstamp.statemachine.Requests.executeAll;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.registerClient;
import static io.viewstamp.statemachine.Requests.resign;
import static io.viewstamp.statemachine.Requests.writeNumbered;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.Requests;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestGroup;
import io.viewstamp.statemachine.WritePriority;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The logged allocation: how the primary changes it, and how execution enforces it. */
class AllocationTest {
    private static final String LARGE_VALUE = "x".repeat(1 << 20);

    private final TestGroup group = TestGroup.createActive();
    private final long clientId = group.execute(registerClient()).getClientId();

    AllocationTest() {
        group.isCallerNode = false;
    }

    private static Command.Builder createLargeRead() {
        Command.Builder txn = executeAll(put("own", ""));
        txn.getTxnBuilder().addSuccessBuilder().setRange(Requests.selectRange("k", "l"));
        return txn;
    }

    @Test
    void allocationGrowsInStepsAndShrinksAfterADeletion() throws IOException {
        group.limitMemory(1 << 30, 0);
        for (int index = 0; index < 10_000; index++) {
            group.execute(put("key" + index, "x".repeat(100)));
            assertThat(group.backup.getAllocatedBytes()).isGreaterThanOrEqualTo(group.backup.getStateBytes());
        }
        assertThat(group.reserver.requestCount).isLessThan(200);
        assertThat(group.backup.getAllocatedBytes()).isLessThan(group.backup.getStateBytes() * 21 / 20);
        group.restoreBackup();

        group.execute(delete("k", "l"));
        group.advanceTime(6000);

        assertThat(group.backup.getAllocatedBytes()).isLessThan(40_000);
    }

    @Test
    void burstOfWritesWaitsForNoCommitWhileTheMembersHaveRoom() {
        group.limitMemory(1 << 30, 0);

        List<TestCaller> callers = IntStream.range(0, 5000)
                .mapToObj(index -> group.send(Requests.write(put("key" + index, "x".repeat(1000)))))
                .toList();
        group.runUntilIdle();

        assertThat(callers).allMatch(caller -> caller.getOnlyResponse().hasWrite());
        assertThat(group.reserver.requestCount).isLessThan(15);
    }

    @Test
    void silentMembersDelayGrowthButNoResignationOrDeletion() {
        group.limitMemory(1 << 30, 0);
        long sessionId = group.openSession(10_000);
        group.execute(campaign("election", sessionId));
        group.execute(put("small", "1"));
        group.reserver.isSilent = true;

        assertThat(group.getFailureCode(put("large", LARGE_VALUE))).isEqualTo(FailureCode.OVERLOADED);
        group.execute(resign("election", sessionId, 0));
        group.execute(delete("small", ""));

        group.reserver.isSilent = false;
        group.execute(put("large", LARGE_VALUE));
    }

    @Test
    void unforeseenResultKeepsItsRequestNumberAndFitsAtTheNextAttempt() throws IOException {
        group.execute(put("key", LARGE_VALUE));
        group.limitMemory(1 << 30, 0);

        assertThat(group.getFailureCode(writeNumbered(clientId, 1, 1, createLargeRead())))
                .isEqualTo(FailureCode.OVERLOADED);
        assertThat(group.primary.getInfo().getKeyCount()).isOne();
        assertThat(group.getFailureCode(writeNumbered(clientId, 2, 1, put("next", ""))))
                .isEqualTo(FailureCode.OUT_OF_ORDER);

        assertThat(group.call(writeNumbered(clientId, 1, 1, createLargeRead())).hasWrite())
                .isTrue();
        group.restoreBackup();
    }

    @Test
    void pipelinedResultsNeverExceedTheAllocation() {
        group.execute(put("key", LARGE_VALUE));
        long[] clientIds = LongStream.generate(
                        () -> group.execute(registerClient()).getClientId())
                .limit(50)
                .toArray();
        group.limitMemory(8 << 20, 0);
        long limitBytes = group.backup.getStateBytes() + (8 << 20);

        for (int attempt = 0; attempt < 20; attempt++) {
            Arrays.stream(clientIds).forEach(id -> group.send(writeNumbered(id, 1, 1, createLargeRead())));
            group.advanceTime(100);
            assertThat(group.backup.getStateBytes()).isLessThan(limitBytes + 20_000);
        }

        assertThat(Arrays.stream(clientIds).mapToObj(id -> group.call(writeNumbered(id, 1, 1, createLargeRead()))))
                .allMatch(response ->
                        response.hasWrite() || response.getFailure().getCode() == FailureCode.QUOTA_EXCEEDED)
                .filteredOn(Response::hasWrite)
                .hasSize(7);
    }

    @Test
    void criticalWindowAdmitsOnlyWritesThatFreeSomething() {
        long sessionId = group.openSession(10_000);
        group.execute(campaign("election", sessionId));
        group.execute(put("key", "value"));
        group.minWritePriority = WritePriority.RELEASE;

        for (Command.Builder command : List.of(put("key", ""), delete("absent", ""), campaign("other", sessionId))) {
            assertThat(group.getFailureCode(command)).isEqualTo(FailureCode.OVERLOADED);
        }
        for (Command.Builder command : List.of(
                registerClient(), delete("key", ""), resign("election", sessionId, 0), closeSession(sessionId))) {
            group.execute(command);
        }
    }

    @Test
    void writeThatWaitsOnlyAsAReleaseFailsOnlyIfItFreesNothingInTheCriticalWindow() {
        group.execute(put("key", "value"));
        Request.Builder absentDeletion = Requests.write(delete("absent", ""));
        Request.Builder release = Requests.write(delete("key", ""));
        List.of(absentDeletion, release)
                .forEach(request -> request.getWriteBuilder().setWaitsOnlyAsRelease(true));
        assertThat(group.call(absentDeletion).hasWrite()).isTrue();

        group.minWritePriority = WritePriority.RELEASE;
        assertThat(group.getFailureCode(absentDeletion)).isEqualTo(FailureCode.UNSUPPORTED);
        group.areWritesThrottled = true;
        assertThat(group.getFailureCode(release)).isEqualTo(FailureCode.OVERLOADED);
        group.areWritesThrottled = false;
        assertThat(group.call(release).hasWrite()).isTrue();
    }

    @Test
    void putThatKeepsASessionCountsAsCoordinationOnlyForAnEphemeralKey() {
        group.execute(Requests.putEphemeral("leader", "", group.openSession(10_000)));
        group.execute(put("persistent", ""));
        group.limitMemory(0, 1 << 20);
        Command.Builder proclamation = put("leader", "x".repeat(200));
        proclamation.getPutBuilder().setKeepSession(true);
        Command.Builder enlargement = put("persistent", "x".repeat(200));
        enlargement.getPutBuilder().setKeepSession(true);

        assertThat(group.getFailureCode(enlargement)).isEqualTo(FailureCode.QUOTA_EXCEEDED);
        group.minWritePriority = WritePriority.COORDINATION;
        assertThat(group.getFailureCode(enlargement)).isEqualTo(FailureCode.OVERLOADED);
        assertThat(group.execute(executeAll(proclamation)).getTxn().getSucceeded())
                .isTrue();
    }

    @Test
    void restrictedWindowAdmitsTheAcquisitionOfALockWithManyWaiters() {
        long sessionId = group.openSession(10_000);
        for (int index = 0; index < 300; index++) {
            group.execute(Requests.putEphemeral("lock/" + index, "", sessionId));
        }
        group.minWritePriority = WritePriority.COORDINATION;
        Command.Builder acquisition = executeAll(Requests.putEphemeral("lock/new", "", sessionId));
        acquisition
                .getTxnBuilder()
                .addSuccessBuilder()
                .setRange(Requests.selectRange("lock/", "lock0")
                        .setSortTarget(RangeRequest.SortTarget.CREATE_REVISION)
                        .setLimit(1));

        assertThat(group.getFailureCode(put("key", ""))).isEqualTo(FailureCode.OVERLOADED);
        assertThat(group.execute(acquisition).getTxn().getResults(1).getRange().getKeyValuesCount())
                .isOne();
    }

    @Test
    void deferredRegistrationIsLoggedOnceWithTheFirstRelease() throws IOException {
        group.execute(put("key", "first"));
        group.isCallerNode = false;
        group.minWritePriority = WritePriority.RELEASE;
        TestCaller registration = group.send(Requests.write(Requests.registerClient()));
        assertThat(group.getUncommittedCount()).isZero();
        long clientId = registration.responses.getFirst().getWrite().getClientId();
        long lostClientId = group.execute(Requests.registerClient()).getClientId();
        Command.Builder deletion = Requests.delete("key", "");

        Response result = group.call(Requests.writeNumbered(clientId, 1, 1, deletion));
        assertThat(result.getWrite().hasDeleteRange()).isTrue();
        group.minWritePriority = WritePriority.BULK;
        group.execute(put("key", "second"));
        assertThat(group.call(Requests.writeNumbered(clientId, 1, 1, deletion))).isEqualTo(result);
        group.restoreBackup();
        group.changeView(true, 0);

        assertThat(group.call(Requests.writeNumbered(clientId, 1, 1, deletion))).isEqualTo(result);
        assertThat(group.getFailureCode(Requests.writeNumbered(lostClientId, 1, 1, deletion)))
                .isEqualTo(FailureCode.CLIENT_EVICTED);
        assertThat(group.primary.getInfo().getKeyCount()).isOne();
    }

    @Test
    void smallResultsNeedNoReserve() {
        String longKey = "k".repeat(4096);
        group.execute(put(longKey, "x".repeat(100_000)));
        group.execute(put("small", "1"));
        group.limitMemory(-1, 0);

        assertThat(group.execute(createConditionalWrite("small", 0, put("small", "2")))
                        .getTxn()
                        .getResults(0)
                        .getRange()
                        .getKeyValues(0)
                        .getValue())
                .isEqualTo(Requests.toBytes("1"));
        Command.Builder exchange = put("small", "3");
        exchange.getPutBuilder().setReturnPrevious(true);
        assertThat(group.execute(exchange).getPut().hasPrevious()).isTrue();
        Command.Builder release = createConditionalWrite(longKey, 0, delete(longKey, ""));
        release.getTxnBuilder().getSuccessBuilder(0).getDeleteRangeBuilder().setReturnPrevious(true);
        release.getTxnBuilder().getFailureBuilder(0).getRangeBuilder().setKeysOnly(true);
        assertThat(group.execute(release).getTxn().getResults(0).getRange().getKeyValuesCount())
                .isOne();
        assertThat(group.getFailureCode(createConditionalWrite("new", 0, put("new", ""))))
                .isEqualTo(FailureCode.QUOTA_EXCEEDED);
    }

    @Test
    void largeReadIsRefusedOnlyIfItsBranchRuns() {
        long revision = group.execute(put("large", "x".repeat(100_000))).getRevision();
        group.limitMemory(-1, 0);

        Command.Builder update = createConditionalWrite("large", revision, put("large", "y".repeat(100_000)));
        Response firstResult = group.call(writeNumbered(clientId, 1, 1, update));
        assertThat(firstResult.getWrite().getTxn().getSucceeded()).isTrue();
        assertThat(group.call(writeNumbered(clientId, 1, 1, update))).isEqualTo(firstResult);
        assertThat(group.getFailureCode(writeNumbered(clientId, 2, 1, executeAll(update))))
                .isEqualTo(FailureCode.OVERLOADED);
        assertThat(group.getFailureCode(writeNumbered(clientId, 2, 1, executeAll(update))))
                .isEqualTo(FailureCode.QUOTA_EXCEEDED);

        group.execute(createConditionalWrite("large", revision + 1, delete("large", "")));
        assertThat(group.primary.getInfo().getKeyCount()).isZero();
    }

    @Test
    void manyReadsOfALongKeyNeedTheReserve() {
        String longKey = "k".repeat(4096);
        group.execute(put(longKey, ""));
        group.limitMemory(-1, 0);

        Command.Builder command = createConditionalWrite(longKey, 0, delete(longKey, ""));
        command.getTxnBuilder().getFailureBuilder(0).getRangeBuilder().setKeysOnly(true);
        for (int index = 0; index < 10; index++) {
            command.getTxnBuilder().addFailure(command.getTxn().getFailure(0));
        }
        assertThat(group.getFailureCode(writeNumbered(clientId, 1, 1, command))).isEqualTo(FailureCode.QUOTA_EXCEEDED);
    }

    private static Command.Builder createConditionalWrite(String key, long modRevision, Command.Builder operation) {
        Command.Builder command = executeAll(operation);
        command.getTxnBuilder()
                .addComparesBuilder()
                .setKey(Requests.toBytes(key))
                .setModRevision(modRevision);
        command.getTxnBuilder().addFailureBuilder().setRange(Requests.selectRange(key, ""));
        return command;
    }
}

package io.viewstamp.statemachine.shards;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.BoundProcessesRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.ProcessIdentity;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.testsupport.ExpectedFailure;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdentityOrderTest {
    private final TestFleet fleet = new TestFleet(4);

    /** Returns the join of a process that has started in another namespace. */
    private JoinShardSetRequest.Builder createJoin(long processId, long number) {
        return fleet.createJoin("pod")
                .setStartedElsewhere(true)
                .setProcess(ProcessIdentity.newBuilder().setId(processId).setNumber(number));
    }

    private void assertRefused(JoinShardSetRequest.Builder join, FailureCode expectedCode) {
        assertThat(fleet.getJoinFailure(join).getCode()).isEqualTo(expectedCode);
    }

    private TestFleet.Member assertTakeover(TestFleet.Member holder, JoinShardSetRequest.Builder join) {
        TestFleet.Member successor = fleet.join(join);
        fleet.runFor(TestFleet.BATCH_MILLIS);
        assertThat(holder.replacedMemberId).isEqualTo(holder.membership.getMemberId());
        assertThat(successor.getShards()).hasSize(4);
        return successor;
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void numbersDecideWhateverTheClocks(boolean isHolderPresent) throws IOException {
        TestFleet.Member holder =
                fleet.join(createJoin(1, 20).setStartMicros(5000).setRejoinTimeoutMillis(60_000));
        if (!isHolderPresent) {
            holder.close();
        }
        fleet.failOverToRestoredReplica();

        assertRefused(createJoin(2, 19).setStartMicros(9000).setStartedElsewhere(false), FailureCode.INSTANCE_REPLACED);
        assertThat(fleet.join(createJoin(3, 21).setStartMicros(1000)).membership.getPredecessorId())
                .isOne();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 20})
    void processWithoutProofWaitsUntilTheHolderHasLeft(long holderNumber) {
        TestFleet.Member holder = fleet.join(createJoin(1, holderNumber));
        JoinShardSetRequest.Builder join = createJoin(2, 20 - holderNumber);
        join.getProcessBuilder().setStartGeneration(holder.membership.getIncarnation() - 1);

        assertRefused(join, FailureCode.INSTANCE_IN_USE);
        assertThat(holder.replacedMemberId).isZero();
        holder.close();
        assertThat(fleet.join(join).membership.getPredecessorId()).isZero();
    }

    @Test
    void sessionThatIsOpenedAfterTheHoldersJoinIsProof() {
        TestFleet.Member holder = fleet.join(createJoin(1, 20));
        JoinShardSetRequest.Builder join = createJoin(2, 0);
        join.getProcessBuilder().setStartGeneration(holder.membership.getIncarnation() + 1);

        assertTakeover(holder, join);
        // This process has not received its incarnation.
        assertRefused(createJoin(1, 20), FailureCode.INSTANCE_REPLACED);
    }

    @Test
    void sessionsOrderProcessesThatStartInOneNamespaceAtTheSameTime() {
        List<JoinShardSetRequest.Builder> joins = List.of(createJoin(1, 0), createJoin(2, 0), createJoin(3, 20));
        joins.forEach(join ->
                join.getProcessBuilder().setStartGeneration(join.getProcess().getId()));
        TestFleet.Member holder = fleet.join(joins.get(1));
        assertThat(holder.membership.getIncarnation()).isGreaterThanOrEqualTo(3);

        assertRefused(joins.get(0), FailureCode.INSTANCE_REPLACED);
        assertTakeover(holder, joins.get(2));
    }

    private JoinShardSetRequest.Builder createJoin(long processId, long number, long startGeneration) {
        JoinShardSetRequest.Builder join = createJoin(processId, number);
        join.getProcessBuilder().setStartGeneration(startGeneration);
        return join;
    }

    /** The earliest process has the lowest number, but the last session. */
    @Test
    void earliestProcessDoesNotDisplaceOneThatStartedDuringACatalogOutage() throws IOException {
        assertTakeover(fleet.join(createJoin(2, 2, 1)), createJoin(3, 0, 2));
        fleet.failOverToRestoredReplica();

        assertRefused(createJoin(1, 1, 3), FailureCode.INSTANCE_REPLACED);
    }

    /** The latest process has the highest number, but the first session. */
    @Test
    void replacedProcessWithoutANumberDoesNotDisplaceALaterSuccessor() throws IOException {
        TestFleet.Member second = assertTakeover(fleet.join(createJoin(1, 0, 2)), createJoin(2, 1, 3));
        assertTakeover(second, createJoin(3, 2, 1));
        fleet.failOverToRestoredReplica();

        assertRefused(createJoin(1, 0, 2), FailureCode.INSTANCE_REPLACED);
    }

    private Command.Builder createBound(long number) {
        return Command.newBuilder()
                .setBoundProcesses(BoundProcessesRequest.newBuilder()
                        .setJoinId(fleet.group.primary.getInfo().getUnboundedJoinId())
                        .setNumber(number));
    }

    @Test
    void numberAboveTheBoundOfAProcessWithoutOneIsProof() throws IOException {
        TestFleet.Member holder = fleet.join(createJoin(1, 0));
        fleet.failOverToRestoredReplica();
        fleet.group.execute(createBound(20));
        fleet.failOverToRestoredReplica();
        assertThat(fleet.group.primary.getInfo().getUnboundedJoinId()).isZero();

        assertRefused(createJoin(2, 19), FailureCode.INSTANCE_IN_USE);
        assertTakeover(holder, createJoin(3, 21));
        assertRefused(createJoin(1, 0), FailureCode.INSTANCE_REPLACED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void boundDoesNotApplyToALaterJoin(boolean isDelayed) {
        TestFleet.Member first = fleet.join(createJoin(1, 0));
        Command.Builder bound = createBound(20);
        if (!isDelayed) {
            fleet.group.execute(bound);
        }
        first.close();
        fleet.join(createJoin(2, 0));
        fleet.group.execute(bound);

        assertRefused(createJoin(3, 21), FailureCode.INSTANCE_IN_USE);
    }

    @Test
    void clientCannotBoundAProcess() {
        fleet.join(createJoin(1, 0));
        fleet.group.isCallerNode = false;

        assertThat(fleet.group.getFailureCode(createBound(1))).isEqualTo(FailureCode.PERMISSION_DENIED);
    }

    /** Each pair of the processes meets in a set of its own. */
    @Test
    @ExpectedFailure("Numbers and start generations can order three overlapping starts in a cycle")
    void oneOfThreeProcessesWithOverlappingStartsStaysInAllSets() {
        Map<Long, JoinShardSetRequest.Builder> joins =
                Map.of(1L, createJoin(1, 1, 3), 2L, createJoin(2, 2, 1), 3L, createJoin(3, 0, 2));
        Set<Long> survivorIds = new HashSet<>(joins.keySet());
        for (List<Long> processIds : List.of(List.of(1L, 2L), List.of(2L, 3L), List.of(3L, 1L))) {
            TestFleet shardSet = new TestFleet(fleet.group, "set" + processIds.getFirst(), 4);
            TestFleet.Member holder =
                    shardSet.join(joins.get(processIds.getFirst()).setShardSet(shardSet.name));
            shardSet.getJoinFailure(joins.get(processIds.getLast()).setShardSet(shardSet.name));
            survivorIds.remove(holder.replacedMemberId != 0 ? processIds.getFirst() : processIds.getLast());
        }

        assertThat(survivorIds).hasSize(1);
    }

    @Test
    void takeoverInAnotherSetIsProof() {
        TestFleet.Member holder = fleet.join(createJoin(1, 0));
        JoinShardSetRequest.Builder join = createJoin(2, 0);
        join.getProcessBuilder().setPredecessorId(1);

        assertTakeover(holder, join);
    }

    @Test
    void processTakesOverFromItsEarlierSession() {
        assertTakeover(fleet.join(createJoin(1, 0)), createJoin(1, 0));
    }

    @Test
    void clientsWithAndWithoutIdentitiesReplaceEachOther() {
        TestFleet.Member first = fleet.join(fleet.createJoin("pod"));
        TestFleet.Member second = assertTakeover(first, createJoin(1, 20).setStartedElsewhere(false));
        assertRefused(
                fleet.createJoin("pod").setIncarnation(first.membership.getIncarnation()), FailureCode.ALREADY_EXISTS);

        assertTakeover(second, fleet.createJoin("pod"));
        assertRefused(
                createJoin(1, 20).setStartedElsewhere(false).setIncarnation(second.membership.getIncarnation()),
                FailureCode.INSTANCE_REPLACED);
    }

    @Test
    void identityWithoutAnIdIsInvalid() {
        assertRefused(createJoin(0, 20), FailureCode.INVALID_ARGUMENT);
    }
}

package io.viewstamp.statemachine.legacy;

import static io.viewstamp.statemachine.Requests.activate;
import static io.viewstamp.statemachine.Requests.campaign;
import static io.viewstamp.statemachine.Requests.closeSession;
import static io.viewstamp.statemachine.Requests.joinShardSet;
import static io.viewstamp.statemachine.Requests.leaveShardSet;
import static io.viewstamp.statemachine.Requests.resign;
import static io.viewstamp.statemachine.Requests.toBytes;
import static io.viewstamp.statemachine.Requests.toSessionRef;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.ManageShardSetRequest;
import io.viewstamp.protocol.ShardResignReason;
import io.viewstamp.protocol.Write;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestGroup;
import io.viewstamp.statemachine.commands.LogExecutor;
import io.viewstamp.statemachine.elections.Election;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.sessions.Session;
import io.viewstamp.statemachine.shards.ShardSet;
import io.viewstamp.statemachine.snapshot.NamespaceSnapshot;
import io.viewstamp.statemachine.work.WorkBudget;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** A log at feature level 2 executes as in release 0.2.0, whose replicas may share the group. */
class LevelTwoCompatibilityTest {
    /** Of {@code new RandomLog(2)}, compiled against the jars of that release. */
    private static final long RELEASED_CHECKSUM = 1460192517L;

    @Test
    void responsesAndSnapshotsEqualThoseOfTheRelease() {
        assertThat(new RandomLog(2).computeChecksum()).isEqualTo(RELEASED_CHECKSUM);
    }

    @Test
    void raisingTheLevelMovesNoShardAndKeepsTheOrderOfProcesses() throws IOException {
        TestGroup group = new TestGroup(NamespaceOptions.DEFAULT);
        group.supportedFeatureLevel = 2;
        group.execute(activate(1, 0, 0));
        TestFleet fleet = new TestFleet(group, "loads", 12);
        TestFleet.Member first = fleet.start(3).getFirst();
        fleet.start(2, fleet::createPlainJoin);

        assertThat(fleet.countGrants(() -> group.supportedFeatureLevel = 3)).isZero();
        assertThat(group.primary.getFeatureLevel()).isEqualTo(3);
        fleet.failOverToRestoredReplica();
        fleet.start(1).getFirst().close();
        assertThat(first.replacedMemberId).isPositive();
        assertThat(fleet.getJoinFailure(first.request.toBuilder().setIncarnation(first.membership.getIncarnation()))
                        .getMessage())
                .startsWith("instance_id=");
    }

    /** Bypasses the primary, whose choice of entries may differ between releases. */
    static final class RandomLog {
        private final NamespaceState state = new NamespaceState();
        private final LogExecutor executor = new LogExecutor(state);
        private final Random random = new Random(1);
        private final CRC32C checksum = new CRC32C();
        private long opNumber;

        RandomLog(int featureLevel) {
            applyEntry(LogEntry.newBuilder().setFeatureLevel(featureLevel));
            applyCommand(activate(1_000_000, 0, 0));
        }

        long computeChecksum() {
            for (int step = 0; step < 60_000; step++) {
                // With few sessions, sets are often idle or abandoned.
                if (state.sessions.getSessions().size() < (step / 10_000 % 2 == 0 ? 2 : 12)) {
                    Command.Builder open = Command.newBuilder();
                    open.getOpenSessionBuilder().setTtlMillis(10_000);
                    applyCommand(open);
                }
                applyRandomEntry(drawElement(List.copyOf(state.sessions.getSessions())), "set" + random.nextInt(2));
                if (step % 20 == 0) {
                    checksum.update(TestGroup.serializeSnapshot(new NamespaceSnapshot(state)));
                }
            }
            Command.Builder seal = Command.newBuilder().setSeal(Empty.getDefaultInstance());
            executor.apply(++opNumber, toEntry(seal).build(), new WorkBudget(Integer.MAX_VALUE));
            return checksum.getValue() + state.getInfo().getRevision();
        }

        private void applyRandomEntry(Session session, String setName) {
            LogEntry.Builder entry = LogEntry.newBuilder();
            switch (random.nextInt(24)) {
                case 0 -> applyCommand(closeSession(session.id));
                case 1 -> {
                    entry.getExpireSessionsBuilder().addSessions(toSessionRef(session.id));
                    applyEntry(entry);
                }
                case 2 -> applyCommand(leaveShardSet(setName, session.id));
                case 3 ->
                    applyCommand(Command.newBuilder()
                            .setStartLeavingShardSet(
                                    leaveShardSet(setName, session.id).getLeaveShardSet()));
                case 4 -> applyCommand(campaign(setName + "/" + random.nextInt(200), session.id));
                case 5, 6, 7, 8, 9, 10 -> applyCommand(drawJoin(session, setName));
                case 11, 12, 13, 14 -> applyCommand(Command.newBuilder().setManageShardSet(drawOperation(setName)));
                case 15, 16, 17 -> {
                    entry.getElapsedTimersBuilder()
                            .addAllIds(state.shardSets.timers.getTimersAfter(0).stream()
                                    .filter(_ -> random.nextInt(4) == 0)
                                    .map(timer -> timer.id)
                                    .toList());
                    applyEntry(entry);
                }
                default ->
                    List.copyOf(state.elections.getElections(session).values())
                            .forEach(election -> releaseAtRandom(session, election));
            }
        }

        private void releaseAtRandom(Session session, Election election) {
            if (election.isReleaseRequested || random.nextInt(20) == 0) {
                Command.Builder command = resign(election.name, session.id, 0);
                command.getResignBuilder()
                        .setReason(ShardResignReason.forNumber(election.isReleaseRequested ? 0 : random.nextInt(5)));
                applyCommand(command);
            }
        }

        private Command.Builder drawJoin(Session session, String setName) {
            ShardSet shardSet = state.shardSets.findShardSet(setName);
            int shardCount = shardSet == null || random.nextInt(3) == 0 ? drawShardCount() : shardSet.getShardCount();
            Command.Builder command = joinShardSet(setName, shardCount, session.id);
            JoinShardSetRequest.Builder join = command.getJoinShardSetBuilder()
                    .setValue(toBytes(drawWorkerName()))
                    .setAcceptsResize(random.nextBoolean())
                    .setMaxShards(random.nextInt(1, 20));
            if (random.nextBoolean()) {
                join.setInstanceId(drawWorkerName())
                        .setRejoinTimeoutMillis(random.nextInt(2) * 1000L)
                        .setIncarnation(random.nextBoolean() ? 0 : random.nextLong(2 * opNumber));
            }
            return command;
        }

        private ManageShardSetRequest.Builder drawOperation(String setName) {
            ManageShardSetRequest.Builder request =
                    ManageShardSetRequest.newBuilder().setShardSet(setName);
            return switch (random.nextInt(6)) {
                case 0, 1 -> request.setResize(drawShardCount());
                case 2 -> request.setDrain(drawWorkerName());
                case 3 -> request.setResume(drawWorkerName());
                default ->
                    TestFleet.createMove(random.nextInt(10), drawWorkerName(), random.nextBoolean())
                            .apply(request);
            };
        }

        private int drawShardCount() {
            return random.nextInt(1, 50);
        }

        private String drawWorkerName() {
            return "w" + random.nextInt(4);
        }

        private <T> T drawElement(List<T> elements) {
            return elements.get(random.nextInt(elements.size()));
        }

        private static LogEntry.Builder toEntry(Command.Builder command) {
            return LogEntry.newBuilder().setWrite(Write.newBuilder().setCommand(command));
        }

        private void applyCommand(Command.Builder command) {
            applyEntry(toEntry(command));
        }

        private void applyEntry(LogEntry.Builder entry) {
            checksum.update(executor.apply(++opNumber, entry.build(), new WorkBudget(Integer.MAX_VALUE))
                    .toByteArray());
        }
    }
}

package io.viewstamp.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No timeout discards the progress of a view change, a recovery or a repair for good. */
class SlowDeviceTest extends ScriptedGroupTest {
    private static final List<String> REPAIRED_MEMBERS = List.of("A", "B", "D");
    private static final String LARGE_COMMAND = "x".repeat(1 << 20);

    @ParameterizedTest
    @CsvSource({
        "ABC, 1600, true",
        "ABC, 4000, true",
        "ABC, 1600, false",
        "ABC, 4000, false",
        "ABCDE, 4000, true",
        "ABC, 15000, true",
        "ABCDE, 15000, true"
    })
    void changesViewOnSlowDisks(String names, long syncMillis, boolean primaryFails) {
        var members = new TestGroup(1, names.split(""));
        members.commit("w");
        members.getRunningNodes().forEach(node -> node.syncMillis = syncMillis);
        if (primaryFails) {
            members.getNode("A").kill();
        } else {
            members.getNode("A").replica.transferPrimary("B");
        }
        assertServesSteadily(members, 20 * syncMillis);
    }

    @ParameterizedTest
    @CsvSource({"A, 2200", "C, 2200", "ABC, 1100", "ABC, 4000", "B, 4000"})
    void recoversTheGroupOnSlowDisks(String slowNames, long syncMillis) {
        group.commit("w");
        List.of(slowNames.split("")).forEach(name -> group.getNode(name).syncMillis = syncMillis);
        List.of(a, b, c).forEach(TestNode::reboot);
        assertServesSteadily(group, 20 * syncMillis);
    }

    @ParameterizedTest
    @ValueSource(strings = {"B", "ABC"})
    void recoversTheGroupOnDisksThatNeedTwentySecondsPerSync(String slowNames) {
        group.commit("w");
        List.of(slowNames.split("")).forEach(name -> group.getNode(name).syncMillis = 20_000);
        List.of(a, b, c).forEach(TestNode::reboot);
        assertServesSteadily(group, 1_200_000);
    }

    private static void assertServesSteadily(TestGroup members, long timeoutMillis) {
        members.run(timeoutMillis);
        assertThat(members.findPrimary()).isNotNull();
        int viewChangeCount = members.countEvents(ProtocolEvent.VIEW_CHANGE_STARTED);
        members.submit(members.findPrimary(), "x");
        members.run(timeoutMillis);
        assertThat(members.getRunningNodes()).allMatch(node -> node.commands.equals(List.of("w", "x")));
        assertThat(members.countEvents(ProtocolEvent.VIEW_CHANGE_STARTED)).isEqualTo(viewChangeCount);
    }

    @Test
    void keepsAViewWhileItsLogIsInTransitOnASlowLink() {
        commitWithoutC("x".repeat(1 << 20));
        group.holdRule = packet -> packet.envelope().message().isBulk();
        a.kill();
        group.run(60_000);
        group.deliverHeld();
        assertThat(b.serving).isTrue();
        assertThat(group.countEvents(ProtocolEvent.PRIMARY_STEPPED_DOWN)).isZero();
    }

    /** C lacks the log. It is a backup in views 1, 4 and so on, and the primary in views 2, 5 and so on. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void viewChangeEndsAlthoughEachLargeReplyArrivesInALaterView(long firstView) {
        queueLargeReplies(firstView, firstView + 3);

        changeViewAfterEachLargeReply();
        assertThat(group.findPrimary()).isNotNull();
        group.assertConverges(LARGE_COMMAND, "y");
    }

    /** Five commands need two replies. */
    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "1, 5", "2, 5"})
    void viewChangeEndsAlthoughLargeUncommittedEntriesArriveInALaterView(long firstView, int commandCount) {
        String[] commands = appendUncommittedCommandsOnB(commandCount);
        requestLogInViews(firstView, firstView + 3);

        changeViewAfterEachLargeReply();
        assertThat(group.findPrimary()).isNotNull();
        group.deliverHeld();
        group.assertConverges(commands);
    }

    @Test
    void viewChangeEndsAlthoughTheReceiverOfEachLargeReplyBecomesThePrimary() {
        String[] commands = appendUncommittedCommandsOnB(1);
        requestLogInViews(1);

        for (long view : new long[] {2, 4, 5, 7, 8, 10}) {
            if (group.findPrimary() == null) {
                List<TestGroup.Packet> replies = List.copyOf(group.held);
                raiseView(b, "C", view);
                group.held.clear();
                replies.forEach(group::deliver);
                group.run(500);
            }
        }
        assertThat(group.findPrimary()).isNotNull();
        group.assertConverges(commands);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void fetchesReceivedEntriesAgainIfTheSourceHasOthers(long view) {
        String[] commands = appendUncommittedCommandsOnB(1);
        requestLogInViews(view);
        var reply = (Message.NewState) group.held.getFirst().envelope().message();
        List<byte[]> entries = reply.entries().stream()
                .map(entry -> new String(entry, UTF_8).replaceFirst("x", "y").getBytes(UTF_8))
                .toList();
        var earlierReply =
                new Message.NewState(reply.transferId() + 1, reply.firstOpNumber(), entries, reply.commitNumber());

        c.replica.onMessage("B", new Envelope(0, 0, ReplicaContext.NO_INCARNATION, earlierReply));
        group.run(500);
        assertThat(group.findPrimary()).isNull();
        group.deliverHeld();
        group.assertConverges(commands);
    }

    private String[] appendUncommittedCommandsOnB(int commandCount) {
        group.run(1_000);
        long opNumber = b.replica.getReport().opNumber();
        List<byte[]> entries = Collections.nCopies(commandCount, LARGE_COMMAND.getBytes(UTF_8));
        b.replica.onMessage("A", new Envelope(0, 0, 0, new Message.Prepare(opNumber + 1, entries, opNumber)));
        return Collections.nCopies(commandCount, LARGE_COMMAND).toArray(String[]::new);
    }

    private void changeViewAfterEachLargeReply() {
        for (int round = 0; round < 6; round++) {
            // Decoding a large reply can pause a node for so long that the view changes.
            if (deliverThroughLargeReply()) {
                raiseView(b, "C", b.replica.getReport().view() + 3);
            }
            group.run(500);
        }
    }

    @Test
    void backupJoinsAViewAfterTheFirstOfSeveralQueuedReplies() {
        queueLargeReplies(1, 4, 7);

        assertThat(deliverThroughLargeReply()).isTrue();
        group.run(1_000);
        assertThat(b.serving).isTrue();
        group.deliverHeld();
        group.assertConverges(LARGE_COMMAND, "y");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void ignoresUncommittedEntriesInTheReplyToAnEarlierTransfer(long view) {
        queueLargeReplies(view);
        var reply = (Message.NewState) group.held.getFirst().envelope().message();
        List<byte[]> entries = new ArrayList<>(reply.entries());
        entries.set((int) (reply.commitNumber() + 1 - reply.firstOpNumber()), "discarded".getBytes(UTF_8));
        var earlierReply =
                new Message.NewState(reply.transferId() + 1, reply.firstOpNumber(), entries, reply.commitNumber());

        c.replica.onMessage("B", new Envelope(0, 0, ReplicaContext.NO_INCARNATION, earlierReply));
        group.deliverHeld();
        group.assertConverges(LARGE_COMMAND, "y");
    }

    private void queueLargeReplies(long... views) {
        commitWithoutC(LARGE_COMMAND);
        commitWithoutC("y");
        requestLogInViews(views);
    }

    /** Kills A, and lets C request the log from B in each of {@code views}. Bulk messages are held from then on. */
    private void requestLogInViews(long... views) {
        group.holdRule = packet -> packet.envelope().message().isBulk();
        a.kill();
        for (long view : views) {
            raiseView(b, "C", view);
        }
    }

    /** Delivers held messages in order, and returns true after the first one that contains a large command. */
    private boolean deliverThroughLargeReply() {
        while (!group.held.isEmpty()) {
            TestGroup.Packet packet = group.held.removeFirst();
            group.deliver(packet);
            if (packet.envelope().message() instanceof Message.NewState reply
                    && reply.entries().stream().anyMatch(entry -> entry.length >= LARGE_COMMAND.length())) {
                return true;
            }
        }
        return false;
    }

    /** The learner fetches 4 MiB per sync, so with 400 ms it is slower than the clients. */
    @ParameterizedTest
    @CsvSource({"600000, 60, 60", "300000, 20, 400", "10, 1600, 1600"})
    void replacesAMemberUnderContinuousWrites(int commandBytes, long memberSyncMillis, long learnerSyncMillis) {
        startRepair(memberSyncMillis, learnerSyncMillis);
        runRepairUnderLoad(commandBytes, 30 * learnerSyncMillis);
        assertThat(a.replica.getConfiguration().members()).isEqualTo(REPAIRED_MEMBERS);
    }

    @Test
    void learnerWithoutProgressStopsDelayingWrites() {
        startRepair(20, 400);
        runRepairUnderLoad(600_000, 1_500);
        assertThat(a.replica.isAcceptingCommands()).isFalse();
        group.holdRule = packet -> packet.is(Message.NewState.class);
        runRepairUnderLoad(1, 7_000);
        assertThat(a.replica.getConfiguration().epoch()).isZero();
        assertThat(a.replica.isAcceptingCommands()).isTrue();
    }

    /** A resize waits for its second learner, which never starts, so the first one limits the clients throughout. */
    @ParameterizedTest
    @CsvSource({"4900"})
    void slowLearnerLeavesClientsAMinimumRate(long replyIntervalMillis) {
        byte[] command = "x".repeat(512 << 10).getBytes(UTF_8);
        group.holdRule = packet -> packet.envelope().message().isBulk();
        d.startLearner(group.initial);

        for (int period = 0; period < 4; period++) {
            long acceptedBytes = 0;
            for (long endMillis = group.nowMillis + 6_000; group.nowMillis < endMillis; group.run(100)) {
                a.replica.requestReconfiguration(0, List.of("A", "B", "C", "D", "E"));
                if (group.nowMillis % 400 == 0 && a.replica.isAcceptingCommands()) {
                    a.replica.submit(command);
                    acceptedBytes += command.length;
                }
                if (group.nowMillis % replyIntervalMillis == 0) {
                    List<TestGroup.Packet> replies = List.copyOf(group.held);
                    group.held.clear();
                    replies.forEach(group::deliver);
                }
            }
            assertThat(acceptedBytes).as("bytes accepted in period " + period).isGreaterThanOrEqualTo(512 << 10);
        }
    }

    private void startRepair(long memberSyncMillis, long learnerSyncMillis) {
        c.kill();
        a.syncMillis = memberSyncMillis;
        b.syncMillis = memberSyncMillis;
        d.syncMillis = learnerSyncMillis;
        d.startLearner(group.initial);
    }

    private void runRepairUnderLoad(int commandBytes, long timeoutMillis) {
        byte[] command = "x".repeat(commandBytes).getBytes(UTF_8);
        long endMillis = group.nowMillis + timeoutMillis;
        while (group.nowMillis < endMillis && a.replica.requestReconfiguration(0, REPAIRED_MEMBERS)) {
            if (a.replica.isAcceptingCommands()) {
                a.replica.submit(command);
            }
            group.run(TestGroup.TICK_MILLIS);
        }
    }
}

package io.viewstamp.statemachine.watch;

import static io.viewstamp.statemachine.Requests.campaign;
import static io.viewstamp.statemachine.Requests.compact;
import static io.viewstamp.statemachine.Requests.executeAll;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.watch;
import static io.viewstamp.statemachine.Requests.watchGrants;
import static io.viewstamp.statemachine.Requests.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Event;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatchTest {
    private final TestGroup group = TestGroup.createActive(new NamespaceOptions(1 << 20, 300_000, 10, 10_000, 1000), 0);

    private void writeRevisions(int count) {
        for (int index = 0; index < count; index++) {
            group.execute(executeAll(put("a", "v".repeat(300)), put("b", "v".repeat(300)), put("c", "")));
        }
    }

    private void resumeCaller(TestCaller caller) {
        caller.responseLimit = Integer.MAX_VALUE;
        group.primary.onCallerWritable(caller);
        group.runDeferredActions();
    }

    @Test
    void blockedWatchReceivesNothingAndThenACompactionError() {
        TestCaller caller = group.openStream(watch("a", "\0", 0));
        caller.responseLimit = 2;
        writeRevisions(10);
        group.execute(compact(4));
        assertThat(caller.responses).hasSize(2);
        resumeCaller(caller);
        assertThat(caller.getFailureCode()).isEqualTo(FailureCode.COMPACTED);
        assertThat(caller.responses.getLast().getFailure().getCompactRevision()).isEqualTo(4);
        assertThat(group.getFailureCode(watch("a", "", 3))).isEqualTo(FailureCode.COMPACTED);
        assertThat(group.openStream(watch("a", "", 4)).getEvents()).hasSize(8);
    }

    @Test
    void catchUpKeepsRevisionsWholeAndProgressBehindTheEvents() {
        writeRevisions(20);
        TestCaller caller = new TestCaller();
        caller.responseLimit = 3;
        group.send(watch("a", "\0", 1), caller);
        group.send(Request.newBuilder().setRequestProgress(Empty.getDefaultInstance()), caller);
        group.advanceTime(10_000);
        writeRevisions(5);
        assertThat(caller.responses).hasSize(3);
        resumeCaller(caller);
        long completeRevision = 0;
        for (Response response : caller.responses) {
            assertThat(response.getWatch().getEventsCount()).isIn(0, 3, 6);
            for (Event event : response.getWatch().getEventsList()) {
                assertThat(event.getKeyValue().getModRevision())
                        .isBetween(completeRevision + 1, response.getWatch().getCompleteRevision());
            }
            completeRevision = response.getWatch().getCompleteRevision();
        }
        assertThat(caller.getEvents()).hasSize(75);
        assertThat(caller.responses.getLast().getWatch().getEventsList()).isEmpty();
        assertThat(completeRevision).isEqualTo(group.getRevision());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void watchesThatCatchUpTogetherEachGetExactlyTheirEvents(long seed) {
        record OpenWatch(TestCaller caller, String key, long startRevision) {}
        Random random = new Random(seed);
        writeRevisions(30);
        List<OpenWatch> watches = new ArrayList<>();
        for (int index = 0; index < 300; index++) {
            OpenWatch open = new OpenWatch(
                    new TestCaller(), List.of("a", "b", "c").get(random.nextInt(3)), random.nextInt(2, 35));
            open.caller.responseLimit = random.nextInt(1, 40);
            group.send(watch(open.key, "", open.startRevision), open.caller);
            watches.add(open);
        }
        group.runConfirmations();
        writeRevisions(5);
        group.deliveryCapacity = 0;
        watches.forEach(open -> resumeCaller(open.caller));
        group.deliveryCapacity = 1;
        writeRevisions(1);

        for (OpenWatch open : watches) {
            assertThat(listRevisions(open.caller))
                    .isEqualTo(LongStream.rangeClosed(open.startRevision, group.getRevision())
                            .boxed()
                            .toList());
            assertThat(open.caller.getEvents())
                    .map(event -> event.getKeyValue().getKey().toStringUtf8())
                    .containsOnly(open.key);
        }
        List<TestCaller> callers = watches.stream().map(OpenWatch::caller).toList();
        assertThat(TestCaller.countEncodedBytes(callers)).isLessThan(TestCaller.countReceivedBytes(callers) / 4);
    }

    @Test
    void sharedCatchUpStopsAtAFullConnection() {
        writeRevisions(3);
        TestCaller caller = new TestCaller();
        for (int requestId = 1; requestId <= 20; requestId++) {
            group.primary.handle(watch("c", "", 2).setId(requestId).build(), caller);
        }
        group.runConfirmations();
        caller.responseLimit = caller.responses.size() + 2;

        group.runDeferredActions();
        assertThat(caller.responses).hasSize(caller.responseLimit);

        resumeCaller(caller);
        group.runDeferredActions();
        assertThat(caller.getEvents()).hasSize(60);
        // The 20 watches are served in at most 3 steps.
        assertThat(20 * TestCaller.countEncodedBytes(List.of(caller)))
                .isLessThanOrEqualTo(3 * TestCaller.countReceivedBytes(List.of(caller)));
    }

    @Test
    void silentWatchReportsProgressOnlyAfterAConfirmation() {
        TestCaller caller = group.openStream(watch("silent", "", 0));
        writeRevisions(5);
        group.runTicks(10_000, () -> {});
        assertThat(caller.responses).hasSize(1);
        group.runConfirmations();
        assertThat(caller.responses.getLast().getWatch().getCompleteRevision()).isEqualTo(6);
    }

    @Test
    void primaryConfirmsItselfOnlyWhileStreamsExist() {
        TestCaller caller = group.openStream(watch("a", "", 0));
        group.confirmationCount = 0;
        group.advanceTime(5000);
        assertThat(group.confirmationCount).isEqualTo(5);
        group.primary.onCallerClosed(caller);
        group.advanceTime(5000);
        assertThat(group.confirmationCount).isEqualTo(5);
        writeRevisions(1);
        assertThat(caller.getEvents()).isEmpty();
    }

    @Test
    void streamCancelledBeforeItsConfirmationSendsNothing() {
        TestCaller caller = group.send(watch("a", "", 0));
        group.send(Request.newBuilder().setCancelStream(Empty.getDefaultInstance()), caller);
        writeRevisions(2);
        assertThat(caller.responses).isEmpty();
    }

    @Test
    void revisionsOfOneIterationShareAResponse() {
        TestCaller early = group.openStream(watch("a", "", 0));
        TestCaller blocked = group.openStream(watch("a", "", 0));
        TestCaller future = group.openStream(watch("a", "", 3));
        blocked.responseLimit = 1;
        group.send(write(put("a", "2")));
        group.send(write(put("a", "3")));
        group.applyEntries();
        TestCaller late = group.send(watch("a", "", 0));
        TestCaller caughtUp = group.send(watch("a", "", 1));
        group.runConfirmations();
        group.send(write(put("a", "4")));
        group.commitEntries();
        resumeCaller(blocked);

        assertThat(early.responses).hasSize(2);
        assertThat(listRevisions(early)).containsExactly(2L, 3L, 4L);
        assertThat(listRevisions(blocked)).containsExactly(2L, 3L, 4L);
        assertThat(listRevisions(caughtUp)).containsExactly(2L, 3L, 4L);
        assertThat(listRevisions(future)).containsExactly(3L, 4L);
        assertThat(listRevisions(late)).containsExactly(4L);
    }

    @Test
    void progressFollowsTheEventsOfItsIteration() {
        TestCaller caller = group.openStream(watch("a", "", 0));
        group.send(write(put("a", "2")));
        group.applyEntries();
        group.send(Request.newBuilder().setRequestProgress(Empty.getDefaultInstance()), caller);
        group.runUntilIdle();

        assertThat(caller.responses)
                .map(response -> response.getWatch().getEventsCount())
                .containsExactly(0, 1, 0);
    }

    @Test
    void fullResponseEndsAtARevision() {
        TestCaller caller = group.openStream(watch("a", "c", 0));
        String value = "v".repeat(70_000);
        group.send(write(executeAll(put("a", value), put("b", value))));
        group.send(write(put("a", "")));
        group.commitEntries();

        assertThat(caller.responses)
                .map(response -> response.getWatch().getEventsCount())
                .containsExactly(0, 2, 1);
    }

    private static List<Long> listRevisions(TestCaller caller) {
        return caller.getEvents().stream()
                .map(event -> event.getKeyValue().getModRevision())
                .toList();
    }

    @Test
    void equalWatchesShareOneResponse() {
        TestCaller first = group.openStream(watch("a", "c", 0));
        TestCaller second = group.openStream(watch("a", "c", 2));
        writeRevisions(1);
        assertThat(first.getEvents()).hasSize(2);
        assertThat(first.sharedFields.getLast()).isSameAs(second.sharedFields.getLast());
    }

    @Test
    void largeEventIsEncodedOnceAndReachesItsWatchesInSlicesAfterGrants() {
        long sessionId = group.openSession(60_000);
        TestCaller candidate = group.openStream(watchGrants(sessionId));
        List<TestCaller> watchers = IntStream.range(0, 600)
                .mapToObj(index -> group.openStream(watch("a", index % 2 == 0 ? "" : "b", 0)))
                .toList();
        watchers.forEach(watcher -> watcher.onSend = () -> group.deliveryCapacity--);
        group.deliveryCapacity = 0;

        group.execute(put("a", "v".repeat(100_000)));
        group.execute(campaign("owner", sessionId));

        assertThat(candidate.responses.getLast().getWatchGrants().getGrantsList())
                .hasSize(1);
        for (int servedCount = 0; servedCount <= watchers.size(); servedCount += 50) {
            assertThat(watchers.stream()
                            .filter(watcher -> !watcher.getEvents().isEmpty())
                            .count())
                    .isEqualTo(servedCount);
            group.deliveryCapacity = 50;
            group.runDeferredActions();
        }
        assertThat(watchers).allMatch(watcher -> watcher.getEvents().size() == 1);
        assertThat(TestCaller.countEncodedBytes(watchers)).isBetween(100_000L, 101_000L);
    }

    @Test
    void connectionWithManyWatchesDoesNotDelayAnotherByThem() {
        TestCaller busy = new TestCaller();
        for (int requestId = 1; requestId <= 2000; requestId++) {
            group.primary.handle(watch("a", "", 0).setId(requestId).build(), busy);
        }
        TestCaller other = group.openStream(watch("a", "", 0));
        busy.onSend = () -> group.deliveryCapacity--;
        group.deliveryCapacity = 0;
        group.execute(put("a", ""));

        for (int slice = 0; slice < 2; slice++) {
            group.deliveryCapacity = 10;
            group.runDeferredActions();
        }

        assertThat(other.getEvents()).hasSize(1);
        assertThat(busy.getEvents()).hasSize(20);
    }
}

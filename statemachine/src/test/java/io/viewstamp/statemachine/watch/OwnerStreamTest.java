package io.viewstamp.statemachine.watch;

import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.toBytes;
import static io.viewstamp.statemachine.Requests.watchGrants;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Fence;
import io.viewstamp.protocol.Grant;
import io.viewstamp.protocol.GrantsUpdate;
import io.viewstamp.protocol.LeaderInfo;
import io.viewstamp.protocol.ObserveShardSetRequest;
import io.viewstamp.protocol.PackedShardOwners;
import io.viewstamp.protocol.ProclaimRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ShardOwnersPosition;
import io.viewstamp.protocol.ShardOwnersUpdate;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.Requests;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The resumption, sharing and coalescing of the streams of owners and grants. */
class OwnerStreamTest {
    private static final int MAX_SHARD_COUNT = 400;

    private TestFleet fleet = new TestFleet(MAX_SHARD_COUNT);

    private record Owner(long token, long sessionId, ByteString value) {}

    /** Follows the rules of docs/reference/protocol.md. */
    private final class Observer {
        final boolean isPacked;
        TestCaller caller = new TestCaller();
        Map<Integer, Owner> table = new TreeMap<>();
        ShardOwnersPosition position = ShardOwnersPosition.getDefaultInstance();
        int shardCount;

        /** Since the stream was last opened. */
        int entryCount;

        private Map<Integer, Owner> batch;

        Observer(boolean isPacked) {
            this.isPacked = isPacked;
        }

        Observer open() {
            fleet.group.primary.onCallerClosed(caller);
            caller = new TestCaller();
            caller.onSend = this::applyLastResponse;
            entryCount = 0;
            fleet.group.send(
                    Request.newBuilder()
                            .setGroupId(fleet.group.groupId)
                            .setObserveShardSet(ObserveShardSetRequest.newBuilder()
                                    .setShardSet(fleet.name)
                                    .setAcceptPackedOwners(isPacked)
                                    .setPosition(position)),
                    caller);
            fleet.group.runConfirmations();
            return this;
        }

        private void applyLastResponse() {
            if (caller.responses.getLast().hasFailure()) {
                return;
            }
            ShardOwnersUpdate update = caller.responses.getLast().getObserveShardSet();
            if (caller.responses.size() == 1) {
                batch = new TreeMap<>(update.getResumed() ? table : Map.of());
            }
            for (ShardOwnersUpdate.Owner owner : update.getOwnersList()) {
                setOwner(owner.getShard(), new Owner(owner.getToken(), owner.getSessionId(), owner.getValue()));
            }
            PackedShardOwners packed = update.getPackedOwners();
            int shard = 0;
            long token = 0;
            for (int index = 0; index < packed.getShardDeltasCount(); index++) {
                shard += packed.getShardDeltas(index);
                token += packed.getTokenDeltas(index);
                int number = packed.getWorkerNumbers(index);
                PackedShardOwners.Worker worker =
                        number == 0 ? PackedShardOwners.Worker.getDefaultInstance() : packed.getWorkers(number - 1);
                setOwner(shard, new Owner(number == 0 ? 0 : token, worker.getSessionId(), worker.getValue()));
            }
            if (!update.getMore()) {
                table = new TreeMap<>(batch);
                position = update.getPosition();
                shardCount = update.getShardCount();
                completedTables.add(Map.entry(update.getRevision(), table));
            }
        }

        private void setOwner(int shard, Owner owner) {
            entryCount++;
            batch.compute(shard, (_, _) -> owner.token() == 0 ? null : owner);
        }

        void allowResponses(int responseCount) {
            caller.responseLimit = caller.responses.size() + responseCount;
            fleet.group.primary.onCallerWritable(caller);
        }
    }

    private final List<Map.Entry<Long, Map<Integer, Owner>>> completedTables = new ArrayList<>();

    private Map<Integer, Owner> readOwners() {
        Map<Integer, Owner> owners = new TreeMap<>();
        for (int shard = 0; shard < MAX_SHARD_COUNT; shard++) {
            LeaderInfo leader = fleet.group.getLeader(fleet.name + "/" + shard);
            if (leader.getToken() != 0) {
                owners.put(shard, new Owner(leader.getToken(), leader.getSessionId(), leader.getValue()));
            }
        }
        return owners;
    }

    private void proclaim(Grant grant, String value) {
        fleet.group.execute(Command.newBuilder()
                .setProclaim(ProclaimRequest.newBuilder()
                        .setFence(Fence.newBuilder()
                                .setElection(grant.getElection())
                                .setToken(grant.getToken()))
                        .setValue(toBytes(value))));
    }

    private Observer openObserver() {
        Observer observer = new Observer(true).open();
        fleet.group.runUntilIdle();
        return observer;
    }

    @Test
    void memberThatHasLoadedALaterCheckpointSendsOnlyTheDifference() throws IOException {
        List<TestFleet.Member> members = fleet.start(4);
        Grant grant = members.getFirst().grants.firstEntry().getValue();
        proclaim(grant, "temporary");
        Observer observer = openObserver();
        assertThat(observer.entryCount).isEqualTo(MAX_SHARD_COUNT);
        assertThat(observer.caller.getOnlyResponse().getSerializedSize()).isLessThan(5 * MAX_SHARD_COUNT);
        observer.allowResponses(0);

        // Afterwards neither the token nor the value shows that this shard has changed.
        proclaim(grant, "w0");
        fleet.manage(request -> request.setResize(MAX_SHARD_COUNT - 4));
        fleet.runFor(TestFleet.BATCH_MILLIS);
        fleet.group.execute(put("key", ""));
        Map<Integer, Owner> expected = readOwners();
        long changedCount = IntStream.range(0, MAX_SHARD_COUNT)
                .filter(shard -> !observer.table.get(shard).equals(expected.get(shard)))
                .count();
        fleet.failOverToRestoredReplica();
        observer.open();
        fleet.group.runUntilIdle();

        assertThat(observer.table).isEqualTo(expected);
        assertThat((long) observer.entryCount).isEqualTo(changedCount).isBetween(5L, 20L);
    }

    @Test
    void positionOfAnotherGroupOrOfALaterRevisionStartsFromAnEmptyTable() {
        fleet.start(2);
        Observer observer = openObserver();
        ShardOwnersPosition position = observer.position;
        for (ShardOwnersPosition.Builder foreign : List.of(
                position.toBuilder().setGroupId(99), position.toBuilder().setRevision(fleet.group.getRevision() + 1))) {
            observer.position = foreign.build();
            observer.open();
            fleet.group.runUntilIdle();
            assertThat(observer.caller.getOnlyResponse().getObserveShardSet().getResumed())
                    .isFalse();
            assertThat(observer.table).hasSize(MAX_SHARD_COUNT);
        }
    }

    @Test
    void groupOfThePreviousLevelReportsNoPosition() {
        TestGroup group = new TestGroup(NamespaceOptions.DEFAULT);
        group.supportedFeatureLevel = FeatureLevel.MIN_SUPPORTED;
        group.execute(Requests.activate(1, 0, 0));
        fleet = new TestFleet(group, "loads", 8);
        fleet.start(2);
        Observer observer = openObserver();
        assertThat(observer.table).hasSize(8);
        assertThat(observer.position).isEqualTo(ShardOwnersPosition.getDefaultInstance());
    }

    @Test
    void observersShareEachEncodingAndSkipToTheLatestOwners() {
        List<TestFleet.Member> members = fleet.start(4);
        List<Observer> observers =
                Stream.generate(() -> new Observer(true).open()).limit(100).toList();
        fleet.group.runUntilIdle();
        fleet.group.deliveryCapacity = 0;
        members.getFirst().close();
        members.getLast().close();
        fleet.runReactions();
        assertThat(observers).allMatch(observer -> observer.caller.responses.size() == 1);
        assertThat(fleet.getOwners()).as("the grants, which do not wait").hasSize(MAX_SHARD_COUNT);

        fleet.group.deliveryCapacity = 1;
        Map<Integer, Owner> expected = readOwners();

        assertThat(observers)
                .allMatch(observer -> observer.caller.responses.size() == 2 && observer.table.equals(expected));
        List<TestCaller> callers =
                observers.stream().map(observer -> observer.caller).toList();
        assertThat(100 * TestCaller.countEncodedBytes(callers)).isEqualTo(TestCaller.countReceivedBytes(callers));
    }

    /** Changes {@code shardCount} random shards, and records the owners of each revision in {@code history}. */
    private void proclaimValues(Random random, int shardCount, NavigableMap<Long, Map<Integer, Owner>> history) {
        TestFleet.Member member = fleet.members.iterator().next();
        for (int count = 0; count < shardCount; count++) {
            int shard = random.nextInt(MAX_SHARD_COUNT);
            Grant grant = member.grants.get(shard);
            String value = "v" + history.size();
            proclaim(grant, value);
            Map<Integer, Owner> owners = new TreeMap<>(history.lastEntry().getValue());
            owners.put(shard, new Owner(grant.getToken(), member.sessionId, toBytes(value)));
            history.put(fleet.group.getRevision(), owners);
        }
    }

    /** Lets the streams send {@code responseCount} responses, and no more. */
    private void deliverResponses(List<Observer> observers, int responseCount) {
        for (Observer observer : observers) {
            observer.caller.onSend = () -> {
                observer.applyLastResponse();
                fleet.group.deliveryCapacity--;
            };
        }
        fleet.group.deliveryCapacity = responseCount;
        fleet.group.runDeferredActions();
        fleet.group.deliveryCapacity = 0;
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void observersShareTheirEncodingsAndCompleteTablesWhileOwnersKeepChanging(long seed) {
        Random random = new Random(seed);
        fleet.start(1);
        TreeMap<Long, Map<Integer, Owner>> history = new TreeMap<>(Map.of(fleet.group.getRevision(), readOwners()));
        fleet.group.deliveryCapacity = 0;
        List<Observer> observers = IntStream.range(0, 320)
                .mapToObj(index -> new Observer(index % 16 != 0).open())
                .toList();
        int responseCount = 4 * observers.size();

        for (int step = 0; step < responseCount; step++) {
            proclaimValues(random, 1, history);
            deliverResponses(observers, 1);
            if (step % 40 == 0) {
                Observer reopened = observers.get(random.nextInt(observers.size()));
                reopened.open();
            }
        }

        int completedCount = completedTables.size();
        assertThat(completedCount).isGreaterThan(responseCount * 9 / 10);
        for (Map.Entry<Long, Map<Integer, Owner>> table : completedTables) {
            assertThat(table.getValue()
                            .equals(history.floorEntry(table.getKey()).getValue()))
                    .as("the table is that of revision=%d", table.getKey())
                    .isTrue();
        }
        List<TestCaller> callers =
                observers.stream().map(observer -> observer.caller).toList();
        assertThat(5 * TestCaller.countEncodedBytes(callers)).isLessThan(TestCaller.countReceivedBytes(callers));
        deliverResponses(observers, Integer.MAX_VALUE);
        assertThat(observers)
                .allMatch(observer -> observer.table.equals(history.lastEntry().getValue()));
    }

    @Test
    void outdatedUpdateDoesNotCompleteATableWithLaterParts() {
        List<Grant> grants = List.copyOf(fleet.start(1).getFirst().grants.values());
        grants.subList(0, 300).forEach(grant -> proclaim(grant, grant.getElection() + "x".repeat(4000)));
        IntStream.range(0, 32).forEach(_ -> new Observer(true).open().allowResponses(0));
        Observer fast = openObserver();
        fleet.runFor(2000);
        Observer slow = new Observer(true);
        fleet.group.deliveryCapacity = 0;
        slow.open().allowResponses(1);
        fast.allowResponses(0);
        fleet.group.deliveryCapacity = 1;
        fleet.group.runUntilIdle();

        // The fast observer leaves a shared update, which is older than the slow one's second part.
        grants.subList(300, 364).forEach(grant -> proclaim(grant, "first"));
        fast.allowResponses(1);
        fleet.group.runUntilIdle();
        proclaim(grants.getLast(), "second");
        completedTables.clear();
        slow.allowResponses(2);
        fleet.group.runUntilIdle();

        Map<Integer, Owner> expected = readOwners();
        assertThat(completedTables.stream().map(Map.Entry::getKey)).containsExactly(fleet.group.getRevision());
        assertThat(slow.table.equals(expected)).isTrue();
    }

    @Test
    void firstTableOfALaterObserverIsNoOlderThanItsRequest() {
        Grant grant = fleet.start(1).getFirst().grants.firstEntry().getValue();
        IntStream.range(0, 40).forEach(_ -> openObserver());
        proclaim(grant, "changed");
        fleet.group.runUntilIdle();
        completedTables.clear();

        openObserver();

        assertThat(completedTables).containsExactly(Map.entry(fleet.group.getRevision(), readOwners()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void largeTablesArePacedAndDelayNoSmallChange(boolean areRenewalsLate) {
        List<Grant> grants = List.copyOf(fleet.start(1).getFirst().grants.values());
        grants.subList(0, 200).forEach(grant -> proclaim(grant, grant.getElection() + "x".repeat(4000)));
        Observer current = openObserver();
        long tableBytes = TestCaller.countReceivedBytes(List.of(current.caller));
        fleet.group.mayRenewalsBeWaiting = areRenewalsLate;
        List<Observer> observers =
                Stream.generate(() -> new Observer(true).open()).limit(60).toList();
        List<TestCaller> callers =
                observers.stream().map(observer -> observer.caller).toList();

        fleet.runFor(100);
        proclaim(grants.getLast(), "changed");
        fleet.group.runUntilIdle();

        long expectedBytes = TransferPacer.MAX_BURST_BYTES
                + 100 * TransferPacer.BYTES_PER_MILLISECOND / (areRenewalsLate ? TransferPacer.OVERLOAD_DIVISOR : 1);
        assertThat(TestCaller.countReceivedBytes(callers))
                .isBetween(expectedBytes - 2 * tableBytes, expectedBytes + 2 * tableBytes);
        assertThat(callers).allMatch(caller -> !caller.responses.isEmpty());
        Map<Integer, Owner> expected = readOwners();
        assertThat(current.table).isEqualTo(expected);
        fleet.runFor(2000);
        assertThat(observers).allMatch(observer -> observer.table.equals(expected));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void overloadedMemberSendsSeveralChangesInOneUpdate(boolean isOverloaded) {
        Grant grant = fleet.start(1).getFirst().grants.firstEntry().getValue();
        List<Observer> observers =
                Stream.generate(this::openObserver).limit(1000).toList();
        int[] responseCount = {0};
        observers.forEach(observer -> observer.caller.onSend = () -> responseCount[0]++);
        fleet.group.mayRenewalsBeWaiting = isOverloaded;
        fleet.group.hasRecentLoopDelay = isOverloaded;
        proclaimRepeatedly(grant, TransferPacer.LASTING_OVERLOAD_MILLIS);
        responseCount[0] = 0;

        proclaimRepeatedly(grant, 2000);

        assertThat(responseCount[0]).isBetween(isOverloaded ? 4000 : 20_000, isOverloaded ? 4600 : 20_000);
        fleet.runFor(600);
        assertThat(observers)
                .extracting(observer ->
                        observer.caller.responses.getLast().getObserveShardSet().getRevision())
                .containsOnly(fleet.group.getRevision());
    }

    @Test
    void loopDelaysOfAFailoverAndTheLateRenewalsAfterItDelayNoUpdate() {
        Grant grant = fleet.start(1).getFirst().grants.firstEntry().getValue();
        int[] responseCount = {0};
        Stream.generate(this::openObserver)
                .limit(1000)
                .toList()
                .forEach(observer -> observer.caller.onSend = () -> responseCount[0]++);

        fleet.group.mayRenewalsBeWaiting = true;
        fleet.group.hasRecentLoopDelay = true;
        proclaimRepeatedly(grant, 1500);
        fleet.group.hasRecentLoopDelay = false;
        proclaimRepeatedly(grant, 2500);

        assertThat(responseCount[0]).isEqualTo(40 * 1000);
    }

    /** Changes the value of {@code grant} every 100 ms. */
    private void proclaimRepeatedly(Grant grant, long durationMillis) {
        for (int count = 0; count < durationMillis / 100; count++) {
            fleet.runFor(100);
            proclaim(grant, "v" + fleet.group.getRevision());
            fleet.group.runUntilIdle();
        }
    }

    /** Returns the number of observers that one change reaches in each iteration, if one takes {@code iterationMillis}. */
    private List<Integer> measureSliceSizes(int observerCount, long iterationMillis) {
        Grant grant = fleet.start(1).getFirst().grants.firstEntry().getValue();
        List<Observer> observers = Stream.generate(() -> new Observer(true).open())
                .limit(observerCount)
                .toList();
        fleet.group.runUntilIdle();
        List<Integer> sliceSizes = new ArrayList<>();
        int[] servedCount = {0};
        for (Observer observer : observers) {
            observer.caller.onSend = () -> {
                observer.applyLastResponse();
                servedCount[0]++;
            };
        }
        fleet.group.onYield = () -> {
            if (servedCount[0] > 0) {
                sliceSizes.add(servedCount[0]);
                servedCount[0] = 0;
                fleet.group.nowMillis += iterationMillis;
            }
        };
        proclaim(grant, "changed");
        fleet.group.runUntilIdle();
        fleet.group.onYield.run();
        Map<Integer, Owner> expected = readOwners();
        assertThat(observers).allMatch(observer -> observer.table.equals(expected));
        return sliceSizes;
    }

    @Test
    void changeForFewObserversIsSentAtOnce() {
        assertThat(measureSliceSizes(20, 0)).containsExactly(20);
    }

    @Test
    void loopPollsBetweenTheSlicesOfAChange() {
        assertThat(measureSliceSizes(40, 1)).containsExactly(12, 12, 16);
    }

    @Test
    void slicesGrowWithTheNumberOfObservers() {
        assertThat(measureSliceSizes(400, 1)).hasSize(FanOut.MAX_SLICE_COUNT);
    }

    @Test
    void busyLoopEndsTheSlicing() {
        assertThat(measureSliceSizes(80, 3)).containsExactly(12, 68);
    }

    @Test
    void resumedGrantStreamListsOnlyLaterGrantsAndReleaseRequests() throws IOException {
        List<TestFleet.Member> members = fleet.start(2);
        TestFleet.Member member = members.getFirst();
        member.ignoresReleaseRequests = true;
        GrantsUpdate list = fleet.group.call(watchGrants(member.sessionId)).getWatchGrants();
        int requestedShard = member.getShards().getFirst();
        int grantedShard = members.getLast().getShards().getFirst();
        fleet.manage(TestFleet.createMove(grantedShard, "w0", true));
        fleet.manage(TestFleet.createMove(requestedShard, "w1", true));
        fleet.runFor(TestFleet.BATCH_MILLIS);
        fleet.failOverToRestoredReplica();

        Request.Builder request = watchGrants(member.sessionId);
        request.getWatchGrantsBuilder().setResumeRevision(list.getResumeRevision());
        List<Grant> grants = fleet.group.call(request).getWatchGrants().getGrantsList();

        assertThat(grants)
                .containsExactlyInAnyOrderElementsOf(member.grants.values().stream()
                        .filter(grant -> !list.getGrantsList().contains(grant))
                        .toList())
                .hasSizeLessThan(5)
                .contains(member.grants.get(requestedShard), member.grants.get(grantedShard));
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 12);
    }

    /** Long names make a table take several parts, between which the owners change and members restart. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyCompleteTableIsThatOfItsRevision(long seed) throws IOException {
        Random random = new Random(seed);
        String suffix = "x".repeat(seed % 2 == 0 ? 4000 : 0);
        List<Observer> observers = IntStream.range(0, 6)
                .mapToObj(index -> new Observer(index < 4).open())
                .toList();
        for (int step = 0; step < 40; step++) {
            fleet.group.deliveryCapacity = 0;
            changeOwners(random, step + suffix);
            fleet.runFor(random.nextInt(4) == 0 ? TestFleet.BATCH_MILLIS : 1);
            if (random.nextInt(5) == 0) {
                fleet.failOverToRestoredReplica();
                observers.forEach(Observer::open);
            }
            for (Observer observer : observers) {
                (random.nextInt(8) == 0 ? observer.open() : observer).allowResponses(random.nextInt(4));
            }
            fleet.group.deliveryCapacity = 1;
            Map<Integer, Owner> expected = readOwners();
            for (Map.Entry<Long, Map<Integer, Owner>> table : completedTables) {
                assertThat(table.getKey()).isEqualTo(fleet.group.getRevision());
                assertThat(IntStream.range(0, MAX_SHARD_COUNT)
                                .filter(shard ->
                                        !Objects.equals(table.getValue().get(shard), expected.get(shard)))
                                .limit(3)
                                .mapToObj(shard -> shard + ": "
                                        + table.getValue().get(shard) + " instead of " + expected.get(shard)))
                        .as("the differences at step=%d", step)
                        .isEmpty();
            }
            completedTables.clear();
        }
        observers.forEach(observer -> observer.allowResponses(1000));
        Map<Integer, Owner> expected = readOwners();
        assertThat(observers).allMatch(observer -> observer.table.equals(expected));
        assertThat(observers)
                .allMatch(observer -> observer.shardCount == fleet.getTotals().getShardCount());
    }

    private void changeOwners(Random random, String name) {
        List<TestFleet.Member> members = List.copyOf(fleet.members);
        int action = random.nextInt(7);
        if (members.isEmpty() || action < 2) {
            fleet.join(fleet.createPlainJoin(name).setAcceptsResize(true));
            return;
        }
        TestFleet.Member member = members.get(random.nextInt(members.size()));
        switch (action) {
            case 2 -> member.close();
            case 3 -> fleet.manage(request -> request.setResize(random.nextInt(1, MAX_SHARD_COUNT + 1)));
            case 4 -> List.copyOf(member.grants.values()).forEach(grant -> proclaim(grant, grant.getElection() + name));
            case 5 -> List.copyOf(member.grants.values()).forEach(grant -> proclaim(grant, member.workerName));
            default -> fleet.group.execute(put("key", ""));
        }
    }
}

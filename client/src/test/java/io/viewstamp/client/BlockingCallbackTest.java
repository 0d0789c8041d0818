package io.viewstamp.client;

import static io.viewstamp.protocol.Command.BodyCase.JOIN_SHARD_SET;
import static io.viewstamp.protocol.Request.BodyCase.WATCH_GRANTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.client.ScriptedCluster.Exchange;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.GrantsUpdate;
import io.viewstamp.protocol.ReplacedMembership;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.ShardMembershipInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Callbacks that block or throw on real threads, while the client's loop runs on virtual time. */
class BlockingCallbackTest extends ScriptedTest implements ShardListener {
    private static final ShardOptions PARALLEL = ShardOptions.defaults();
    private static final ShardOptions SERIAL = PARALLEL.withParallelCallbacks(false);
    private static final long RELEASE_TIMEOUT_MILLIS =
            PARALLEL.getReleaseTimeout().toMillis();

    /** The starts of callbacks and the resignations, in order. */
    private final List<String> events = new CopyOnWriteArrayList<>();

    private final CompletableFuture<Void> unblocked = new CompletableFuture<>();
    private final ExecutorService singleThread = Executors.newSingleThreadExecutor();
    private final ViewstampClient pooledClient = cluster.createPooledBuilder().build();
    private Namespace pooledNamespace = pooledClient.getNamespace(ScriptedCluster.NAMESPACE);
    private volatile Consumer<String> callbackBody = event -> {};
    private Session session;
    private Exchange grants;

    @Override
    public void onAcquired(int shard, long token) {
        runCallback("acquired " + shard);
    }

    @Override
    public void onReleased(int shard, LossReason reason) {
        runCallback((reason.isHandoff() ? "released " : "lost ") + shard);
    }

    @Override
    public void onReplaced() {
        events.add("replaced");
    }

    private ViewstampClient createClient(Executor executor) {
        return cluster.createPooledBuilder().callbackExecutor(executor).build();
    }

    private void runCallback(String event) {
        events.add(event);
        callbackBody.accept(event);
    }

    private void blockCallbacks(String eventPrefix) {
        callbackBody = event -> {
            if (event.startsWith(eventPrefix)) {
                unblocked.join();
            }
        };
    }

    @AfterEach
    void unblockCallbacks() {
        unblocked.complete(null);
    }

    @AfterEach
    void stopExecutor() {
        singleThread.shutdown();
    }

    private ShardMembership acquireShards(ShardOptions options, int shardCount) {
        session = cluster.openSession(pooledNamespace, 9000);
        CompletableFuture<ShardMembership> joined = session.joinShardSetAsync("s", 8, "worker", options, this);
        grants = a.take(WATCH_GRANTS);
        a.takeCommand(JOIN_SHARD_SET)
                .respond(CommandResult.newBuilder().setMembership(ShardMembershipInfo.getDefaultInstance()));
        cluster.confirmsGrantStreams = true;
        waitUntil(joined::isDone);
        for (int shard = 0; shard < shardCount; shard++) {
            grants.respond(createGrant("s/" + shard, 10, false));
            waitForEvent("acquired " + shard);
        }
        return joined.join();
    }

    private void requestReleases(int... shards) {
        for (int shard : shards) {
            grants.respond(createGrant("s/" + shard, 10, true));
        }
    }

    private void waitForEvent(String event) {
        waitUntil(() -> events.contains(event));
    }

    private void waitUntil(BooleanSupplier condition) {
        waitUntil(Duration.ofSeconds(20), condition);
    }

    private void waitUntil(Duration timeout, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .as("wait after events=%s", events)
                    .isLessThan(timeout);
            for (Exchange write : a.takeWrites()) {
                if (write.getCommand().hasResign()) {
                    events.add("resigned " + write.getCommand().getResign().getElection());
                } else if (write.getCommand().hasCloseSession()) {
                    events.add("session closed");
                } else if (write.getCommand().hasLeaveShardSet()) {
                    events.add("left");
                }
                write.respondWithRevision(11);
            }
            LockSupport.parkNanos(1_000_000);
        }
    }

    @SuppressWarnings("unchecked")
    private static <T extends Exception> void throwUndeclared(Exception exception) throws T {
        throw (T) exception;
    }

    @Test
    void checkedExceptionEndsOnlyItsCallback() {
        callbackBody = event -> throwUndeclared(new IOException("expected by the test"));
        acquireShards(SERIAL, 1);
        waitForEvent("resigned s/0");

        assertThat(events).containsExactly("acquired 0", "released 0", "resigned s/0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void lossesDoNotWaitForAThreadOfTheExecutor(boolean isSessionEnded) {
        pooledNamespace = createClient(singleThread).getNamespace(ScriptedCluster.NAMESPACE);
        acquireShards(PARALLEL, 2);
        CompletableFuture<Leadership> elected = session.campaignAsync("e", Utf8.encodeString("worker"));
        a.takeCommand(Command.BodyCase.CAMPAIGN).respondWithRevision(11);
        grants.respond(createGrant("e", 12, false));
        waitUntil(elected::isDone);
        elected.join().onLost(reason -> events.add("lost e"));
        singleThread.execute(unblocked::join);
        blockCallbacks("lost");
        requestReleases(0);

        if (isSessionEnded) {
            grants.reject(FailureCode.SESSION_NOT_FOUND);
        }
        cluster.renewsSessions = false;
        loop.advanceMillis(isSessionEnded ? 20 : 8120);

        waitUntil(() -> events.containsAll(List.of("lost 0", "lost 1", "lost e")));
    }

    @Test
    void executorThatCannotStartAThreadSkipsNoLoss() {
        AtomicBoolean isAtThreadLimit = new AtomicBoolean();
        pooledNamespace = createClient(task -> {
                    if (isAtThreadLimit.get()) {
                        throw new InternalError("scripted failure to start a thread");
                    }
                    task.run();
                })
                .getNamespace(ScriptedCluster.NAMESPACE);
        acquireShards(PARALLEL, 2);
        isAtThreadLimit.set(true);
        cluster.renewsSessions = false;

        loop.advanceMillis(8100);

        waitUntil(() -> events.containsAll(List.of("lost 0", "lost 1")));
    }

    /** Blocks the release of shard 0, and queues that of shard 1 behind it. */
    private void queueBehindBlockedRelease(ShardOptions options) {
        blockCallbacks("released 0");
        acquireShards(options, 2);
        requestReleases(0);
        waitForEvent("released 0");
        requestReleases(1);
    }

    private boolean hasSecondReleaseStarted() {
        return events.contains("released 1") || events.contains("lost 1");
    }

    /** A slow machine can only hide a wrong start, and cannot fail this check. */
    private void assertSecondReleaseWaits() throws InterruptedException {
        Thread.sleep(200);
        assertThat(hasSecondReleaseStarted()).as("events=%s", events).isFalse();
    }

    @Test
    void serialCallbacksDoNotOverlapWhenOneHangs() throws InterruptedException {
        queueBehindBlockedRelease(SERIAL);
        loop.advanceMillis(RELEASE_TIMEOUT_MILLIS);
        waitForEvent("resigned s/0");
        loop.advanceMillis(10 * RELEASE_TIMEOUT_MILLIS);
        assertSecondReleaseWaits();
        assertThat(a.takeWrites()).isEmpty();

        unblockCallbacks();
        waitForEvent("resigned s/1");
        assertThat(events).endsWith("released 0", "resigned s/0", "released 1", "resigned s/1");
    }

    @Test
    void shardsBehindAHungSerialCallbackStayServedUntilTheirRelease() {
        ShardMembership membership = acquireShards(SERIAL, 3);
        List<List<Integer>> ownedShardsAtRelease = new CopyOnWriteArrayList<>();
        callbackBody = event -> {
            unblocked.join();
            ownedShardsAtRelease.add(membership.getOwnedShards());
        };
        requestReleases(0, 1, 2, 1);
        waitForEvent("released 0");
        loop.advanceMillis(RELEASE_TIMEOUT_MILLIS);
        waitForEvent("resigned s/0");

        loop.advanceMillis(4 * RELEASE_TIMEOUT_MILLIS);
        assertThat(cluster.takeFromAllNodes(Request.BodyCase.WRITE)).isEmpty();
        assertThat(membership.getOwnedShards()).containsExactly(1, 2);

        unblockCallbacks();
        waitForEvent("resigned s/2");
        assertThat(ownedShardsAtRelease).containsExactly(List.of(1, 2), List.of(2), List.of());
        assertThat(events).containsSubsequence("released 1", "resigned s/1").contains("released 2");
    }

    @Test
    void pauseOfTheProcessStartsNoSecondCallbackWithinHalfOfTheDriftMargin() throws InterruptedException {
        queueBehindBlockedRelease(SERIAL);
        loop.pauseMillis(3 * RELEASE_TIMEOUT_MILLIS);
        loop.advanceMillis(449);
        assertSecondReleaseWaits();

        loop.advanceMillis(1);
        waitForEvent("lost 1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void serialLossesStartBeforeASuccessorCanAlthoughEachBlocks(boolean hasSingleThread) {
        if (hasSingleThread) {
            pooledNamespace = createClient(singleThread).getNamespace(ScriptedCluster.NAMESPACE);
        }
        cluster.renewsSessions = false;
        blockCallbacks("acquired 3");
        acquireShards(SERIAL, 4);
        blockCallbacks("lost");

        loop.advanceMillis(8999);

        waitUntil(() -> events.containsAll(List.of("lost 0", "lost 1", "lost 2")));
    }

    @Test
    void grantBehindAHungAcquisitionGoesToAnotherWorker() {
        blockCallbacks("acquired 0");
        acquireShards(SERIAL, 1);
        grants.respond(createGrant("s/1", 10, false));
        loop.advanceMillis(RELEASE_TIMEOUT_MILLIS - 1);
        assertThat(a.takeWrites()).isEmpty();
        loop.advanceMillis(1);
        waitForEvent("resigned s/1");

        unblockCallbacks();
        grants.respond(createGrant("s/2", 10, false));
        waitForEvent("acquired 2");
        assertThat(events).containsExactly("acquired 0", "resigned s/1", "acquired 2");
    }

    @Test
    void closeStopsWaitingForAHungCallbackAndContinuesAfterIt() {
        queueBehindBlockedRelease(SERIAL);
        CompletableFuture<Void> sessionClosed = session.closeAsync();
        CompletableFuture<Void> clientClosed = pooledClient.closeAsync();
        // Unanswered, this write would end in a random retry delay, in which the stopped clock holds the resignation.
        a.takeCommand(Command.BodyCase.START_LEAVING_SHARD_SET).respondWithRevision(11);
        loop.advanceMillis(RELEASE_TIMEOUT_MILLIS);
        waitUntil(() -> sessionClosed.isDone() && clientClosed.isDone() && events.contains("resigned s/0"));
        assertThatThrownBy(sessionClosed::join).hasCauseInstanceOf(OutcomeUnknownException.class);
        assertThat(clientClosed).isCompleted();
        assertThat(events).doesNotContain("resigned s/1", "session closed");

        unblockCallbacks();
        waitForEvent("session closed");
        assertThat(events).containsSubsequence("released 1", "session closed");
    }

    @Test
    void onReplacedWaitsForAHungSerialCallback() throws InterruptedException {
        blockCallbacks("released 0");
        acquireShards(SERIAL, 1);
        grants.respond(Response.newBuilder()
                .setWatchGrants(GrantsUpdate.newBuilder()
                        .addReplacedMemberships(ReplacedMembership.newBuilder().setShardSet("s"))));
        waitForEvent("released 0");
        loop.advanceMillis(RELEASE_TIMEOUT_MILLIS);
        waitForEvent("left");
        Thread.sleep(200);
        assertThat(events).doesNotContain("replaced");

        unblockCallbacks();
        waitForEvent("replaced");
    }

    @Test
    void onReplacedWaitsForAHungSerialCallbackOfAnEarlierSession() throws InterruptedException {
        blockCallbacks("lost 0");
        acquireShards(SERIAL, 1);
        grants.reject(FailureCode.SESSION_NOT_FOUND);
        waitForEvent("lost 0");
        session = cluster.openSession(pooledNamespace, 9000);
        CompletableFuture<ShardMembership> joined =
                session.joinShardSetAsync("s", 8, "worker", SERIAL.withInstanceId("pod"), this);
        a.takeCommand(JOIN_SHARD_SET).reject(FailureCode.INSTANCE_REPLACED);
        assertThat(joined.join().isReplaced()).isTrue();
        Thread.sleep(200);
        assertThat(events).doesNotContain("replaced");

        unblockCallbacks();
        waitForEvent("replaced");
    }

    /** The releases are serial either by option, or because the executor has one thread. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void eachQueuedReleaseGetsAWholeTimeout(boolean parallel) {
        Semaphore returns = new Semaphore(0);
        pooledNamespace = createClient(singleThread).getNamespace(ScriptedCluster.NAMESPACE);
        acquireShards(PARALLEL.withParallelCallbacks(parallel), 8);
        callbackBody = event -> returns.acquireUninterruptibly();
        requestReleases(0, 1, 2, 3, 4, 5, 6, 7);

        for (int shard = 0; shard < 8; shard++) {
            waitForEvent("released " + shard);
            loop.advanceMillis(RELEASE_TIMEOUT_MILLIS - 1);
            assertThat(cluster.takeFromAllNodes(Request.BodyCase.WRITE)).isEmpty();
            returns.release();
            waitForEvent("resigned s/" + shard);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void releaseThatTheExecutorDiscardsIsSubmittedAgain(boolean parallel) {
        AtomicBoolean discardsNextTask = new AtomicBoolean();
        pooledNamespace = createClient(task -> {
                    if (!discardsNextTask.getAndSet(false)) {
                        task.run();
                    }
                })
                .getNamespace(ScriptedCluster.NAMESPACE);
        acquireShards(PARALLEL.withParallelCallbacks(parallel), 1);
        discardsNextTask.set(true);
        requestReleases(0);
        loop.advanceMillis(RELEASE_TIMEOUT_MILLIS - 1);
        assertThat(events).containsExactly("acquired 0");
        loop.advanceMillis(1);
        waitForEvent("resigned s/0");

        assertThat(events).containsExactly("acquired 0", "released 0", "resigned s/0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void releaseThatWasSubmittedAgainRunsOnce(boolean parallel) throws InterruptedException {
        AtomicBoolean isExecutorBlocked = new AtomicBoolean();
        List<Thread> delayedTasks = new ArrayList<>();
        pooledNamespace = createClient(task -> {
                    if (isExecutorBlocked.get()) {
                        delayedTasks.add(new Thread(task));
                    } else {
                        task.run();
                    }
                })
                .getNamespace(ScriptedCluster.NAMESPACE);
        blockCallbacks("released 0");
        acquireShards(PARALLEL.withParallelCallbacks(parallel), 1);
        isExecutorBlocked.set(true);
        requestReleases(0);
        loop.advanceMillis(RELEASE_TIMEOUT_MILLIS);
        isExecutorBlocked.set(false);
        assertThat(delayedTasks).hasSize(2);

        delayedTasks.get(0).start();
        waitForEvent("released 0");
        delayedTasks.get(1).start();
        delayedTasks.get(1).join(60_000);
        unblockCallbacks();
        waitForEvent("resigned s/0");

        assertThat(events).containsExactly("acquired 0", "released 0", "resigned s/0");
    }

    @Test
    void parallelCallbacksResignEachOthersShardsWithoutWaiting() {
        CompletableFuture<ShardMembership> joined = new CompletableFuture<>();
        CountDownLatch pendingResignations = new CountDownLatch(2);
        List<Leadership> ownerships = new ArrayList<>();
        callbackBody = event -> {
            if (event.startsWith("acquired")) {
                joined.join();
                ownerships.get(event.equals("acquired 0") ? 1 : 0).resign();
                pendingResignations.countDown();
                unblocked.join();
            }
        };
        ShardMembership membership = acquireShards(PARALLEL, 2);
        ownerships.add(membership.getOwnership(0).orElseThrow());
        ownerships.add(membership.getOwnership(1).orElseThrow());
        joined.complete(membership);

        // The virtual clock stands still, so no timeout ends a wait.
        waitUntil(() -> pendingResignations.getCount() == 0);
        unblockCallbacks();
        waitUntil(() -> events.containsAll(List.of("resigned s/0", "resigned s/1")));
    }

    @Test
    void resignationReturnsWhileItsCallerHasTheOnlyThread() {
        pooledNamespace = createClient(singleThread).getNamespace(ScriptedCluster.NAMESPACE);
        Leadership first = acquireShards(PARALLEL, 1).getOwnership(0).orElseThrow();
        callbackBody = event -> {
            if (event.equals("acquired 1")) {
                first.resign();
                events.add("returned");
            }
        };
        grants.respond(createGrant("s/1", 10, false));
        waitForEvent("resigned s/0");

        assertThat(events).endsWith("returned", "released 0", "resigned s/0");
    }

    @Test
    void callbackThatWaitsForTheTimeoutOfACallStaysSerial() throws InterruptedException {
        queueBehindBlockedRelease(SERIAL.withReleaseTimeout(Duration.ofSeconds(4)));
        loop.advanceMillis(4000);
        waitForEvent("resigned s/0");
        loop.advanceMillis(10_000);
        assertSecondReleaseWaits();

        unblockCallbacks();
        waitForEvent("resigned s/1");
    }

    @Test
    void withoutForcedReleaseCallbacksAreAlwaysSerial() throws InterruptedException {
        queueBehindBlockedRelease(SERIAL.withForcedRelease(false));
        loop.advanceMillis(10 * RELEASE_TIMEOUT_MILLIS);
        assertSecondReleaseWaits();
        assertThat(a.takeWrites()).isEmpty();

        unblockCallbacks();
        waitForEvent("resigned s/1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void releaseAfterTheShardHasMovedIsNoHandoff(boolean parallel) {
        blockCallbacks("acquired 1");
        acquireShards(PARALLEL.withParallelCallbacks(parallel), 2);
        requestReleases(1, 0);
        if (parallel) {
            waitForEvent("resigned s/0");
        }
        loop.advanceMillis(RELEASE_TIMEOUT_MILLIS);
        waitForEvent("resigned s/1");
        assertThat(events).doesNotContain("released 1", "lost 1");
        unblockCallbacks();
        waitUntil(() -> events.size() == 6);

        assertThat(events).contains("lost 1").containsSubsequence("released 0", "resigned s/0");
    }

    @Test
    void blockedCallbacksOfFuturesDelayNoOtherFuture() {
        List<CompletableFuture<Void>> blocked = new ArrayList<>();
        for (int index = 0; index < 40; index++) {
            blocked.add(pooledNamespace.putAsync("key", "value").thenRun(() -> {
                events.add("put");
                // A fork-join pool would compensate for join().
                while (!unblocked.isDone()) {
                    LockSupport.parkNanos(10_000_000);
                }
            }));
        }
        waitUntil(() -> events.size() == blocked.size());

        assertThat(blocked).noneMatch(CompletableFuture::isDone);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void closeInsideACallbackReturnsAndEndsTheSessionAfterIt(boolean closesClient) {
        acquireShards(SERIAL, 2);
        callbackBody = event -> {
            if (event.equals("released 0")) {
                Runnable close = closesClient ? pooledClient::close : session::close;
                close.run();
            }
        };
        requestReleases(0);
        waitForEvent("session closed");

        assertThat(events).containsSubsequence("released 0", "released 1", "session closed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void resignationInsideACallbackReturnsAndFollowsTheRelease(boolean isSerial) {
        ShardMembership membership = acquireShards(isSerial ? SERIAL : PARALLEL, 1);
        int shard = isSerial ? 0 : 1;
        callbackBody = event -> {
            if (event.equals("acquired 1")) {
                membership.getOwnership(shard).orElseThrow().resign();
                events.add("returned");
            }
        };
        grants.respond(createGrant("s/1", 10, false));
        waitForEvent("resigned s/" + shard);

        assertThat(events).containsSubsequence("returned", "released " + shard, "resigned s/" + shard);
    }

    @Test
    void closeInsideTheOnLostOfAShardReturns() {
        acquireShards(SERIAL.withForcedRelease(false), 1)
                .getOwnership(0)
                .orElseThrow()
                .onLost(reason -> session.close());
        requestReleases(0);
        waitForEvent("session closed");

        assertThat(events).containsSubsequence("released 0", "session closed");
    }

    @Test
    void burstOfShortCallbacksUsesFewPlatformThreads() {
        Set<Thread> threads = ConcurrentHashMap.newKeySet();
        Object lock = new Object();
        List<CompletableFuture<Void>> puts = Stream.generate(() -> pooledNamespace
                        .putAsync("key", "value")
                        .thenRun(() -> {
                            if (Thread.currentThread().getName().equals("viewstamp-client-future")) {
                                threads.add(Thread.currentThread());
                            }
                            synchronized (lock) {
                                LockSupport.parkNanos(1_000_000);
                            }
                        }))
                .limit(1000)
                .toList();
        waitUntil(() -> puts.stream().allMatch(CompletableFuture::isDone));

        assertThat(threads.size()).isPositive().isLessThan(150);
    }

    @Test
    void queuedShardGetsAWholeReleaseTimeoutForItsOnLost() {
        blockCallbacks("released 0");
        CompletableFuture<Void> stopped = new CompletableFuture<>();
        acquireShards(SERIAL, 2).getOwnership(1).orElseThrow().onLost(reason -> {
            events.add("stopping 1");
            stopped.join();
        });
        requestReleases(0);
        waitForEvent("released 0");
        requestReleases(1);
        loop.advanceMillis(RELEASE_TIMEOUT_MILLIS);
        waitForEvent("resigned s/0");
        loop.advanceMillis(RELEASE_TIMEOUT_MILLIS - 1);
        unblockCallbacks();
        waitForEvent("stopping 1");
        loop.advanceMillis(1);
        stopped.complete(null);
        waitForEvent("resigned s/1");

        assertThat(events).containsSubsequence("released 1", "resigned s/1");
    }
}

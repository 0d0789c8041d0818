package io.viewstamp.client;

import static io.viewstamp.client.ScriptedCluster.getError;
import static io.viewstamp.client.ScriptedCluster.getValue;
import static io.viewstamp.protocol.Request.BodyCase.CANCEL_STREAM;
import static io.viewstamp.protocol.Request.BodyCase.WATCH;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.client.ScriptedCluster.Exchange;
import io.viewstamp.protocol.Event;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.LeaderInfo;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.WatchRequest;
import io.viewstamp.protocol.WatchResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatchTest extends ScriptedTest {
    private final List<Long> revisions = new ArrayList<>();
    private Exchange stream;

    private static Response.Builder createEvents(long completeRevision, long... eventRevisions) {
        WatchResponse.Builder response = WatchResponse.newBuilder().setCompleteRevision(completeRevision);
        for (long revision : eventRevisions) {
            response.addEvents(Event.newBuilder().setKeyValue(createKeyValue("key", revision)));
        }
        return Response.newBuilder().setWatch(response);
    }

    private Watch openWatch() {
        CompletableFuture<Watch> opened =
                namespace.watchAsync(KeyRange.all(), 0, event -> revisions.add(event.revision()));
        stream = a.take(WATCH);
        stream.respond(createEvents(10));
        return getValue(opened);
    }

    private static Exchange takeWatch(ScriptedCluster.Node node, long expectedStartRevision) {
        Exchange exchange = node.take(WATCH);
        assertThat(exchange.request().getWatch().getStartRevision()).isEqualTo(expectedStartRevision);
        return exchange;
    }

    @Test
    void watchOnACutOffNodeResumesElsewhereWithinSeconds() {
        openWatch();
        stream.respond(createEvents(12, 11, 12));
        a.silent = true;
        cluster.route = ScriptedCluster.createRoute(1, 1);
        loop.advanceMillis(3500);
        Exchange resumed = takeWatch(b, 13);
        resumed.respond(createEvents(12));
        stream.respond(createEvents(13, 13));
        resumed.respond(createEvents(14, 13, 14));
        assertThat(revisions).containsExactly(11L, 12L, 13L, 14L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void watchResumesAfterItsLastFragment(boolean acceptsFragments) {
        List<Integer> eventCounts = new ArrayList<>();
        CompletableFuture<Watch> opened = namespace
                .getRaw()
                .watch(
                        WatchRequest.newBuilder()
                                .setAcceptFragments(acceptsFragments)
                                .build(),
                        response -> eventCounts.add(response.getEventsCount()));
        stream = a.take(WATCH);
        stream.respond(createEvents(10));
        Response.Builder fragment = createEvents(11, 11, 12, 12);
        fragment.getWatchBuilder().setNextChangeIndex(7);
        stream.respond(fragment);
        a.silent = true;
        cluster.route = ScriptedCluster.createRoute(1, 1);
        loop.advanceMillis(3500);

        Exchange resumed = takeWatch(b, 12);
        assertThat(resumed.request().getWatch().getStartChangeIndex()).isEqualTo(7);
        resumed.respond(createEvents(11));
        resumed.respond(createEvents(13, 12, 13));
        assertThat(opened).isCompleted();
        assertThat(eventCounts).isEqualTo(acceptsFragments ? List.of(0, 3, 2) : List.of(0, 1, 4));
    }

    @Test
    void interruptStatusOfOneCallbackReachesNoOther() {
        List<Boolean> interruptStatuses = new ArrayList<>();
        CompletableFuture<Watch> opened = namespace.watchAsync(KeyRange.all(), 0, new WatchListener() {
            @Override
            public void onEvent(WatchEvent event) {
                interruptStatuses.add(Thread.currentThread().isInterrupted());
                Thread.currentThread().interrupt();
            }

            @Override
            public void onProgress(long revision) {
                interruptStatuses.add(Thread.currentThread().isInterrupted());
            }
        });
        stream = a.take(WATCH);
        stream.respond(createEvents(10));
        assertThat(opened).isCompleted();
        interruptStatuses.clear();
        try {
            stream.respond(createEvents(12, 11, 12));
        } finally {
            Thread.interrupted();
        }

        assertThat(interruptStatuses).containsExactly(false, false, false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shutdownOfTheExecutorInterruptsQueuedCallbacks(boolean reportsShutdown) throws Exception {
        ExecutorService executor = new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>()) {
            @Override
            public boolean isShutdown() {
                if (!reportsShutdown) {
                    throw new IllegalStateException("a managed executor has no lifecycle methods");
                }
                return super.isShutdown();
            }
        };
        List<Boolean> interruptStatuses = new ArrayList<>();
        CompletableFuture<Watch> opened = cluster.createBuilder()
                .callbackExecutor(executor)
                .build()
                .getNamespace(ScriptedCluster.NAMESPACE)
                .watchAsync(KeyRange.all(), 0, event -> {
                    interruptStatuses.add(Thread.currentThread().isInterrupted());
                    if (interruptStatuses.size() == 1) {
                        Thread.currentThread().interrupt();
                    } else if (interruptStatuses.size() == 2) {
                        executor.shutdownNow();
                    }
                });
        stream = a.take(WATCH);
        stream.respond(createEvents(10));
        opened.get(1, TimeUnit.MINUTES);

        stream.respond(createEvents(14, 11, 12, 13, 14));

        assertThat(executor.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
        assertThat(interruptStatuses).containsExactly(false, false, reportsShutdown, reportsShutdown);
    }

    @Test
    void rejectedWatchDoesNotDelayReads() {
        CompletableFuture<Watch> opened = namespace.watchAsync(KeyRange.all(), 0, event -> {});
        a.take(WATCH)
                .reject(Failure.newBuilder().setCode(FailureCode.OVERLOADED).setRetryDelayMillis(1000));
        CompletableFuture<Optional<Entry>> read = namespace.getAsync("key");
        a.take(Request.BodyCase.RANGE).respond(createRange(1, false));
        assertThat(read).isCompleted();
        assertThat(opened).isNotDone();
    }

    @Test
    void idleWatchOnAHealthyNodeStays() {
        openWatch();
        loop.advanceMillis(60_000);
        assertThat(a.inbox).isEmpty();
        assertThat(a.connectCount).isEqualTo(1);
        assertThat(b.inbox).isEmpty();
        // The standby connection and its two checks.
        assertThat(b.connectCount).isEqualTo(1);
        assertThat(b.probeCount).isLessThanOrEqualTo(2);
        assertThat(c.connectCount).isZero();
    }

    @Test
    void slowListenerSuspendsTheStreamAndMayGetACompactionError() {
        Queue<Runnable> callbacks = new ArrayDeque<>();
        List<Throwable> errors = new ArrayList<>();
        CompletableFuture<Watch> opened = cluster.createBuilder()
                .callbackExecutor(callbacks::add)
                .build()
                .getNamespace("default")
                .watchAsync(KeyRange.all(), 0, new WatchListener() {
                    @Override
                    public void onEvent(WatchEvent event) {
                        revisions.add(event.revision());
                    }

                    @Override
                    public void onError(ViewstampException error) {
                        errors.add(error);
                    }
                });
        stream = a.take(WATCH);
        stream.respond(createEvents(0));
        for (long revision = 1; revision <= 20; revision++) {
            Response.Builder response = createEvents(revision, revision);
            response.getWatchBuilder()
                    .getEventsBuilder(0)
                    .getKeyValueBuilder()
                    .setValue(ByteString.copyFrom(new byte[1 << 20]));
            stream.respond(response);
        }
        a.take(CANCEL_STREAM);
        assertThat(a.takeAll(WATCH)).isEmpty();
        while (!callbacks.isEmpty()) {
            callbacks.remove().run();
        }
        assertThat(opened).isCompleted();
        assertThat(revisions).containsExactly(1L, 2L, 3L, 4L);
        takeWatch(a, 5).reject(FailureCode.COMPACTED);
        callbacks.remove().run();
        assertThat(errors).singleElement().isInstanceOf(CompactedException.class);
    }

    @Test
    void pausedWatchResumesAtItsRevisionAndAnswersAProgressRequest() {
        Watch watch = openWatch();
        watch.pause();
        watch.requestProgress();
        a.take(CANCEL_STREAM);
        watch.resume();
        takeWatch(a, 11).respond(createEvents(10));
        a.take(Request.BodyCase.REQUEST_PROGRESS);
        watch.close();
        a.take(CANCEL_STREAM);
        assertThat(watch.whenEnded()).isCompleted();
    }

    @Test
    void pausedWatchEndsWhenTheClientCloses() {
        Watch watch = openWatch();
        watch.pause();
        a.take(CANCEL_STREAM);
        CompletableFuture<Void> closed = client.closeAsync();
        loop.runDueTasks();
        assertThat(closed).isCompleted();
        assertThat(getError(watch.whenEnded()))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("the client is closed");
    }

    @Test
    void watchOfAReplacedGroupEnds() {
        Watch watch = openWatch();
        cluster.route = ScriptedCluster.createRoute(2, 1);
        a.kill();
        assertThat(getError(watch.whenEnded())).isInstanceOf(NamespaceNotFoundException.class);
        assertThat(b.inbox).isEmpty();
    }

    @Test
    void observerSeesNoRepetitionAfterAFailover() {
        List<Long> tokens = new ArrayList<>();
        CompletableFuture<Subscription> opened = namespace.observeLeaderAsync(
                "e", leader -> tokens.add(leader.map(Leader::token).orElse(0L)));
        a.take(Request.BodyCase.OBSERVE_LEADER)
                .respond(Response.newBuilder()
                        .setLeader(LeaderInfo.newBuilder().setRevision(5).setToken(5)));
        failOverToB();
        Exchange resumed = b.take(Request.BodyCase.OBSERVE_LEADER);
        resumed.respond(Response.newBuilder()
                .setLeader(LeaderInfo.newBuilder().setRevision(6).setToken(5)));
        resumed.respond(Response.newBuilder().setLeader(LeaderInfo.newBuilder().setRevision(7)));
        assertThat(opened).isCompleted();
        assertThat(tokens).containsExactly(5L, 0L);
    }

    @Test
    void cacheFollowsItsWatchAndReloadsAfterCompaction() {
        CompletableFuture<PrefixCache> opened = namespace.openCacheAsync(KeyRange.all());
        a.take(Request.BodyCase.RANGE).respond(createRange(10, false, createKeyValue("old", 3)));
        stream = takeWatch(a, 11);
        stream.respond(createEvents(10));
        stream.respond(createEvents(11, 11));
        PrefixCache cache = getValue(opened);
        assertThat(cache.getSnapshot().entries()).map(Entry::keyString).containsExactly("key", "old");

        stream.reject(FailureCode.COMPACTED);
        loop.advanceMillis(100);
        a.take(Request.BodyCase.RANGE).respond(createRange(50, false, createKeyValue("key", 40)));
        takeWatch(a, 51);
        assertThat(cache.get("old")).isEmpty();
        assertThat(cache.get("key")).map(Entry::valueString).contains("v40");
        assertThat(cache.getRevision()).isEqualTo(50);
    }
}

package io.viewstamp.client;

import static io.viewstamp.protocol.Request.BodyCase.RENEW_SESSIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.ScriptedCluster.Exchange;
import io.viewstamp.client.ScriptedCluster.Link;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.WatchResponse;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A link on which one frame takes seconds. Node a is paused while its other responses wait behind such a frame. */
class SlowLinkTest extends ScriptedTest {
    enum Backlog {
        LARGE_RESPONSE,
        LARGE_REQUEST,
        WATCH_EVENTS,
        SMALL_CALLS
    }

    private final Namespace longTimeoutNamespace = namespace.withTimeout(Duration.ofMinutes(1));

    private void repeatForMillis(int durationMillis, Runnable action) {
        for (int millis = 0; millis < durationMillis; millis += 100) {
            action.run();
            loop.advanceMillis(100);
        }
    }

    private Exchange establishWatch() {
        CompletableFuture<Watch> watch = namespace.watchAsync(KeyRange.all(), 1, event -> {});
        Exchange stream = a.take(Request.BodyCase.WATCH);
        stream.respond(Response.newBuilder().setWatch(WatchResponse.getDefaultInstance()));
        assertThat(watch).isCompleted();
        return stream;
    }

    @Test
    void watchStaysWhileItsFrameArrivesAndMovesOnceThatStalls() {
        Exchange stream = establishWatch();
        a.pause();
        repeatForMillis(30_000, stream::respondPartially);
        assertThat(cluster.takeFromAllNodes(Request.BodyCase.WATCH)).isEmpty();
        assertThat(a.links).containsExactly(stream.link());

        loop.advanceMillis(3000);
        b.take(Request.BodyCase.WATCH);
    }

    @Test
    void framesThatArriveQuicklyDoNotHideAOneWayPartition() {
        Exchange stream = establishWatch();
        a.silent = true;
        repeatForMillis(6000, () -> {
            stream.respondPartially();
            stream.respond(Response.newBuilder().setWatch(WatchResponse.getDefaultInstance()));
        });

        assertThat(a.links).doesNotContain(stream.link());
    }

    @Test
    void writeIsNotCopiedWhileItsNodeReportsProgress() {
        CompletableFuture<Long> write = longTimeoutNamespace.putAsync("key", new byte[1 << 20]);
        Exchange upload = a.takeCommand(Command.BodyCase.PUT);
        a.pause();
        loop.advanceMillis(200);
        repeatForMillis(30_000, upload::reportUploadProgress);
        assertThat(cluster.takeFromAllNodes(Request.BodyCase.WRITE)).isEmpty();

        loop.advanceMillis(600);
        b.takeCommand(Command.BodyCase.PUT).respondWithRevision(1);
        assertThat(write).isCompleted();
    }

    @Test
    void renewalBehindABacklogUsesAnotherConnection() {
        Session session = cluster.openSession(namespace, 9000);
        long firstDeadlineNanos = session.getDeadlineNanos();
        cluster.renewsSessions = false;
        repeatForMillis(6000, () -> {
            CompletableFuture<?> read = namespace.getAsync("key");
            a.take(Request.BodyCase.RANGE).respond(createRange(1, false));
            assertThat(read).isCompleted();
        });
        b.take(RENEW_SESSIONS).respond(createRenewal(9000));

        assertThat(Duration.ofNanos(session.getDeadlineNanos() - firstDeadlineNanos))
                .hasSeconds(3);
    }

    /** Makes {@code backlog} the only thing that arrives on the present connections, and returns the renewals on new ones. */
    private List<Exchange> takeBypassingRenewals(int durationMillis, Runnable backlog) {
        List<Link> backloggedLinks =
                Stream.of(a, b, c).flatMap(node -> node.links.stream()).toList();
        cluster.renewsSessions = false;
        repeatForMillis(durationMillis, backlog);
        return cluster.takeFromAllNodes(RENEW_SESSIONS).stream()
                .filter(renewal -> !backloggedLinks.contains(renewal.link()))
                .toList();
    }

    private Runnable startBacklog(Backlog kind) {
        return switch (kind) {
            case LARGE_RESPONSE -> {
                var unused = longTimeoutNamespace.getAsync("large");
                yield a.take(Request.BodyCase.RANGE)::respondPartially;
            }
            case LARGE_REQUEST -> {
                var unused = longTimeoutNamespace.putAsync("large", new byte[1 << 20]);
                yield a.takeCommand(Command.BodyCase.PUT)::reportUploadProgress;
            }
            case WATCH_EVENTS -> establishWatch()::respondPartially;
            case SMALL_CALLS -> {
                for (int index = 0; index < 128; index++) {
                    var unused = longTimeoutNamespace.getAsync("key");
                }
                Iterator<Exchange> reads = a.takeAll(Request.BodyCase.RANGE).iterator();
                yield () -> reads.next().respond(createRange(1, false));
            }
        };
    }

    @ParameterizedTest
    @EnumSource
    void renewalBehindABacklogGetsAConnectionOfItsOwn(Backlog kind) {
        b.kill();
        c.kill();
        Session session = cluster.openSession(namespace, 9000);
        long firstDeadlineNanos = session.getDeadlineNanos();

        List<Exchange> renewals = takeBypassingRenewals(4200, startBacklog(kind));
        assertThat(renewals).hasSize(1);
        renewals.get(0).respond(createRenewal(9000));

        assertThat(Duration.ofNanos(session.getDeadlineNanos() - firstDeadlineNanos))
                .hasSeconds(3);
    }

    @Test
    void connectionForRenewalsCarriesNoOtherCallAndClosesWhenUnused() {
        cluster.openSession(namespace, 9000);
        Runnable backlog = startBacklog(Backlog.LARGE_RESPONSE);
        Exchange renewal = takeBypassingRenewals(4200, backlog).get(0);
        renewal.respond(createRenewal(9000));
        cluster.renewsSessions = true;
        var unused = longTimeoutNamespace.getAsync("key");
        loop.advanceMillis(3000);
        assertThat(a.links).contains(renewal.link());
        assertThat(a.inbox).isNotEmpty().noneMatch(exchange -> exchange.link().equals(renewal.link()));

        loop.advanceMillis(10_000);
        assertThat(a.links).hasSize(1).doesNotContain(renewal.link());
    }

    @Test
    void refusedRenewalBypassesTheBacklogThroughAnotherMember() {
        cluster.openSession(namespace, 9000);
        Runnable backlog = startBacklog(Backlog.LARGE_RESPONSE);
        takeBypassingRenewals(4200, backlog).get(0).reject(FailureCode.NOT_PRIMARY);

        Exchange renewal = b.take(RENEW_SESSIONS);
        assertThat(b.links).containsExactly(renewal.link());
        assertThat(b.inbox).isEmpty();
    }

    @Test
    void renewalThatWaitsForTheNodesOpensNoSecondConnection() {
        cluster.openSession(namespace, 9000);
        cluster.renewsSessions = false;
        loop.advanceMillis(30_000);

        assertThat(List.of(a, b, c)).allSatisfy(node -> assertThat(node.links).hasSizeLessThan(2));
    }

    @Test
    void readsAreNotRepeatedWhileAResponseArrives() {
        List<CompletableFuture<?>> reads =
                List.of(longTimeoutNamespace.getAsync("first"), longTimeoutNamespace.getAsync("second"));
        Exchange arriving = a.takeAll(Request.BodyCase.RANGE).get(0);
        a.pause();
        repeatForMillis(30_000, arriving::respondPartially);
        assertThat(cluster.takeFromAllNodes(Request.BodyCase.RANGE)).isEmpty();

        loop.advanceMillis(1000);
        b.takeAll(Request.BodyCase.RANGE).forEach(read -> read.respond(createRange(1, false)));
        assertThat(reads).allSatisfy(read -> assertThat(read).isCompleted());
    }

    @Test
    void readDoesNotWaitForTheFrameOfAWatch() {
        Exchange stream = establishWatch();
        a.pause();
        CompletableFuture<?> read = namespace.getAsync("key");
        repeatForMillis(400, stream::respondPartially);
        b.take(Request.BodyCase.RANGE).respond(createRange(1, false));

        assertThat(read).isCompleted();
    }

    @Test
    void backlogOfExpiredCallsIsDiscarded() {
        List<CompletableFuture<Optional<Entry>>> reads =
                Stream.generate(() -> namespace.getAsync("large")).limit(100).toList();
        List<Exchange> backlog = a.takeAll(Request.BodyCase.RANGE);
        for (Exchange read : backlog.subList(0, 40)) {
            loop.advanceMillis(400);
            read.respond(createRange(1, false));
        }

        assertThat(reads).allMatch(CompletableFuture::isDone);
        assertThat(a.links).doesNotContain(backlog.get(0).link());
    }
}

package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.RawNamespace;
import io.viewstamp.client.Session;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.Watch;
import io.viewstamp.client.WatchEvent;
import io.viewstamp.client.WatchListener;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.NamespaceConfiguration;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.ReleaseTickets;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.server.api.NodeOptions;
import io.viewstamp.server.budget.ResourceLimits;
import io.viewstamp.simulator.control.Requests;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The limits of {@code namespace set-quota} on rates and clients. */
class NamespaceLimitsTest extends ScriptedFailureTest {
    private static final int RATE = 200;
    private static final int DURATION_SECONDS = 10;
    private static final int LOW_RATE = 20;
    private static final int JOB_SECONDS = 2;

    /** The pipeline in which the etcd API sends the reads that no rate limits. */
    private static final int LEASE_PIPELINE_INDEX = 3;

    private final List<Object> watchResults = new ArrayList<>();

    @Test
    void clientsShareTheWriteRateWhateverTheirConcurrency() {
        startCluster();
        configure(NamespaceConfiguration.newBuilder().setWritesPerSecond(RATE));
        ScriptedClient light = new ScriptedClient(cluster, "light");

        ClosedLoop heavyLoad = new ClosedLoop(500, () -> client.namespace.putAsync("heavy", ""));
        ClosedLoop lightLoad = new ClosedLoop(4, () -> light.namespace.putAsync("light", ""));
        cluster.runForMillis(DURATION_SECONDS * 1000L);

        assertThat((heavyLoad.getSuccessCount() + lightLoad.getSuccessCount()) / DURATION_SECONDS)
                .isBetween(RATE * 9 / 10, RATE * 11 / 10);
        assertThat(lightLoad.getSuccessCount() / DURATION_SECONDS).isGreaterThan(RATE / 3);
    }

    @Test
    void refusedEtcdWriteAndItsRetryWithATicketCountOnce() {
        startCluster();
        configure(NamespaceConfiguration.newBuilder().setWritesPerSecond(RATE));
        RawNamespace raw = client.namespace.getRaw();
        AtomicInteger writeCount = new AtomicInteger();
        Command.Builder put = Command.newBuilder();
        put.getPutBuilder().setKey(ByteString.copyFromUtf8("key"));
        Request staleFields = Request.newBuilder()
                .setReleaseBarrier(ReleaseTickets.INITIAL_BARRIER)
                .setConfirmedRevision(1)
                .build();

        ClosedLoop load = new ClosedLoop(
                32,
                () -> raw.execute(put.build(), 0, staleFields)
                        .exceptionallyCompose(_ -> putWithTicket(raw, writeCount.incrementAndGet())));
        cluster.runForMillis(DURATION_SECONDS * 1000L);

        assertThat(load.getSuccessCount() / DURATION_SECONDS).isBetween(RATE * 9 / 10, RATE * 11 / 10);
        assertThat(writeCount).hasValueGreaterThan(RATE * DURATION_SECONDS * 9 / 10);
    }

    /** Each {@code requestId} has its own key, so that no ticket waits for another. */
    private static CompletableFuture<CommandResult> putWithTicket(RawNamespace raw, int requestId) {
        Request.Builder request = Request.newBuilder();
        request.getAcquireTicketBuilder()
                .setRequestId(requestId)
                .setLifetimeMillis(ReleaseTickets.MAX_LIFETIME_MILLIS)
                .getCommandBuilder()
                .getPutBuilder()
                .setKey(ByteString.copyFromUtf8("key" + requestId));
        return raw.call(request.build())
                .thenCompose(response -> raw.execute(
                        request.getAcquireTicket().getCommand(),
                        1,
                        Request.newBuilder()
                                .setReleaseTicket(response.getAcquireTicket())
                                .build()));
    }

    @Test
    void deletionsLetNoPutsOfTheirClientBypassTheWriteRate() {
        startCluster();
        configure(NamespaceConfiguration.newBuilder().setWritesPerSecond(RATE));
        ScriptedClient light = new ScriptedClient(cluster, "light");

        ClosedLoop queueLoad = new ClosedLoop(
                32, () -> client.namespace.putAsync("job", "").thenCompose(_ -> client.namespace.deleteAsync("job")));
        ClosedLoop lightLoad = new ClosedLoop(4, () -> light.namespace.putAsync("light", ""));
        cluster.runForMillis(DURATION_SECONDS * 1000L);

        assertThat((queueLoad.getSuccessCount() + lightLoad.getSuccessCount()) / DURATION_SECONDS)
                .isBetween(RATE * 9 / 10, RATE * 11 / 10);
        assertThat(List.of(queueLoad, lightLoad))
                .allMatch(load -> load.getSuccessCount() / DURATION_SECONDS > RATE / 3);
    }

    @Test
    void finishedClientsLeaveTheWholeRateToAnother() {
        startCluster();
        configure(NamespaceConfiguration.newBuilder().setWritesPerSecond(LOW_RATE));
        List<CompletableFuture<Long>> puts = startJobs(connectJobs());
        client.await(
                CompletableFuture.allOf(puts.toArray(CompletableFuture[]::new)).exceptionally(_ -> null));

        ClosedLoop load = new ClosedLoop(4, () -> client.namespace.putAsync("key", ""));
        cluster.runForMillis(DURATION_SECONDS * 1000L);

        assertThat(load.getSuccessCount() / DURATION_SECONDS).isBetween(LOW_RATE * 8 / 10, LOW_RATE * 12 / 10);
    }

    @Test
    void clientsThatCloseWithWaitingWritesStarveNoOtherClient() {
        startCluster();
        configure(NamespaceConfiguration.newBuilder().setWritesPerSecond(LOW_RATE));
        List<ScriptedClient> jobs = connectJobs();
        startJobs(jobs);
        cluster.runForMillis(JOB_SECONDS * 1000L);
        jobs.forEach(job -> {
            var _ = job.client.closeAsync();
        });

        ClosedLoop load = new ClosedLoop(4, () -> client.namespace.putAsync("key", ""));
        cluster.runForMillis(DURATION_SECONDS * 1000L);

        assertThat(load.getSuccessCount()).isGreaterThan(DURATION_SECONDS * LOW_RATE * 9 / 10);
    }

    @Test
    void newClientsThatDeleteKeysObeyTheWriteRate() {
        startCluster();
        configure(NamespaceConfiguration.newBuilder().setWritesPerSecond(LOW_RATE));

        List<CompletableFuture<Long>> puts = startJobs(connectJobs());
        cluster.runForMillis(JOB_SECONDS * 1000L);

        assertThat(puts)
                .filteredOn(put -> put.state() == Future.State.SUCCESS)
                .hasSizeLessThanOrEqualTo(2 * JOB_SECONDS * LOW_RATE);
    }

    @Test
    void sessionCallsLetNoPutsBypassTheWriteRateOrStarveOtherClients() {
        startCluster();
        configure(NamespaceConfiguration.newBuilder().setWritesPerSecond(RATE));
        ScriptedClient light = new ScriptedClient(cluster, "light");

        ClosedLoop sessionLoad = new ClosedLoop(
                16,
                () -> client.namespace
                        .putAsync("job", "")
                        .thenCompose(_ -> client.namespace.openSessionAsync(Duration.ofSeconds(10)))
                        .thenCompose(Session::closeAsync));
        ClosedLoop lightLoad = new ClosedLoop(4, () -> light.namespace.putAsync("light", ""));
        cluster.runForMillis(DURATION_SECONDS * 1000L);

        assertThat((sessionLoad.getSuccessCount() + lightLoad.getSuccessCount()) / DURATION_SECONDS)
                .isBetween(RATE * 9 / 10, RATE * 11 / 10);
        assertThat(lightLoad.getSuccessCount() / DURATION_SECONDS).isGreaterThan(RATE * 3 / 10);
    }

    private List<ScriptedClient> connectJobs() {
        return IntStream.range(0, 20)
                .mapToObj(index -> new ScriptedClient(cluster, "job" + index))
                .toList();
    }

    /** Each of {@code jobs} sends puts and then a deletion. Returns the puts. */
    private static List<CompletableFuture<Long>> startJobs(List<ScriptedClient> jobs) {
        List<CompletableFuture<Long>> puts = new ArrayList<>();
        for (ScriptedClient job : jobs) {
            for (int putIndex = 0; putIndex < 15; putIndex++) {
                puts.add(job.namespace.putAsync("job", ""));
            }
            var _ = job.namespace.deleteAsync("job");
        }
        return puts;
    }

    @Test
    void readRateAppliesToAllMembersTogether() {
        startCluster(NodeOptions.DEFAULT.withSpreadConnectionCount(1));
        configure(NamespaceConfiguration.newBuilder().setReadsPerSecond(RATE));

        List<ClosedLoop> loads = IntStream.range(0, 12)
                .mapToObj(index -> new ScriptedClient(cluster, "reader" + index))
                .map(reader -> new ClosedLoop(2, () -> reader.namespace.getAsync("key")))
                .toList();
        cluster.runForMillis(DURATION_SECONDS * 1000L);

        assertThat(loads.stream().mapToInt(ClosedLoop::getSuccessCount).sum() / DURATION_SECONDS)
                .isBetween(RATE / 2, RATE * 12 / 10);
        assertThat(loads).allMatch(load -> load.getSuccessCount() > 0);
    }

    @Test
    void clientsShareTheReadRateWhateverTheirConcurrency() {
        startCluster();
        configure(NamespaceConfiguration.newBuilder().setReadsPerSecond(RATE));
        List<ScriptedClient> lightClients = IntStream.range(0, 4)
                .mapToObj(index -> new ScriptedClient(cluster, "light" + index))
                .toList();

        var _ = new ClosedLoop(500, () -> client.namespace.getAsync("key"));
        List<ClosedLoop> lightLoads = lightClients.stream()
                .map(light -> new ClosedLoop(2, () -> light.namespace.getAsync("key")))
                .toList();
        cluster.runForMillis(DURATION_SECONDS * 1000L);

        assertThat(lightLoads).allMatch(load -> load.getSuccessCount() / DURATION_SECONDS > RATE / 10);
    }

    @Test
    void timeoutNamesTheRateAndItsRemovalEndsTheDelay() {
        startCluster();
        configure(NamespaceConfiguration.newBuilder().setWritesPerSecond(1));
        cluster.run(primary, Requests.transferPrimary(ScriptedClient.NAMESPACE, backups.getFirst()));
        Namespace namespace = client.namespace.withTimeout(Duration.ofSeconds(2));

        List<CompletableFuture<Long>> puts = client.startCalls(10, 1, _ -> namespace.putAsync("key", ""));

        assertThatThrownBy(() -> client.await(puts.getLast())).hasMessageContaining("writes_per_second=1; retry after");
        configure(NamespaceConfiguration.newBuilder().setWritesPerSecond(0));
        client.await(
                client.startCalls(100, 1, _ -> namespace.putAsync("key", "")).getLast());
    }

    @Test
    void exhaustedRatesDelayNoRenewalResignationOrGrant() {
        startCluster();
        Leadership leadership = client.becomeLeader();
        configure(NamespaceConfiguration.newBuilder().setWritesPerSecond(1).setReadsPerSecond(1));
        ScriptedClient successor = new ScriptedClient(cluster, "successor");
        ScriptedClient busy = new ScriptedClient(cluster, "busy");
        List<ClosedLoop> loads = List.of(
                new ClosedLoop(50, () -> busy.namespace.putAsync("key", "")),
                new ClosedLoop(50, () -> successor.namespace.getAsync("key")));
        CompletableFuture<Leadership> grant = successor.openSession().campaignAsync(ScriptedClient.ELECTION, "");
        cluster.runForMillis(3 * ScriptedClient.TTL_MILLIS);
        assertThat(leadership.isLeader()).isTrue();

        List<CompletableFuture<Long>> earlierPuts = client.startCalls(8, 1, _ -> client.namespace.putAsync("own", ""));
        long startNanos = cluster.scheduler.getNowNanos();
        var _ = leadership.resignAsync();
        successor.await(grant);

        assertThat(cluster.scheduler.getNowNanos() - startNanos).isLessThan(100 * Scheduler.MILLISECOND);
        earlierPuts.forEach(client::await);
        assertThat(loads).allMatch(load -> load.getSuccessCount() < 50);
    }

    @Test
    @ExpectedFailure("The writes of one client keep their order, and the node cannot admit those that are not sent yet")
    void resignationPassesTheUnsentWritesOfItsClient() {
        startCluster();
        Leadership leadership = client.becomeLeader();
        configure(NamespaceConfiguration.newBuilder().setWritesPerSecond(10));
        var _ = client.startCalls(200, 5, _ -> client.namespace.putAsync("key", ""));

        CompletableFuture<Void> resignation = leadership.resignAsync();
        cluster.runForMillis(1000);

        assertThat(resignation).isCompleted();
    }

    /** The two requests are those of the Go client's recipes and of the etcd API's Lock and Campaign. */
    @Test
    void exhaustedReadRateDelaysNoWaiterOfAnEtcdLock() {
        startCluster();
        configure(NamespaceConfiguration.newBuilder().setReadsPerSecond(1));
        ClosedLoop load = new ClosedLoop(50, () -> client.namespace.getAsync("key"));
        cluster.runForMillis(1000);
        int initialCount = load.getSuccessCount();
        assertThat(initialCount).isLessThanOrEqualTo(2);
        RangeRequest.Builder predecessor = RangeRequest.newBuilder()
                .setKey(ByteString.copyFromUtf8("lock/"))
                .setRangeEnd(ByteString.copyFromUtf8("lock0"))
                .setSortTarget(RangeRequest.SortTarget.CREATE_REVISION)
                .setDescending(true)
                .setMaxCreateRevision(1)
                .setLimit(1);
        TxnRequest.Builder txn =
                TxnRequest.newBuilder().addSuccess(TxnOperation.newBuilder().setRange(predecessor));

        List<CompletableFuture<Response>> reads = List.of(
                client.namespace
                        .getRaw()
                        .call(Request.newBuilder().setRange(predecessor).build(), LEASE_PIPELINE_INDEX),
                client.namespace
                        .getRaw()
                        .call(Request.newBuilder().setReadTxn(txn).build(), LEASE_PIPELINE_INDEX));
        cluster.runForMillis(300);

        assertThat(reads).allSatisfy(read -> assertThat(read).isCompleted());
        assertThat(load.getSuccessCount()).isEqualTo(initialCount);
    }

    @Test
    void watchLimitRefusesOnlyNewWatchesOfOneClient() {
        startCluster();
        configure(NamespaceConfiguration.newBuilder().setWatchesPerClient(2));
        Watch first = openWatch(client);
        openWatch(client);

        assertThatThrownBy(() -> openWatch(client)).hasMessageContaining("watches_per_client=2");
        openWatch(new ScriptedClient(cluster, "other"));
        client.becomeLeader();
        first.close();
        openWatch(client);

        configure(NamespaceConfiguration.newBuilder().setWatchesPerClient(1));
        cluster.getNode(primary).kill();
        client.put("key", "");
        cluster.runForMillis(2000);
        assertThat(watchResults).hasSize(3).hasOnlyElementsOfType(WatchEvent.class);
    }

    @Test
    void sessionLimitSurvivesAFailoverAndEndsNoSession() {
        startCluster();
        configure(NamespaceConfiguration.newBuilder().setSessionsPerClient(2));
        Session first = client.openSession();
        Leadership leadership = client.becomeLeader();
        cluster.getNode(primary).kill();

        assertThatThrownBy(client::openSession).hasMessageContaining("sessions_per_client=2");
        new ScriptedClient(cluster, "other").openSession();
        client.await(first.closeAsync());
        client.openSession();

        configure(NamespaceConfiguration.newBuilder().setSessionsPerClient(1));
        cluster.runForMillis(2 * ScriptedClient.TTL_MILLIS);
        assertThat(leadership.isLeader()).isTrue();
    }

    @Test
    void leakedWatchesLeaveMemoryForOtherClientsWithoutAnyLimit() {
        startCluster(new ResourceLimits(16 << 20, 1 << 24, 1 << 24, 1000));
        Namespace leaking = client.namespace.withTimeout(Duration.ofSeconds(1));
        CompletableFuture<Watch> lastWatch;
        do {
            lastWatch = client.startCalls(200, 1, _ -> leaking.watchAsync(KeyRange.prefix("leak"), 0, _ -> {}))
                    .getLast();
        } while (client.await(lastWatch.handle((_, failure) -> failure == null)));

        ScriptedClient other = new ScriptedClient(cluster, "other");
        for (int count = 0; count < 100; count++) {
            openWatch(other);
        }
        other.put("key", "");
        cluster.runForMillis(1000);
        assertThat(watchResults).hasSize(100).hasOnlyElementsOfType(WatchEvent.class);
    }

    private void configure(NamespaceConfiguration.Builder change) {
        client.await(client.namespace
                .getRaw()
                .execute(Command.newBuilder().setConfigure(change).build()));
        cluster.runForMillis(100);
    }

    private Watch openWatch(ScriptedClient watcher) {
        return watcher.await(watcher.namespace.watchAsync(KeyRange.all(), 0, new WatchListener() {
            @Override
            public void onEvent(WatchEvent event) {
                watchResults.add(event);
            }

            @Override
            public void onError(ViewstampException error) {
                watchResults.add(error);
            }
        }));
    }
}

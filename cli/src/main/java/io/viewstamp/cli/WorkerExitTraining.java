package io.viewstamp.cli;

import com.google.protobuf.ByteString;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardSetConfiguration;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.spi.SessionRegistrar;
import io.viewstamp.protocol.NamespaceNames;
import io.viewstamp.protocol.ReportExitRequest;
import io.viewstamp.protocol.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** The part of {@link StartupTraining} in which a worker exits, and its standby gets its shards and then fails. */
final class WorkerExitTraining implements SessionRegistrar {
    private static final String SHARD_SET = "training";
    private static final int SHARD_COUNT = 4;
    private static final Duration TTL = Duration.ofSeconds(30);

    private final CompletableFuture<ReportExitRequest> report = new CompletableFuture<>();

    private WorkerExitTraining() {}

    static void runTraining(List<String> addresses, ViewstampClient client) throws InterruptedException {
        WorkerExitTraining registrar = new WorkerExitTraining();
        ViewstampClient exiting = ViewstampClient.builder()
                .endpoints(addresses)
                .sessionRegistrar(registrar)
                .build();
        Worker first = new Worker();
        exiting.getNamespace(NamespaceNames.DEFAULT)
                .openSession(TTL)
                .joinShardSet(SHARD_SET, SHARD_COUNT, "first", first);
        first.grants.acquire(SHARD_COUNT);
        client.getNamespace(NamespaceNames.DEFAULT)
                .getShardSetAdmin(SHARD_SET)
                .configure(ShardSetConfiguration.empty().withStandbyCount(1));
        Worker second = new Worker();
        var membership = client.getNamespace(NamespaceNames.DEFAULT)
                .openSession(TTL)
                .joinShardSet(SHARD_SET, SHARD_COUNT, "second", second);
        // Each worker then owns half of the shards, and is the standby of the others.
        first.preparations.acquire(SHARD_COUNT / 2);
        second.preparations.acquire(SHARD_COUNT);
        exiting.abort();
        client.getNamespace(NamespaceNames.DEFAULT)
                .getRaw()
                .call(Request.newBuilder()
                        .setReportExit(registrar.report.join())
                        .build())
                .join();
        second.grants.acquire(SHARD_COUNT);
        membership.leaveAfterFailureAsync().join();
    }

    private static final class Worker implements ShardListener {
        final Semaphore preparations = new Semaphore(0);
        final Semaphore grants = new Semaphore(0);

        @Override
        public void onPrepare(int shard) {
            preparations.release();
        }

        @Override
        public void onAcquired(int shard, long token) {
            grants.release();
        }

        @Override
        public void onReleased(int shard) {}
    }

    @Override
    public ByteString createSecret() {
        return ByteString.copyFromUtf8("training");
    }

    @Override
    public void registerSession(ReportExitRequest registered) {
        report.complete(registered);
    }

    @Override
    public void unregisterSession(ReportExitRequest unregistered) {}
}

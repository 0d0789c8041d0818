package io.viewstamp.cli;

import com.google.protobuf.ByteString;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.spi.SessionRegistrar;
import io.viewstamp.protocol.NamespaceNames;
import io.viewstamp.protocol.ReportExitRequest;
import io.viewstamp.protocol.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** The part of {@link StartupTraining} in which a worker exits, and another gets its shards and then fails. */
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
        Semaphore firstGrants = new Semaphore(0);
        exiting.getNamespace(NamespaceNames.DEFAULT)
                .openSession(TTL)
                .joinShardSet(SHARD_SET, SHARD_COUNT, "first", createListener(firstGrants));
        firstGrants.acquire(SHARD_COUNT);
        exiting.abort();
        Semaphore secondGrants = new Semaphore(0);
        var membership = client.getNamespace(NamespaceNames.DEFAULT)
                .openSession(TTL)
                .joinShardSet(SHARD_SET, SHARD_COUNT, "second", createListener(secondGrants));
        client.getNamespace(NamespaceNames.DEFAULT)
                .getRaw()
                .call(Request.newBuilder()
                        .setReportExit(registrar.report.join())
                        .build())
                .join();
        secondGrants.acquire(SHARD_COUNT);
        membership.leaveAfterFailureAsync().join();
    }

    private static ShardListener createListener(Semaphore grants) {
        return new ShardListener() {
            @Override
            public void onAcquired(int shard, long token) {
                grants.release();
            }

            @Override
            public void onReleased(int shard) {}
        };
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

package io.viewstamp.testkit.worker;

import io.viewstamp.client.LossReason;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Session;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.testkit.driver.ViewstampDriverClient;
import io.viewstamp.testkit.load.Futures;
import io.viewstamp.testkit.load.JsonArguments;
import io.viewstamp.testkit.load.ReportingProcess;
import io.viewstamp.testkit.workload.NamespacePlan;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;

/** A worker on the Java client with its default settings. It joins again after a lost session, and leaves on SIGTERM. */
public final class JavaWorker {
    private static final Duration REJOIN_DELAY = Duration.ofMillis(100);

    private JavaWorker() {}

    /** The argument is a {@link WorkerSettings}. */
    public static void main(String[] arguments) throws InterruptedException {
        Thread.currentThread().setUncaughtExceptionHandler((_, error) -> Futures.exitOnFailure(error));
        WorkerSettings settings = JsonArguments.parseArgument(arguments[0], WorkerSettings.class);
        ViewstampClient client =
                ViewstampClient.builder().endpoints(settings.endpoints()).build();
        ShardApplication application = new ShardApplication(settings, new ViewstampDriverClient(client));
        AtomicBoolean leaving = new AtomicBoolean();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            leaving.set(true);
            client.close();
        }));
        while (!leaving.get()) {
            try {
                runSession(client.getNamespace(OwnershipWorkload.NAMESPACE), settings, application);
            } catch (ViewstampException | CompletionException e) {
                LoggerFactory.getLogger(JavaWorker.class).warn("joining again after {}", e.toString());
            }
            Thread.sleep(REJOIN_DELAY);
        }
    }

    private static void runSession(Namespace namespace, WorkerSettings settings, ShardApplication application) {
        try (Session session =
                namespace.openSession(Duration.ofMillis(settings.workload().ttlMillis()))) {
            CompletableFuture<ShardMembership> joined = new CompletableFuture<>();
            var _ = session.joinShardSetAsync(
                            NamespacePlan.SHARD_SET,
                            settings.workload().shardCount(),
                            settings.name(),
                            createOptions(settings),
                            settings.prepares()
                                    ? new PreparingListener(joined, application)
                                    : new Listener(joined, application))
                    .handle((membership, error) ->
                            error == null ? joined.complete(membership) : joined.completeExceptionally(error));
            joined.join();
            ReportingProcess.reportReady();
            session.whenEnded().join();
        }
    }

    private static ShardOptions createOptions(WorkerSettings settings) {
        ShardOptions options = ShardOptions.defaults();
        // The client of release 0.3.0 lacks these methods, and never prepares.
        return settings.prepares()
                ? options.withZone(settings.zone()).withVersion(Integer.toString(settings.version()))
                : options;
    }

    /** The client finds by reflection that this subclass prepares. */
    private static final class PreparingListener extends Listener {
        PreparingListener(CompletableFuture<ShardMembership> joined, ShardApplication application) {
            super(joined, application);
        }

        @Override
        public CompletionStage<?> onPrepareAsync(int shard) {
            return application.prepare(shard);
        }

        @Override
        public void onDiscard(int shard) {
            application.discard(shard);
        }
    }

    private static class Listener implements ShardListener {
        final ShardApplication application;
        private final CompletableFuture<ShardMembership> joined;

        Listener(CompletableFuture<ShardMembership> joined, ShardApplication application) {
            this.joined = joined;
            this.application = application;
        }

        @Override
        public void onAcquired(int shard, long token) {
            joined.join()
                    .getOwnership(shard)
                    .filter(grant -> grant.getToken() == token)
                    .ifPresent(grant -> application.acquire(shard, token, grant::getDeadlineNanos));
            application.getReportedLoad(shard).ifPresent(load -> joined.join().reportLoad(shard, load));
        }

        @Override
        public void onReleased(int shard, LossReason reason) {
            application.release(shard, reason.isHandoff()).join();
            application.discard(shard);
        }
    }
}

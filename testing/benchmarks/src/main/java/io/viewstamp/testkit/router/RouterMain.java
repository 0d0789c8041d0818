package io.viewstamp.testkit.router;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.viewstamp.client.ShardOwners;
import io.viewstamp.client.StreamListener;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.testkit.driver.Driver;
import io.viewstamp.testkit.driver.DriverNamespace;
import io.viewstamp.testkit.driver.ViewstampDriver;
import io.viewstamp.testkit.load.Drivers;
import io.viewstamp.testkit.load.Futures;
import io.viewstamp.testkit.load.GeneratorMain;
import io.viewstamp.testkit.load.JsonArguments;
import io.viewstamp.testkit.load.ReportingProcess;
import io.viewstamp.testkit.workload.NamespacePlan;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** A process of Viewstamp routers, each with a client of its own. It is ready when each has its first table. */
public final class RouterMain {
    private static final int CONCURRENT_SUBSCRIPTIONS = 4;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final long RETRY_DELAY_MILLIS = 200;

    private RouterMain() {}

    /** The argument is a {@link RouterSettings}. */
    public static void main(String[] arguments) {
        Thread.currentThread().setUncaughtExceptionHandler((_, error) -> Futures.exitOnFailure(error));
        RouterSettings settings = JsonArguments.parseArgument(arguments[0], RouterSettings.class);
        Driver driver = Drivers.forSystem(ViewstampDriver.NAME, settings.credentialDirectory());
        RouterLog log = new RouterLog(settings);
        EventLoopGroup loops = GeneratorMain.createEventLoops(RouterPool.LOOPS_PER_PROCESS);
        Futures.forEachInWindow(
                        loops.next(), settings.streamLocalRouters().iterator(), CONCURRENT_SUBSCRIPTIONS, index -> {
                            EventLoop loop = loops.next();
                            DriverNamespace namespace = driver.openClient(settings.endpoints(), Map.of(), loop, TIMEOUT)
                                    .openNamespace(settings.namespace());
                            Router router = new Router(index, namespace, loop, log, new CompletableFuture<>());
                            router.subscribe();
                            return router.firstTable();
                        })
                .join();
        ReportingProcess.reportReady();
    }

    private record Router(
            int index, DriverNamespace namespace, EventLoop loop, RouterLog log, CompletableFuture<Void> firstTable)
            implements StreamListener<ShardOwners> {
        void subscribe() {
            namespace.observeShardSet(NamespacePlan.SHARD_SET, this).exceptionally(error -> {
                subscribeAgain(error);
                return null;
            });
        }

        @Override
        public void onMessage(ShardOwners table) {
            for (int shard : table.getChangedShards()) {
                if (log.isRecorded(index, shard)) {
                    table.getOwner(shard)
                            .ifPresent(owner -> log.recordToken(index, shard, table.getRevision(), owner.token()));
                }
            }
            firstTable.complete(null);
        }

        @Override
        public void onError(ViewstampException error) {
            subscribeAgain(error);
        }

        private void subscribeAgain(Throwable error) {
            LoggerFactory.getLogger(RouterMain.class)
                    .warn("router {} subscribes again after {}", index, error.toString());
            var _ = loop.schedule(this::subscribe, RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }
}

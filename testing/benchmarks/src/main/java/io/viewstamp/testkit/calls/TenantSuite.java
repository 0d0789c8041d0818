package io.viewstamp.testkit.calls;

import static io.viewstamp.testkit.calls.Responses.callConcurrently;
import static io.viewstamp.testkit.calls.Responses.checkEqual;
import static io.viewstamp.testkit.calls.SuiteRun.formatKey;
import static io.viewstamp.testkit.calls.SuiteRun.formatValue;

import com.google.protobuf.ByteString;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.etcd.EtcdClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times the puts and gets of quiet namespaces while closed loops saturate another namespace with the same primary. The
 * size of a row is the saturating calls per second.
 */
final class TenantSuite implements AutoCloseable {
    private static final int BUSY_CLIENT_COUNT = 4;
    private static final int QUIET_NAMESPACE_COUNT = 4;
    private static final int KEY_COUNT = 1000;
    private static final int WATCH_COUNT = 1000;
    private static final int SAMPLE_COUNT = 2000;
    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final Duration WARM_UP_DURATION = Duration.ofSeconds(1);
    private static final ByteString LARGE_VALUE = ByteString.copyFrom(new byte[1_000_000]);

    private final SuiteRun run;
    private final LocalNode primary;
    private final List<String> quietNames = new ArrayList<>();
    private final List<EtcdClient> etcdClients = new ArrayList<>();

    /** Not the loops that clients share by default, which the saturating calls keep busy. */
    private final EventLoopGroup quietLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

    private final ViewstampClient quietClient;

    private TenantSuite(SuiteRun run) {
        this.run = run;
        this.primary = run.cluster.findPrimary(run.namespace.getName());
        this.quietClient =
                run.cluster.newClientBuilder().eventLoopGroup(quietLoops).build();
    }

    static void runSuite(SuiteRun run) {
        try (TenantSuite suite = new TenantSuite(run)) {
            suite.createQuietNamespaces();
            run.loadKeys(KEY_COUNT, SuiteRun::formatValue);
            suite.timeBothApis();
        }
    }

    private void createQuietNamespaces() {
        for (int index = 0; index < QUIET_NAMESPACE_COUNT; index++) {
            quietNames.add("quiet-" + index);
            run.cluster.createNamespace(quietNames.getLast(), 3);
            run.cluster.getAdmin().transferPrimary(quietNames.getLast(), primary.getName());
        }
    }

    private void timeBothApis() {
        List<Namespace> namespaces =
                Stream.generate(run::openNamespace).limit(BUSY_CLIENT_COUNT).toList();
        List<KeyApi> javaBusy = namespaces.stream().<KeyApi>map(JavaKeyApi::new).toList();
        List<KeyApi> javaQuiet = quietNames.stream()
                .<KeyApi>map(name -> new JavaKeyApi(quietClient.getNamespace(name)))
                .toList();
        timeKeyLoads(javaBusy, javaQuiet);
        callConcurrently(
                WATCH_COUNT,
                index -> namespaces
                        .get(index % BUSY_CLIENT_COUNT)
                        .watchAsync(KeyRange.prefix("java/"), 0, WatchSuite.createListener(_ -> {}, _ -> {})));
        timeWatchedPuts(javaBusy, javaQuiet);

        List<EtcdClient> busyClients = Stream.generate(() -> openEtcdClient(run.namespace.getName()))
                .limit(BUSY_CLIENT_COUNT)
                .toList();
        List<KeyApi> etcdBusy =
                busyClients.stream().<KeyApi>map(EtcdKeyApi::new).toList();
        List<KeyApi> etcdQuiet = quietNames.stream()
                .<KeyApi>map(name -> new EtcdKeyApi(openEtcdClient(name)))
                .toList();
        timeKeyLoads(etcdBusy, etcdQuiet);
        for (EtcdClient client : busyClients) {
            var stream = client.openWatchStream(_ -> {}, _ -> {});
            for (int index = 0; index < WATCH_COUNT / BUSY_CLIENT_COUNT; index++) {
                stream.sendMessage(Etcd.WatchRequest.newBuilder()
                        .setCreate(Etcd.WatchCreateRequest.newBuilder().setKey(ByteString.copyFromUtf8("etcd/key")))
                        .build());
            }
        }
        timeWatchedPuts(etcdBusy, etcdQuiet);
    }

    private EtcdClient openEtcdClient(String namespace) {
        etcdClients.add(EtcdClient.createWithOwnLoop(primary.getEtcdAddress(), namespace));
        return etcdClients.getLast();
    }

    private void timeKeyLoads(List<KeyApi> busy, List<KeyApi> quiet) {
        timeLoad("no load", busy, quiet, 0, (_, _) -> {});
        timeLoad(
                "small puts",
                busy,
                quiet,
                2048,
                (api, index) -> api.putKey(formatKey(index % KEY_COUNT), formatValue(index)));
        timeLoad(
                "1 MB puts",
                busy,
                quiet,
                32,
                (api, index) -> api.putKey(ByteString.copyFromUtf8("large/" + index), LARGE_VALUE));
        timeLoad(
                "lists of 1000 keys",
                busy,
                quiet,
                128,
                (api, _) -> checkEqual(
                        "the size of a list",
                        KEY_COUNT,
                        api.readRange(SuiteRun.ALL_KEYS, KEY_COUNT, 0).size()));
        timeLoad("128 puts per txn", busy, quiet, 256, (api, index) -> api.putKeys(128, formatValue(index)));
    }

    /** The events may outrun their watchers, whose failures are therefore ignored. */
    private void timeWatchedPuts(List<KeyApi> busy, List<KeyApi> quiet) {
        ByteString key = ByteString.copyFromUtf8(busy.getFirst().getName() + "/key");
        timeLoad(WATCH_COUNT + " watches", busy, quiet, 8, (api, index) -> api.putKey(key, formatValue(index)));
    }

    private void timeLoad(
            String name, List<KeyApi> busy, List<KeyApi> quiet, int threadCount, ObjIntConsumer<KeyApi> call) {
        AtomicBoolean isStopped = new AtomicBoolean();
        LongAdder callCount = new LongAdder();
        List<CompletableFuture<Void>> threads = IntStream.range(0, threadCount)
                .mapToObj(index -> CompletableFuture.runAsync(
                        () -> {
                            while (!isStopped.get()) {
                                call.accept(busy.get(index % busy.size()), index);
                                callCount.increment();
                            }
                        },
                        Thread::startVirtualThread))
                .toList();
        try {
            LockSupport.parkNanos(WARM_UP_DURATION.toNanos());
            callCount.reset();
            long startNanos = System.nanoTime();
            run.timeSamples(
                    "quiet beside " + name,
                    quiet.getFirst().getName(),
                    () -> (int) (TimeUnit.SECONDS.toNanos(callCount.sum()) / (System.nanoTime() - startNanos)),
                    () -> sampleQuietCalls(quiet));
        } finally {
            isStopped.set(true);
        }
        threads.forEach(Responses::awaitResponse);
    }

    /**
     * An open loop: each latency counts from the call's scheduled time. Each namespace has its own platform threads, which
     * do not wait for the carriers of the saturating threads.
     */
    private long[] sampleQuietCalls(List<KeyApi> quiet) {
        long[] samplesNanos = new long[run.scaleCount(SAMPLE_COUNT)];
        long startNanos = System.nanoTime() + 10 * SAMPLE_INTERVAL_NANOS;
        int threadCount = 8 * quiet.size();
        IntStream.range(0, threadCount)
                .mapToObj(thread -> CompletableFuture.runAsync(
                        () -> {
                            for (int index = thread; index < samplesNanos.length; index += threadCount) {
                                long scheduledNanos = startNanos + index * SAMPLE_INTERVAL_NANOS;
                                while (System.nanoTime() < scheduledNanos) {
                                    LockSupport.parkNanos(scheduledNanos - System.nanoTime());
                                }
                                callQuietNamespace(quiet.get(thread % quiet.size()), thread, index / threadCount);
                                samplesNanos[index] = System.nanoTime() - scheduledNanos;
                            }
                        },
                        task -> Thread.ofPlatform().daemon().start(task)))
                .toList()
                .forEach(Responses::awaitResponse);
        return samplesNanos;
    }

    /** An even step stores a value, and the next one reads it. */
    private static void callQuietNamespace(KeyApi api, int keyIndex, int step) {
        ByteString key = formatKey(keyIndex);
        if (step % 2 == 0) {
            api.putKey(key, formatValue(step));
        } else {
            checkEqual(
                    "a quiet key",
                    List.of(Map.entry(key, formatValue(step - 1))),
                    api.readRange(KeyRange.key(key), 1, 0));
        }
    }

    @Override
    public void close() {
        etcdClients.forEach(EtcdClient::close);
        quietClient.close();
        quietLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        quietNames.forEach(run.cluster.getAdmin()::deleteNamespace);
    }
}

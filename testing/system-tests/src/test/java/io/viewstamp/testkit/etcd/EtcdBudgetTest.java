package io.viewstamp.testkit.etcd;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.viewstamp.testkit.etcd.EtcdClient.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.DiskFault;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.Polling;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Slow, stalled and very many clients ask a small node for more memory than it has. */
@Timeout(300)
class EtcdBudgetTest {
    private static final int HEAP_MEGABYTES = 128;
    private static final int LARGE_KEY_COUNT = 5;
    private static final ByteString LARGE_VALUE = ByteString.copyFrom(new byte[900_000]);
    private static final Etcd.RangeRequest LARGE_RANGE = Etcd.RangeRequest.newBuilder()
            .setKey(copyFromUtf8("large/"))
            .setRangeEnd(copyFromUtf8("large0"))
            .build();
    private static final String BUFFER_REFUSAL = "node n1 has exhausted its budget of buffer_bytes";

    private static final List<String> TIMEOUT_ERRORS =
            List.of("etcdserver: no leader", "etcdserver: request timed out");

    private static LocalCluster cluster;
    private static InetSocketAddress address;

    /** Connected before the other clients exhaust a budget. */
    private static EtcdClient leaseHolder;

    private static Etcd.LeaseId lease;
    private final List<AutoCloseable> clients = new ArrayList<>();

    @BeforeAll
    static void startNode() {
        cluster = LocalCluster.start(new ClusterOptions(1)
                .setEtcdApi(true)
                .setHeapMegabytes(HEAP_MEGABYTES)
                .addJvmOptions("-XX:TieredStopAtLevel=1"));
        HostAndPort endpoint = HostAndPort.parse(cluster.getEtcdEndpoints().getFirst());
        address = new InetSocketAddress(endpoint.host(), endpoint.port());
        leaseHolder = new EtcdClient(endpoint.toString(), "");
        lease = Etcd.LeaseId.newBuilder().setId(leaseHolder.grantLease(600)).build();
        for (int index = 0; index < LARGE_KEY_COUNT; index++) {
            leaseHolder.put("large/" + index, LARGE_VALUE);
        }
    }

    @AfterAll
    static void stopNode() {
        leaseHolder.close();
        cluster.close();
    }

    /** The large range needs much of the budget, so it also detects a leaked reservation. */
    @AfterEach
    void checkRecovery() throws Exception {
        for (AutoCloseable client : clients) {
            client.close();
        }
        assertThat(cluster.getUnexpectedExits()).isEmpty();
        waitForLargeRange();
    }

    @Test
    void concurrentLargeReadsAndWritesAreAnsweredOrRefused() {
        EtcdClient client = connectClient();
        Etcd.PutRequest put = Etcd.PutRequest.newBuilder()
                .setKey(copyFromUtf8("large/0"))
                .setValue(LARGE_VALUE)
                .build();
        Etcd.TxnRequest txn = Etcd.TxnRequest.newBuilder()
                .addSuccess(Etcd.RequestOp.newBuilder()
                        .setRange(LARGE_RANGE.toBuilder().setLimit(3)))
                .build();
        List<CompletableFuture<Status>> calls = new ArrayList<>();
        for (int index = 0; index < 40; index++) {
            calls.add(callUntilAnswered(client, EtcdMethods.RANGE, LARGE_RANGE));
            calls.add(callUntilAnswered(client, EtcdMethods.TXN, txn));
            calls.add(callUntilAnswered(client, EtcdMethods.PUT, put));
        }
        assertSmallCallsSucceed();
        assertThat(calls)
                .map(CompletableFuture::join)
                .filteredOn(status -> !status.isOk())
                .isNotEmpty()
                .allSatisfy(status -> assertThat(status.asException())
                        .hasMessageContainingAll("RESOURCE_EXHAUSTED", "has exhausted its budget of"));
    }

    /** Whether the node gets through all queued calls within its timeout of 7 s depends on the speed of the machine. */
    private static <Q, R> CompletableFuture<Status> callUntilAnswered(
            EtcdClient client, MethodDescriptor<Q, R> method, Q request) {
        // The same error long before the timeout is a failure.
        long earliestTimeoutNanos = System.nanoTime() + Keyspace.TIMEOUT.toNanos() / 2;
        return client.startCall(method, request, 1)
                .status()
                .thenComposeAsync(status -> TIMEOUT_ERRORS.contains(String.valueOf(status.getDescription()))
                                && System.nanoTime() - earliestTimeoutNanos > 0
                        ? callUntilAnswered(client, method, request)
                        : CompletableFuture.completedFuture(status));
    }

    @Test
    void clientsThatDoNotReadAreDisconnectedOnceOthersNeedTheirBuffers() {
        EtcdClient stalled = connectClient();
        List<CompletableFuture<Status>> calls = new ArrayList<>();
        Polling.waitUntil("a refusal", TIMEOUT, () -> {
            calls.add(stalled.startCall(EtcdMethods.RANGE, LARGE_RANGE, 0).status());
            return calls.stream().anyMatch(CompletableFuture::isDone);
        });
        assertThat(calls)
                .filteredOn(CompletableFuture::isDone)
                .anySatisfy(call -> assertThat(call.join().getDescription()).contains(BUFFER_REFUSAL));
        assertSmallCallsSucceed();
        waitForLargeRange();
    }

    @Test
    void incompleteRequestsAreRefused() {
        int requestCount = 2 * HEAP_MEGABYTES;
        List<String> errors = new CopyOnWriteArrayList<>();
        Channel connection = connectHttp2();
        for (int index = 0; index < requestCount; index++) {
            sendIncompletePut(connection, errors);
        }
        assertThat(errors).hasSizeGreaterThan(requestCount / 2).allMatch(error -> error.contains(BUFFER_REFUSAL));
        assertSmallCallsSucceed();
    }

    @Test
    void eventsBeyondTheBudgetReachEveryWatchOnce() {
        EtcdClient client = connectClient();
        List<WatchStream> streams =
                Stream.generate(() -> new WatchStream(client)).limit(30).toList();
        for (WatchStream stream : streams) {
            stream.createWatch(Etcd.WatchCreateRequest.newBuilder()
                    .setKey(copyFromUtf8("large/0"))
                    .setPrevKv(true));
            assertThat(stream.takeResponse().getCreated()).isTrue();
        }
        long revision = leaseHolder.put("large/0", LARGE_VALUE);
        for (WatchStream stream : streams) {
            stream.requestProgress();
        }
        for (WatchStream stream : streams) {
            assertThat(stream.takeResponse().getEventsList())
                    .map(event -> event.getKv().getModRevision())
                    .containsExactly(revision);
            assertThat(stream.takeResponse().getWatchId())
                    .as("the progress response")
                    .isEqualTo(-1);
        }
    }

    @Test
    void compressedRequestsAreChargedByTheirParsedSize() {
        ClientInterceptor compression = new ClientInterceptor() {
            @Override
            public <Q, R> ClientCall<Q, R> interceptCall(
                    MethodDescriptor<Q, R> method, CallOptions options, io.grpc.Channel next) {
                return next.newCall(method, options.withCompression("gzip"));
            }
        };
        Etcd.PutRequest put = Etcd.PutRequest.newBuilder()
                .setKey(copyFromUtf8("large/0"))
                .setValue(LARGE_VALUE)
                .build();
        ClusterOptions options = new ClusterOptions(1)
                .setEtcdApi(true)
                .setHeapMegabytes(HEAP_MEGABYTES)
                .setDiskFaults(true);
        try (LocalCluster stalled = LocalCluster.start(options);
                EtcdClient client = new EtcdClient(
                        stalled.getEtcdEndpoints().getFirst(), "", builder -> builder.intercept(compression))) {
            assertThat(client.put("large/0", LARGE_VALUE)).isPositive();

            // No put completes before the first refusal, whatever the speed of the node.
            stalled.getNodes().getFirst().getDisk().setFault(DiskFault.STALLED);
            List<CompletableFuture<Status>> calls = new ArrayList<>();
            while (calls.size() < 2 * HEAP_MEGABYTES && calls.stream().noneMatch(CompletableFuture::isDone)) {
                calls.add(client.startCall(EtcdMethods.PUT, put, 1).status());
            }
            CompletableFuture.anyOf(calls.toArray(CompletableFuture<?>[]::new)).join();
            stalled.getNodes().getFirst().getDisk().setFault(DiskFault.NONE);
            while (calls.size() < 2 * HEAP_MEGABYTES) {
                calls.add(client.startCall(EtcdMethods.PUT, put, 1).status());
            }

            assertThat(calls)
                    .map(call -> call.join().getCode())
                    .containsOnly(Status.Code.OK, Status.Code.RESOURCE_EXHAUSTED);
            assertThat(stalled.getUnexpectedExits()).isEmpty();
        }
    }

    @Test
    void fullNodeStillGrantsALockOfTheGoRecipe() {
        try (LocalCluster full = LocalCluster.start(
                        new ClusterOptions(1).setEtcdApi(true).setHeapMegabytes(HEAP_MEGABYTES));
                EtcdClient client = new EtcdClient(full.getEtcdEndpoints().getFirst(), "")) {
            long leaseId = client.grantLease(600);
            AtomicInteger keyCount = new AtomicInteger();
            Polling.waitUntil(
                    "the refusal of puts of every size",
                    TIMEOUT,
                    () -> Stream.of(900_000, 30_000, 500)
                            .map(valueBytes -> LARGE_VALUE.substring(0, valueBytes))
                            .map(value -> catchThrowable(() -> client.put("key" + keyCount.incrementAndGet(), value)))
                            .allMatch(error -> String.valueOf(error).contains("database space exceeded")));

            ByteString key = copyFromUtf8("x".repeat(1000) + "/" + Long.toHexString(leaseId));
            assertThat(client.call(EtcdMethods.TXN, EtcdClusterTest.createAcquisition(key, leaseId))
                            .getSucceeded())
                    .isTrue();
        }
    }

    @Test
    void transactionsOfEmptyComparisonsAreRefusedBeforeTheirNamespaceIsFound() {
        EtcdClient client = connectClient().withNamespace("absent");
        Etcd.TxnRequest txn = Etcd.TxnRequest.newBuilder()
                .addAllCompare(Collections.nCopies(1_000_000, Etcd.Compare.getDefaultInstance()))
                .build();

        assertThatThrownBy(() -> client.call(EtcdMethods.TXN, txn)).hasMessageContaining("too many operations");
    }

    @Test
    void deepTransactionGetsAnErrorThatNamesItsDepth() {
        Etcd.TxnRequest txn = Etcd.TxnRequest.getDefaultInstance();
        for (int depth = 1; depth <= 60; depth++) {
            Status status =
                    leaseHolder.startCall(EtcdMethods.TXN, txn, 1).status().join();
            assertThat(status.toString()).as("depth=%d", depth).contains(depth <= 16 ? "code=OK" : "transaction depth");
            txn = Etcd.TxnRequest.newBuilder()
                    .addSuccess(Etcd.RequestOp.newBuilder().setTxn(txn))
                    .build();
        }
    }

    @Test
    void malformedAndOversizedRequestsGetErrorsAndDoNotFloodTheLog() throws IOException {
        Path logFile = cluster.getNodes().getFirst().getLogFile();
        long initialBytes = Files.size(logFile);
        EtcdClient client = connectClient();
        MethodDescriptor<byte[], Etcd.PutResponse> method = createRawMethod(EtcdMethods.PUT);

        for (int index = 0; index < 50; index++) {
            assertThatThrownBy(() -> client.call(method, new byte[] {-1}))
                    .hasMessageStartingWith("INVALID_ARGUMENT: the request message is malformed");
            assertThat(client.startCall(method, new byte[2_100_000], 1)
                            .status()
                            .join()
                            .isOk())
                    .isFalse();
        }

        assertThat(Files.size(logFile) - initialBytes).isLessThan(50_000);
    }

    @Test
    void progressRequestDoesNotKeepTheBuffersThatItsWatchesNeed() {
        int watchCount = 40;
        WatchStream stream = new WatchStream(connectClient());
        for (int index = 0; index < watchCount; index++) {
            stream.createWatch(Etcd.WatchCreateRequest.newBuilder().setKey(copyFromUtf8("large/0")));
            assertThat(stream.takeResponse().getCreated()).isTrue();
        }
        long firstRevision = leaseHolder.put("large/0", LARGE_VALUE);
        stream.requestProgress();
        long[] nextRevisions = new long[watchCount];
        Arrays.fill(nextRevisions, firstRevision);
        CompletableFuture<Long> laterPut = cluster.getClient()
                .getNamespace("default")
                .withTimeout(TIMEOUT)
                .putAsync(copyFromUtf8("large/0"), LARGE_VALUE);

        boolean hasProgress = false;
        while (!hasProgress || Arrays.stream(nextRevisions).anyMatch(revision -> revision <= firstRevision + 1)) {
            Etcd.WatchResponse response = stream.takeResponse();
            if (response.getWatchId() == -1) {
                hasProgress = true;
                assertThat(nextRevisions).containsOnly(response.getHeader().getRevision() + 1);
            }
            for (Etcd.Event event : response.getEventsList()) {
                assertThat(event.getKv().getModRevision()).isEqualTo(nextRevisions[(int) response.getWatchId()]++);
            }
        }
        laterPut.join();
    }

    @Test
    void watchesAndStreamsBeyondTheBudgetAreRefused() {
        EtcdClient client = connectClient();
        WatchStream stream = new WatchStream(client);
        Etcd.WatchCreateRequest.Builder watch = Etcd.WatchCreateRequest.newBuilder()
                .setKey(copyFromUtf8("k".repeat(4000)))
                .setRangeEnd(copyFromUtf8("l".repeat(4000)));
        Etcd.WatchResponse response;
        do {
            stream.createWatch(watch);
            response = stream.takeResponse();
        } while (!response.getCanceled());
        assertThat(response.getCancelReason()).contains(BUFFER_REFUSAL);
        assertThat(response.getCompactRevision())
                .as("the only end that python-etcd3 reports")
                .isPositive();

        CompletableFuture<Status> last = null;
        for (int index = 0; index < 1000; index++) {
            last = client.startCall(EtcdMethods.WATCH, Etcd.WatchRequest.getDefaultInstance(), 1)
                    .status();
        }
        assertThat(last.join().asException()).hasMessageContainingAll("UNAVAILABLE", BUFFER_REFUSAL);
        assertSmallCallsSucceed();
    }

    @Test
    void connectionBeyondTheBudgetIsToldTheReason() throws IOException {
        Status status = Status.OK;
        while (status.isOk()) {
            assertThat(clients).hasSizeLessThan(10_000);
            status = callAfterSilentConnections(50);
        }
        assertThat(status.getDescription()).contains("node n1 has exhausted its budget of connections");
        assertThat(callAfterSilentConnections(100).getDescription()).contains("budget of connections");
        assertSmallCallsSucceed();
    }

    private Status callAfterSilentConnections(int connectionCount) throws IOException {
        for (int index = 0; index < connectionCount; index++) {
            clients.add(new Socket(address.getAddress(), address.getPort()));
        }
        return connectClient()
                .startCall(EtcdMethods.LEASE_LEASES, Etcd.NoFields.getDefaultInstance(), 1)
                .status()
                .join();
    }

    private EtcdClient connectClient() {
        EtcdClient client = new EtcdClient(cluster.getEtcdEndpoints().getFirst(), "");
        clients.add(client);
        return client;
    }

    private static void assertSmallCallsSucceed() {
        assertThat(leaseHolder.call(EtcdMethods.LEASE_KEEP_ALIVE, lease).getTtlSeconds())
                .isPositive();
        assertThat(leaseHolder.put("small", copyFromUtf8("value"))).isPositive();
    }

    private static void waitForLargeRange() {
        Polling.waitUntil(
                "a large range",
                TIMEOUT,
                () -> leaseHolder
                        .callAsync(EtcdMethods.RANGE, LARGE_RANGE, TIMEOUT)
                        .handle((range, error) -> error == null && range.getKvsCount() == LARGE_KEY_COUNT)
                        .join());
    }

    private Channel connectHttp2() {
        EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        clients.add(() -> loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync());
        return new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(
                                        Http2FrameCodecBuilder.forClient().build(),
                                        new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()));
                    }
                })
                .connect(address)
                .syncUninterruptibly()
                .channel();
    }

    /** Sends all but the last byte of a request, as a client would that stalls. */
    private static void sendIncompletePut(Channel connection, List<String> errors) {
        Channel stream = new Http2StreamChannelBootstrap(connection)
                .handler(new SimpleChannelInboundHandler<Http2HeadersFrame>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, Http2HeadersFrame frame) {
                        errors.add(String.valueOf(frame.headers().get("grpc-message")));
                        var _ = context.close();
                    }
                })
                .open()
                .syncUninterruptibly()
                .getNow();
        var _ = stream.write(new DefaultHttp2HeadersFrame(new DefaultHttp2Headers()
                .method("POST")
                .scheme("http")
                .authority("localhost")
                .path("/" + EtcdMethods.PUT.getFullMethodName())
                .set("content-type", "application/grpc")
                .set("te", "trailers")));
        stream.writeAndFlush(new DefaultHttp2DataFrame(Unpooled.buffer()
                        .writeByte(0)
                        .writeInt(LARGE_VALUE.size() + 1)
                        .writeZero(LARGE_VALUE.size())))
                .awaitUninterruptibly();
    }

    private static <R> MethodDescriptor<byte[], R> createRawMethod(MethodDescriptor<?, R> method) {
        MethodDescriptor.Marshaller<byte[]> marshaller = new MethodDescriptor.Marshaller<>() {
            @Override
            public InputStream stream(byte[] message) {
                return new ByteArrayInputStream(message);
            }

            @Override
            public byte[] parse(InputStream stream) {
                throw new UnsupportedOperationException();
            }
        };
        return method.toBuilder(marshaller, method.getResponseMarshaller()).build();
    }
}

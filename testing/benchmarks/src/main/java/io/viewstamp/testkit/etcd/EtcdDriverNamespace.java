package io.viewstamp.testkit.etcd;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.testkit.driver.DriverNamespace;
import io.viewstamp.testkit.driver.DriverSession;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The load generator's operations as etcd calls. Uses one endpoint, and the next one after a failure. */
final class EtcdDriverNamespace implements DriverNamespace {
    /** An election's name and the token of one of its grants. */
    record GrantId(String election, long token) {}

    private static final int SCAN_PAGE_KEYS = 1000;

    /** Sorts before the workload's keys, so that no scan or watch sees the candidates' keys. */
    private static final String ELECTION_PREFIX = "!";

    private static final String FIRST_WORKLOAD_KEY = "#";

    /** Spreads the namespaces of all workers evenly over the endpoints. */
    private static final AtomicInteger NEXT_ENDPOINT = new AtomicInteger();

    final EtcdDriverClient client;
    final Map<GrantId, Etcd.LeaderKey> leaderKeys = new HashMap<>();
    private final EtcdDriverClient.Location location;
    private int endpointIndex;

    EtcdDriverNamespace(EtcdDriverClient client, EtcdDriverClient.Location location) {
        this.client = client;
        this.location = location;
        this.endpointIndex = Math.floorMod(
                NEXT_ENDPOINT.getAndIncrement(), location.endpoints().size());
    }

    @Override
    public boolean preservesWriteOrder() {
        return false;
    }

    @Override
    public CompletableFuture<Reply> get(String key) {
        return sendRequest(
                        EtcdMethods.RANGE,
                        Etcd.RangeRequest.newBuilder().setKey(encodeKey(key)).build())
                .thenApply(range -> range.getKvsCount() == 0
                        ? new Reply(range.getHeader().getRevision(), false, null, 0)
                        : toReply(range.getHeader(), range.getKvs(0)));
    }

    @Override
    public CompletableFuture<Reply> put(String key, ByteString value) {
        return sendRequest(EtcdMethods.PUT, createPut(key, value).getPut())
                .thenApply(response -> Reply.written(response.getHeader().getRevision()));
    }

    @Override
    public CompletableFuture<Reply> compareAndSet(String key, ByteString value, long expectedRevision) {
        Etcd.TxnRequest txn = Etcd.TxnRequest.newBuilder()
                .addCompare(Etcd.Compare.newBuilder()
                        .setKey(encodeKey(key))
                        .setTarget(Etcd.Compare.Target.MOD)
                        .setModRevision(expectedRevision))
                .addSuccess(createPut(key, value))
                .addFailure(Etcd.RequestOp.newBuilder()
                        .setRange(Etcd.RangeRequest.newBuilder()
                                .setKey(encodeKey(key))
                                .setKeysOnly(true)))
                .build();
        return sendRequest(EtcdMethods.TXN, txn).thenApply(response -> {
            long revision = response.getHeader().getRevision();
            if (response.getSucceeded()) {
                return Reply.written(revision);
            }
            Etcd.RangeResponse current = response.getResponses(0).getRange();
            return new Reply(
                    revision,
                    false,
                    null,
                    current.getKvsCount() == 0 ? 0 : current.getKvs(0).getModRevision());
        });
    }

    @Override
    public CompletableFuture<Reply> putFenced(String key, ByteString value, String election, long token) {
        Etcd.LeaderKey leader = requireNonNull(leaderKeys.get(new GrantId(election, token)));
        Etcd.TxnRequest txn = Etcd.TxnRequest.newBuilder()
                .addCompare(Etcd.Compare.newBuilder()
                        .setKey(leader.getKey())
                        .setTarget(Etcd.Compare.Target.CREATE)
                        .setCreateRevision(leader.getCreateRevision()))
                .addSuccess(createPut(key, value))
                .build();
        return sendRequest(EtcdMethods.TXN, txn).thenApply(response -> {
            if (!response.getSucceeded()) {
                throw new EtcdDriverClient.FenceException();
            }
            return Reply.written(response.getHeader().getRevision());
        });
    }

    @Override
    public CompletableFuture<Reply> putAll(Map<String, ByteString> values) {
        Etcd.TxnRequest.Builder txn = Etcd.TxnRequest.newBuilder();
        values.forEach((key, value) -> txn.addSuccess(createPut(key, value)));
        return sendRequest(EtcdMethods.TXN, txn.build())
                .thenApply(response -> Reply.written(response.getHeader().getRevision()));
    }

    @Override
    public CompletableFuture<List<Item>> scanAfter(String afterKey) {
        Etcd.RangeRequest request = Etcd.RangeRequest.newBuilder()
                .setKey(encodeKey(afterKey.isEmpty() ? FIRST_WORKLOAD_KEY : afterKey + "\0"))
                .setRangeEnd(encodePrefixEnd(""))
                .setLimit(SCAN_PAGE_KEYS)
                .build();
        return sendRequest(EtcdMethods.RANGE, request)
                .thenApply(range -> range.getKvsList().stream()
                        .map(keyValue -> new Item(decodeKey(keyValue.getKey()), toReply(range.getHeader(), keyValue)))
                        .toList());
    }

    @Override
    public CompletableFuture<DriverNamespace.Watch> watchPrefix(
            String prefix, long startRevision, DriverNamespace.WatchListener listener) {
        return new EtcdDriverWatch(this, prefix, startRevision, listener).start();
    }

    @Override
    public CompletableFuture<DriverSession> openSession(Duration ttl) {
        long sendNanos = System.nanoTime();
        long ttlSeconds = Math.ceilDiv(ttl.toMillis(), 1000);
        return sendRequest(
                        EtcdMethods.LEASE_GRANT,
                        Etcd.LeaseGrantRequest.newBuilder()
                                .setTtlSeconds(ttlSeconds)
                                .build())
                .thenApply(lease -> EtcdDriverSession.start(this, lease, sendNanos));
    }

    <Q, R> CompletableFuture<R> sendRequest(MethodDescriptor<Q, R> method, Q request) {
        return sendRequest(method, request, client.timeout);
    }

    <Q, R> CompletableFuture<R> sendRequest(MethodDescriptor<Q, R> method, Q request, @Nullable Duration timeout) {
        int usedIndex = endpointIndex;
        return getConnection()
                .sendRequest(method, createHeaders(), request, timeout)
                .whenComplete((_, error) -> {
                    if (error != null) {
                        leaveEndpoint(usedIndex);
                    }
                });
    }

    <Q, R> ClientCall<Q, R> openStream(
            MethodDescriptor<Q, R> method, Consumer<R> onResponse, Consumer<StatusRuntimeException> onEnd) {
        int usedIndex = endpointIndex;
        Metadata headers = createHeaders();
        headers.put(Metadata.Key.of("hasleader", Metadata.ASCII_STRING_MARSHALLER), "true");
        return getConnection().openStream(method, headers, onResponse, error -> {
            leaveEndpoint(usedIndex);
            onEnd.accept(error);
        });
    }

    ByteString encodeKey(String key) {
        return ByteString.copyFromUtf8(location.keyPrefix() + key);
    }

    ByteString encodeElection(String election) {
        return encodeKey(ELECTION_PREFIX + election);
    }

    /** The workload's keys are ASCII, and none contains DEL. */
    ByteString encodePrefixEnd(String prefix) {
        return encodeKey(prefix + "\177");
    }

    String decodeKey(ByteString key) {
        return key.toStringUtf8().substring(location.keyPrefix().length());
    }

    private void leaveEndpoint(int usedIndex) {
        if (endpointIndex == usedIndex) {
            endpointIndex = (usedIndex + 1) % location.endpoints().size();
        }
    }

    private EtcdConnection getConnection() {
        return client.getConnection(location.endpoints().get(endpointIndex));
    }

    private Metadata createHeaders() {
        return EtcdConnection.createHeaders(location.headerNamespace());
    }

    private Etcd.RequestOp createPut(String key, ByteString value) {
        return Etcd.RequestOp.newBuilder()
                .setPut(Etcd.PutRequest.newBuilder().setKey(encodeKey(key)).setValue(value))
                .build();
    }

    private static Reply toReply(Etcd.ResponseHeader header, Etcd.KeyValue keyValue) {
        return new Reply(header.getRevision(), false, keyValue.getValue(), keyValue.getModRevision());
    }
}

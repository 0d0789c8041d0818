package io.viewstamp.testkit.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.channel.EventLoop;
import io.viewstamp.testkit.driver.DriverNamespace;
import io.viewstamp.testkit.driver.DriverSession;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.proto.ReplyHeader;

/** Reads and puts on the children of one znode. Revisions are zxids. */
public final class ZooKeeperNamespace implements DriverNamespace {
    private static final int SCAN_PAGE_KEYS = 1000;

    private final ZooKeeperConnection connection;
    private final EventLoop loop;
    private final String parentPath;

    /** Listed once by the first scan; the workloads create no key after the preload. */
    private final NavigableSet<String> keys = new TreeSet<>();

    private final Map<Long, Integer> fenceVersionsByToken = new ConcurrentHashMap<>();

    ZooKeeperNamespace(ZooKeeperConnection connection, EventLoop loop, String name) {
        this.connection = connection;
        this.loop = loop;
        this.parentPath = "/" + name;
    }

    private String getPath(String key) {
        return parentPath + "/" + URLEncoder.encode(key, UTF_8);
    }

    private <T> void completeOnLoop(CompletableFuture<T> future, int resultCode, Supplier<T> result) {
        loop.execute(() -> {
            if (resultCode == KeeperException.Code.OK.intValue()) {
                future.complete(result.get());
            } else {
                future.completeExceptionally(KeeperException.create(KeeperException.Code.get(resultCode)));
            }
        });
    }

    @Override
    public boolean preservesWriteOrder() {
        return true;
    }

    @Override
    public CompletableFuture<Reply> get(String key) {
        CompletableFuture<Reply> future = new CompletableFuture<>();
        ReplyHeader reply = new ReplyHeader();
        connection.readLatest(
                getPath(key),
                reply,
                (code, _, _, data, stat) -> completeOnLoop(
                        future,
                        code,
                        () -> new Reply(
                                reply.getZxid(), false, UnsafeByteOperations.unsafeWrap(data), stat.getMzxid())));
        return future;
    }

    @Override
    public CompletableFuture<Reply> put(String key, ByteString value) {
        CompletableFuture<Reply> future = new CompletableFuture<>();
        connection.setData(
                getPath(key),
                value.toByteArray(),
                -1,
                (code, _, _, stat) -> completeOnLoop(future, code, () -> Reply.written(stat.getMzxid())),
                null);
        return future;
    }

    /** Creates the keys. The last operation touches the parent, only to learn the transaction's zxid. */
    @Override
    public CompletableFuture<Reply> putAll(Map<String, ByteString> values) {
        List<Op> operations = new ArrayList<>();
        values.forEach((key, value) -> operations.add(
                Op.create(getPath(key), value.toByteArray(), ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT)));
        operations.add(Op.setData(parentPath, new byte[0], -1));
        return commit(operations);
    }

    /** The last of {@code operations} must be a {@code setData}. */
    private CompletableFuture<Reply> commit(List<Op> operations) {
        CompletableFuture<Reply> future = new CompletableFuture<>();
        connection.multi(
                operations,
                (code, _, _, results) -> completeOnLoop(
                        future,
                        code,
                        () -> Reply.written(((OpResult.SetDataResult) results.getLast())
                                .getStat()
                                .getMzxid())),
                null);
        return future;
    }

    @Override
    public CompletableFuture<List<Item>> scanAfter(String afterKey) {
        return listKeys().thenCompose(_ -> {
            List<CompletableFuture<Item>> reads = keys.tailSet(afterKey, false).stream()
                    .limit(SCAN_PAGE_KEYS)
                    .map(key -> get(key).thenApply(response -> new Item(key, response)))
                    .toList();
            return CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new))
                    .thenApply(_ -> reads.stream().map(CompletableFuture::join).toList());
        });
    }

    private CompletableFuture<?> listKeys() {
        if (!keys.isEmpty()) {
            return CompletableFuture.completedFuture(keys);
        }
        CompletableFuture<List<String>> children = new CompletableFuture<>();
        connection.getChildren(
                parentPath, false, (code, _, _, names) -> completeOnLoop(children, code, () -> names), null);
        return children.thenAccept(names -> names.forEach(name -> keys.add(URLDecoder.decode(name, UTF_8))));
    }

    @Override
    public CompletableFuture<Reply> compareAndSet(String key, ByteString value, long expectedRevision) {
        throw createUnsupportedError("compare-and-set");
    }

    @Override
    public CompletableFuture<Reply> putFenced(String key, ByteString value, String election, long token) {
        Integer fenceVersion = fenceVersionsByToken.get(token);
        if (fenceVersion == null) {
            throw createUnsupportedError("fenced writes");
        }
        return commit(
                List.of(Op.check(getPath(election), fenceVersion), Op.setData(getPath(key), value.toByteArray(), -1)));
    }

    /**
     * Increments the version of the existing key {@code election}, which invalidates its earlier tokens, and returns
     * the token for {@link #putFenced}: the zxid of that write.
     */
    public CompletableFuture<Long> takeFence(String election) {
        CompletableFuture<Long> token = new CompletableFuture<>();
        connection.setData(
                getPath(election),
                new byte[0],
                -1,
                (code, _, _, stat) -> completeOnLoop(token, code, () -> {
                    fenceVersionsByToken.put(stat.getMzxid(), stat.getVersion());
                    return stat.getMzxid();
                }),
                null);
        return token;
    }

    @Override
    public CompletableFuture<Watch> watchPrefix(String prefix, long startRevision, WatchListener listener) {
        throw createUnsupportedError("watches");
    }

    @Override
    public CompletableFuture<DriverSession> openSession(Duration ttl) {
        throw createUnsupportedError("sessions");
    }

    private static UnsupportedOperationException createUnsupportedError(String feature) {
        return new UnsupportedOperationException(
                "system=zookeeper runs workloads of reads and puts, such as capacity; this one has " + feature);
    }
}

package io.viewstamp.testkit.zookeeper;

import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.testkit.driver.PeerCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.zookeeper.AsyncCallback.DataCallback;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.FourLetterWordMain;
import org.apache.zookeeper.client.HostProvider;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.proto.GetDataRequest;
import org.apache.zookeeper.proto.GetDataResponse;
import org.apache.zookeeper.proto.ReplyHeader;
import org.apache.zookeeper.proto.RequestHeader;

/** ZooKeeper's own client, extended by a read that exposes the reply's zxid, which the history checker needs. */
@SuppressWarnings("try") // The inherited close method throws InterruptedException.
final class ZooKeeperConnection extends ZooKeeper {
    static final int SESSION_TIMEOUT_MILLIS = 30_000;

    private static final int ROLE_TIMEOUT_MILLIS = 200;

    /** The list of 100,000 children exceeds the default of 1 MiB. */
    private static final int MAX_REPLY_BYTES = 64 * 1024 * 1024;

    private ZooKeeperConnection(String endpoints, HostProvider servers, ZKClientConfig config) throws IOException {
        super(endpoints, SESSION_TIMEOUT_MILLIS, _ -> {}, false, servers, config);
    }

    /** Connects to {@code preferred} whenever that is a follower, and otherwise to another follower. */
    static ZooKeeperConnection open(List<String> endpoints, String preferred) {
        ZKClientConfig config = new ZKClientConfig();
        config.setProperty(ZKClientConfig.JUTE_MAXBUFFER, Integer.toString(MAX_REPLY_BYTES));
        config.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
        try {
            return new ZooKeeperConnection(preferred, new FollowerProvider(endpoints, preferred), config);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static PeerCluster.Role readRole(String endpoint) {
        HostAndPort server = HostAndPort.parse(endpoint);
        try {
            String status = FourLetterWordMain.send4LetterWord(
                    server.host(), server.port(), "srvr", false, ROLE_TIMEOUT_MILLIS);
            if (status.contains("Mode: follower") || status.contains("Mode: standalone")) {
                return PeerCluster.Role.FOLLOWER;
            }
            return status.contains("Mode: leader") ? PeerCluster.Role.LEADER : PeerCluster.Role.NOT_SERVING;
        } catch (IOException | X509Exception.SSLContextException e) {
            return PeerCluster.Role.NOT_SERVING;
        }
    }

    /**
     * Pipelines {@code sync} and {@code getData}, and fills {@code reply}. The read is linearizable only on a follower:
     * the leader answers its own clients' {@code sync} without waiting for the commits that it has yet to apply.
     */
    void readLatest(String path, ReplyHeader reply, DataCallback callback) {
        AtomicInteger syncCode = new AtomicInteger();
        sync(path, (code, _, _) -> syncCode.set(code), null);
        DataCallback afterSync = (code, _, context, data, stat) -> callback.processResult(
                syncCode.get() == KeeperException.Code.OK.intValue() ? code : syncCode.get(),
                path,
                context,
                data,
                stat);
        cnxn.queuePacket(
                new RequestHeader(0, ZooDefs.OpCode.getData),
                reply,
                new GetDataRequest(path, false),
                new GetDataResponse(),
                afterSync,
                path,
                path,
                null,
                null);
    }

    void closeSession() {
        try {
            close();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}

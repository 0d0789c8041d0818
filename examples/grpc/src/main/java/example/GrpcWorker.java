package example;

import io.grpc.Server;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.services.HealthStatusManager;
import io.viewstamp.client.Session;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.client.ViewstampClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;

/** A member of the shard set "routes". Its gRPC health service reports "routes/SHARD" as serving while it owns SHARD. */
public final class GrpcWorker implements ShardListener, AutoCloseable {
    private static final int SHARD_COUNT = 6;

    private final HealthStatusManager health = new HealthStatusManager();
    private final Server server;

    GrpcWorker(int port) throws IOException {
        server = NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", port))
                .addService(health.getHealthService())
                .build()
                .start();
    }

    /** Takes ENDPOINTS WORKER_NAME PORT. Fails when its session expires, so that a supervisor restarts it. */
    public static void main(String[] arguments) throws IOException {
        try (GrpcWorker worker = new GrpcWorker(Integer.parseInt(arguments[2]));
                ViewstampClient client = ViewstampClient.connect(arguments[0])) {
            Runtime.getRuntime().addShutdownHook(new Thread(client::close));
            Session session = client.getNamespace("default").openSession(Duration.ofSeconds(10));
            worker.joinShardSet(session, arguments[1]);
            session.whenEnded().join();
        }
    }

    void joinShardSet(Session session, String workerName) {
        session.joinShardSet("routes", SHARD_COUNT, workerName, ShardOptions.defaults(), this);
    }

    int getPort() {
        return server.getPort();
    }

    @Override
    public void onAcquired(int shard, long token) {
        health.setStatus("routes/" + shard, ServingStatus.SERVING);
    }

    @Override
    public void onReleased(int shard) {
        health.setStatus("routes/" + shard, ServingStatus.NOT_SERVING);
    }

    @Override
    public void close() {
        server.shutdownNow();
    }
}

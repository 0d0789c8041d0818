package example;

import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.StatusRuntimeException;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Session;
import io.viewstamp.junit.ViewstampCluster;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class GrpcWorkerTest {
    @RegisterExtension
    static final ViewstampCluster CLUSTER = new ViewstampCluster();

    private GrpcWorker worker;
    private ManagedChannel channel;

    @BeforeEach
    void startWorker() throws IOException {
        worker = new GrpcWorker(0);
        channel = ManagedChannelBuilder.forAddress("127.0.0.1", worker.getPort())
                .usePlaintext()
                .build();
    }

    @AfterEach
    void stopWorker() {
        channel.shutdownNow();
        worker.close();
    }

    @Test
    void servesItsShardAcrossAFailoverUntilItsSessionExpires() {
        Namespace namespace = CLUSTER.createClient().getNamespace("default");
        Session session = namespace.openSession(Duration.ofSeconds(30));
        worker.joinShardSet(session, "worker");
        waitForStatus(ServingStatus.SERVING);

        CLUSTER.killPrimary("default");
        assertEquals(session.getId(), namespace.getLeader("routes/0").orElseThrow().sessionId());
        assertEquals(ServingStatus.SERVING, fetchStatus());

        CLUSTER.expireSession("default", session.getId());
        waitForStatus(ServingStatus.NOT_SERVING);
    }

    private void waitForStatus(ServingStatus expected) {
        await().atMost(Duration.ofSeconds(60))
                .ignoreException(StatusRuntimeException.class)
                .until(this::fetchStatus, expected::equals);
    }

    private ServingStatus fetchStatus() {
        return HealthGrpc.newBlockingStub(channel)
                .check(HealthCheckRequest.newBuilder().setService("routes/0").build())
                .getStatus();
    }
}

package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.viewstamp.client.Operation;
import io.viewstamp.client.Session;
import io.viewstamp.client.Transaction;
import io.viewstamp.client.spi.Transport;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.GetSessionRequest;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.simulator.runtime.SimulatedClientRuntime;
import io.viewstamp.simulator.runtime.SimulatedNetwork;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ForwardedResponseTest extends ScriptedFailureTest {
    private static final int KEY_COUNT = 17_000;

    @Test
    void responseAboveThePeerFrameLimitIsLeftToThePrimary() {
        startCluster();
        Session session = client.await(client.namespace.openSessionAsync(Duration.ofHours(1)));
        for (int start = 0; start < KEY_COUNT; start += 100) {
            client.await(client.namespace
                    .withSession(session)
                    .commitAsync(Transaction.of(IntStream.range(start, start + 100)
                            .mapToObj(index -> Operation.put(index + "x".repeat(4000), ""))
                            .toArray(Operation[]::new))));
        }
        Request request = Request.newBuilder()
                .setGetSession(GetSessionRequest.newBuilder()
                        .setSessionId(session.getId())
                        .setWithKeys(true))
                .build();
        List<Response> responses = new ArrayList<>();
        SimulatedClientRuntime runtime = new SimulatedClientRuntime(client.process, cluster.network);
        Transport.Connection connection =
                runtime.connect(SimulatedNetwork.getAddress(backups.getFirst()), new Transport.Listener() {
                    private boolean hasHelloReply;

                    @Override
                    public void onFrame(ByteBuffer frame) {
                        if (hasHelloReply) {
                            responses.add(assertDoesNotThrow(() -> Response.parseFrom(frame)));
                        }
                        hasHelloReply = true;
                    }

                    @Override
                    public void onClosed(String reason) {}
                });
        connection.send(Hello.newBuilder()
                .setProtocolVersion(Limits.PROTOCOL_VERSION)
                .setFeatureLevel(FeatureLevel.CURRENT)
                .build());
        cluster.runForMillis(500);
        connection.send(request.toBuilder()
                .setId(1)
                .setGroupId(cluster.getStatus(primary, ScriptedClient.NAMESPACE).getGroupId())
                .build());
        cluster.waitUntil("the backup responds", () -> responses.stream().anyMatch(response -> response.getId() == 1));

        assertThat(responses.getLast().getFailure().getCode()).isEqualTo(FailureCode.NOT_PRIMARY);
        assertThat(responses.getLast().getFailure().getMessage()).contains("the client must reach the primary");
        assertThat(client.await(client.namespace.getRaw().call(request))
                        .getGetSession()
                        .getKeysCount())
                .isEqualTo(KEY_COUNT);
    }
}

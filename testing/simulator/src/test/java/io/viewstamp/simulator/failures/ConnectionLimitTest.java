package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.spi.Transport;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.simulator.control.ScriptedCluster;
import io.viewstamp.simulator.runtime.SimulatedClientRuntime;
import io.viewstamp.simulator.runtime.SimulatedNetwork;
import io.viewstamp.simulator.runtime.SimulatedProcess;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A node with more clients than it accepts. */
class ConnectionLimitTest {
    private static final int MAX_CONNECTION_COUNT = 16_384;

    private final ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
    private final SimulatedClientRuntime runtime = new SimulatedClientRuntime(
            new SimulatedProcess(cluster.scheduler, "clients", new SplittableRandom(1)), cluster.network);

    private static final class RawClient implements Transport.Listener {
        boolean open = true;

        @Override
        public void onFrame(ByteBuffer frame) {}

        @Override
        public void onClosed(String reason) {
            open = false;
        }
    }

    private List<RawClient> connectClients(int clientCount, boolean sendsCall) {
        List<RawClient> clients = new ArrayList<>();
        while (clients.size() < clientCount) {
            clients.add(new RawClient());
            Transport.Connection connection = runtime.connect(
                    SimulatedNetwork.getAddress(cluster.getNodeNames().getFirst()), clients.getLast());
            connection.send(Hello.newBuilder()
                    .setProtocolVersion(Limits.PROTOCOL_VERSION)
                    .build());
            connection.send(Request.newBuilder()
                    .setId(1)
                    .setPing(Empty.getDefaultInstance())
                    .build());
            if (sendsCall) {
                connection.send(Request.newBuilder()
                        .setId(2)
                        .setRange(RangeRequest.getDefaultInstance())
                        .build());
            }
            if (clients.size() % 200 == 0) {
                cluster.runForMillis(100);
            }
        }
        cluster.runForMillis(100);
        return clients;
    }

    private static long countOpen(List<RawClient> clients) {
        return clients.stream().filter(client -> client.open).count();
    }

    @Test
    void onlyStandbyConnectionsAreEvicted() {
        List<RawClient> earlyCallers = connectClients(1000, true);
        List<RawClient> standbys = connectClients(10_000, false);
        assertThat(countOpen(standbys)).isEqualTo(10_000);

        List<RawClient> lateCallers = connectClients(14_000, true);
        List<RawClient> excessCallers = connectClients(3000, true);

        assertThat(countOpen(earlyCallers) + countOpen(lateCallers)).isEqualTo(15_000);
        assertThat(countOpen(standbys)).isZero();
        assertThat(countOpen(excessCallers)).isBetween(1000L, MAX_CONNECTION_COUNT - 15_000L);
    }
}

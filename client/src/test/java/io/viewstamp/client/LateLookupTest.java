package io.viewstamp.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.viewstamp.client.spi.Transport;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The only endpoint responds to pings at once, and to look-ups when the test says so. */
class LateLookupTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final List<ScriptedCluster.Exchange> lookups = new ArrayList<>();

    private Transport.Connection connect(String address, Transport.Listener listener) {
        ScriptedCluster.Link link = (ScriptedCluster.Link) cluster.connect(address, listener);
        return new Transport.Connection() {
            @Override
            public void send(byte[] frame) {
                link.send(frame);
            }

            @Override
            public void send(MessageLite message) {
                if (message instanceof Request request && request.hasResolve()) {
                    lookups.add(new ScriptedCluster.Exchange(request, link, cluster.loop));
                } else {
                    link.send(message);
                }
            }

            @Override
            public void close() {
                link.close();
            }
        };
    }

    @BeforeEach
    void letAttemptsTimeOut() {
        var unused = cluster.createBuilder()
                .endpoints("a:1")
                .environment(cluster.loop, this::connect)
                .build()
                .getNamespace(ScriptedCluster.NAMESPACE)
                .getAsync("key");
        cluster.loop.advanceMillis(2_000);
    }

    @Test
    void lookupIsNotRepeatedWhileItsResponseIsOutstanding() {
        assertThat(lookups).hasSize(1);
    }

    @Test
    void lookupIsRepeatedAsSoonAsItsLateResponseIsAFailure() {
        ScriptedCluster.Exchange first = lookups.get(0);
        lookups.clear();
        first.reject(FailureCode.UNAVAILABLE);
        assertThat(lookups).hasSize(1);
    }
}

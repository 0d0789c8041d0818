package io.viewstamp.client;

import static io.viewstamp.protocol.Request.BodyCase.RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionStateTest extends ScriptedTest {
    private final List<String> changes = new ArrayList<>();
    private final ViewstampClient observed = cluster.createBuilder()
            .connectionListener((name, state) -> changes.add(name + " " + state))
            .build();

    private void startRead(int timeoutMillis) {
        var unused = observed.getNamespace("default")
                .withTimeout(Duration.ofMillis(timeoutMillis))
                .getAsync("key");
    }

    @Test
    void failoverIsCountedButIsNoOutage() {
        startRead(10_000);
        a.take(RANGE).respond(createRange(1, false));
        startRead(10_000);
        a.take(RANGE);
        failOverToB();
        b.take(RANGE).respond(createRange(1, false));
        loop.advanceMillis(60_000);

        assertThat(changes).containsExactly("default CONNECTED");
        assertThat(Stream.of(
                                ClientCounter.CALLS,
                                ClientCounter.ATTEMPTS,
                                ClientCounter.FAILED_CALLS,
                                ClientCounter.CONNECTION_FAILURES)
                        .map(observed::getCount))
                .containsExactly(2L, 3L, 0L, 1L);
    }

    @Test
    void outageIsReportedOnceEvenIfEveryCallTimesOutSooner() {
        startRead(500);
        a.take(RANGE).respond(createRange(1, false));
        List.of(a, b, c).forEach(ScriptedCluster.Node::kill);
        for (int index = 0; index < 20; index++) {
            startRead(500);
            loop.advanceMillis(600);
        }
        assertThat(changes).containsExactly("default CONNECTED", "default DISCONNECTED");

        a.killed = false;
        startRead(10_000);
        loop.advanceMillis(1_000);
        a.takeAll(RANGE).get(0).respond(createRange(1, false));

        assertThat(changes).containsExactly("default CONNECTED", "default DISCONNECTED", "default CONNECTED");
        assertThat(observed.getCount(ClientCounter.OUTAGES)).isOne();
        assertThat(observed.getCount(ClientCounter.FAILED_CALLS)).isEqualTo(20);
    }
}

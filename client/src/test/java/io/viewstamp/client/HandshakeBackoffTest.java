package io.viewstamp.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.viewstamp.client.spi.Transport;
import io.viewstamp.protocol.Request;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A client with 30 endpoints, whose hosts accept every connection. */
class HandshakeBackoffTest implements Transport {
    private static final List<String> ENDPOINTS =
            IntStream.range(0, 30).mapToObj(index -> "n" + index + ":1").toList();

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final VirtualLoop loop = cluster.loop;
    private Predicate<String> answersHandshake = address -> true;
    private Duration closeDelay = Duration.ofMillis(400);
    private List<String> endpoints = ENDPOINTS;
    private int attemptCount;

    static IntStream listSeeds() {
        return IntStream.range(0, 20);
    }

    @Override
    public Connection connect(String address, Listener listener) {
        attemptCount++;
        loop.execute(listener::onConnected);
        if (answersHandshake.test(address)) {
            return cluster.connect("a:1", listener);
        }
        loop.schedule(() -> listener.onClosed("connection closed during the TLS handshake"), closeDelay.toNanos());
        return new Connection() {
            @Override
            public void send(byte[] frame) {}

            @Override
            public void send(MessageLite message) {}

            @Override
            public void close() {}
        };
    }

    private void startRead(int seed) {
        var unused = cluster.createBuilder()
                .endpoints(endpoints)
                .environment(loop, this)
                .random(new SplittableRandom(seed))
                .timeout(Duration.ofMinutes(5))
                .build()
                .getNamespace(ScriptedCluster.NAMESPACE)
                .getAsync("key");
    }

    private void assertReadArrivesWithin(long millis) {
        loop.advanceMillis(millis);
        assertThat(cluster.a.takeAll(Request.BodyCase.RANGE)).isNotEmpty();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void nodesThatDisplaceHandshakesGetFewAttemptsAndAreFoundAgain(int seed) {
        answersHandshake = address -> false;
        startRead(seed);
        loop.advanceMillis(20_000);
        attemptCount = 0;

        loop.advanceMillis(60_000);

        assertThat(attemptCount).isBetween(7, 16);
        answersHandshake = address -> true;
        assertReadArrivesWithin(8500);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void singleNodeThatDisplacesHandshakesGetsFewAttempts(int seed) {
        answersHandshake = address -> false;
        endpoints = ENDPOINTS.subList(0, 1);
        startRead(seed);
        loop.advanceMillis(20_000);
        attemptCount = 0;

        loop.advanceMillis(60_000);

        assertThat(attemptCount).isBetween(7, 16);
        answersHandshake = address -> true;
        assertReadArrivesWithin(8500);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void proxiesOfDeadNodesCauseNoBackoff(int seed) {
        answersHandshake = address -> false;
        closeDelay = Duration.ofMillis(1);
        startRead(seed);
        loop.advanceMillis(20_000);

        answersHandshake = address -> true;

        assertReadArrivesWithin(1000);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void onePausedNodeDelaysALookupByASecond(int seed) {
        answersHandshake = address -> attemptCount > 1;
        closeDelay = Duration.ofMinutes(1);
        startRead(seed);

        assertReadArrivesWithin(1200);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void lookupWaitsForASlowHandshakeAndItsResponse(int seed) {
        cluster.a.roundTripMillis = 300;
        startRead(seed);

        assertReadArrivesWithin(2000);
        // One connection for the look-up, and one to the primary.
        assertThat(attemptCount).isEqualTo(2);
    }
}

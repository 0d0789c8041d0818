package io.viewstamp.client;

import static io.viewstamp.client.ScriptedCluster.getValue;
import static io.viewstamp.protocol.Request.BodyCase.RANGE;
import static io.viewstamp.protocol.Request.BodyCase.WATCH;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.WatchResponse;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client with a watch on node a, which asks its clients to leave. */
class StoppingNodeTest extends ScriptedTest {
    @BeforeEach
    void openWatch() {
        CompletableFuture<?> watch = namespace.watchAsync(KeyRange.all(), 0, event -> {});
        a.take(WATCH)
                .respond(Response.newBuilder()
                        .setWatch(WatchResponse.newBuilder().setCompleteRevision(1)));
        getValue(watch);
    }

    private void announceStop() {
        a.sendNotice(Response.newBuilder().setNodeStopping(Empty.getDefaultInstance()));
    }

    private void readFrom(ScriptedCluster.Node node) {
        CompletableFuture<?> read = namespace.getAsync("key");
        node.take(RANGE).respond(createRange(1, false));
        getValue(read);
    }

    @Test
    void stoppingNodeServesUntilTheHandshakeWithAnotherHasEnded() {
        b.reportsAcceptance = true;
        b.roundTripMillis = 300;
        announceStop();
        loop.advanceMillis(590);
        readFrom(a);
        assertThat(b.takeAll(WATCH)).isEmpty();

        loop.advanceMillis(60);

        assertThat(b.takeAll(WATCH)).hasSize(1);
        assertThat(a.links).isEmpty();
        assertThat(c.links).isEmpty();
        assertThat(client.getCount(ClientCounter.CONNECTION_FAILURES)).isZero();
    }

    @Test
    void connectionStaysUntilItsOpenCallHasAResponse() {
        CompletableFuture<?> read = namespace.getAsync("key");
        ScriptedCluster.Exchange exchange = a.take(RANGE);
        announceStop();
        loop.advanceMillis(100);
        readFrom(b);
        assertThat(a.links).hasSize(1);

        exchange.respond(createRange(1, false));
        loop.advanceMillis(20);

        getValue(read);
        assertThat(a.links).isEmpty();
    }

    @Test
    void clientStaysWhileNoOtherMemberIsReachable() {
        b.kill();
        c.kill();
        announceStop();
        loop.advanceMillis(3000);

        readFrom(a);
        assertThat(a.takeAll(WATCH)).isEmpty();
    }
}

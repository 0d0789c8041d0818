package io.viewstamp.client;

import static io.viewstamp.client.ScriptedCluster.getError;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What the protocol-level API inherits from the view that returned it. */
class RawViewTest extends ScriptedTest {
    private static final FencingToken TOKEN = new FencingToken("owner", 5);
    private static final Command PUT = Command.newBuilder()
            .setPut(PutRequest.newBuilder()
                    .setKey(ByteString.copyFromUtf8("key"))
                    .setSessionId(ScriptedCluster.SESSION_ID))
            .build();

    @Test
    void commandCarriesTheFenceOfItsView() {
        CompletableFuture<?> write = namespace
                .withFence(TOKEN)
                .withTimeout(Duration.ofSeconds(1))
                .getRaw()
                .execute(PUT);
        ScriptedCluster.Exchange attempt = a.takeCommand(Command.BodyCase.PUT);
        assertThat(attempt.getCommand().getFence()).isEqualTo(TOKEN.toFence());

        attempt.reject(FailureCode.FENCED);
        assertThat(getError(write)).isInstanceOf(FencedException.class);
    }

    @Test
    void commandWithAnotherFenceIsRefused() {
        Command fenced =
                PUT.toBuilder().setFence(new FencingToken("other", 6).toFence()).build();

        assertThat(getError(namespace.withFence(TOKEN).getRaw().execute(fenced)))
                .isInstanceOf(InvalidArgumentException.class);
        assertThat(a.takeWrites()).isEmpty();
    }

    /** The next group of the namespace gives the same session id to another client. */
    @Test
    void sessionIdNeverReachesTheNextGroup() {
        Session session = cluster.openSession(namespace, 9000);
        Namespace view = namespace.withSession(session);
        cluster.route = ScriptedCluster.createRoute(2, 0);
        cluster.renewsSessions = false;
        loop.advanceMillis(5000);
        assertThat(session.isOpen()).isFalse();

        List<CompletableFuture<?>> calls =
                List.of(view.putAsync("key", "value"), view.getRaw().execute(PUT), session.closeAsync());

        assertThat(cluster.takeFromAllNodes(Request.BodyCase.WRITE)).isEmpty();
        assertThat(cluster.takeFromAllNodes(Request.BodyCase.RENEW_SESSIONS)).isEmpty();
        assertThat(calls).allMatch(CompletableFuture::isDone);
    }
}

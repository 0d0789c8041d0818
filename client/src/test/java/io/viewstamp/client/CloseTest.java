package io.viewstamp.client;

import static io.viewstamp.client.ScriptedCluster.getError;
import static io.viewstamp.client.ScriptedCluster.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.viewstamp.client.ScriptedCluster.Exchange;
import io.viewstamp.client.spi.Transport;
import io.viewstamp.protocol.Event;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.WatchResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The end of a watch or a client. */
class CloseTest extends ScriptedTest {
    private CompletableFuture<Watch> watch;

    private static Response.Builder createEvents(int eventCount) {
        WatchResponse.Builder response = WatchResponse.newBuilder().setCompleteRevision(eventCount);
        for (int revision = 1; revision <= eventCount; revision++) {
            response.addEvents(Event.newBuilder().setKeyValue(createKeyValue("key", revision)));
        }
        return Response.newBuilder().setWatch(response);
    }

    @Test
    void closeOfAWatchDropsTheRestOfAResponse() {
        List<String> calls = new ArrayList<>();
        watch = namespace.watchAsync(KeyRange.all(), 1, new WatchListener() {
            @Override
            public void onEvent(WatchEvent event) {
                calls.add("event");
                getValue(watch).close();
            }

            @Override
            public void onProgress(long revision) {
                calls.add("progress " + revision);
            }
        });
        Exchange stream = a.take(Request.BodyCase.WATCH);
        stream.respond(createEvents(0));
        stream.respond(createEvents(3));

        assertThat(calls).containsExactly("progress 0", "event");
    }

    @Test
    void establishedWatchIsNotAPendingCall() {
        Namespace limited = cluster.createBuilder().maxPendingCalls(1).build().getNamespace(ScriptedCluster.NAMESPACE);
        watch = limited.watchAsync(KeyRange.all(), 1, event -> {});
        a.take(Request.BodyCase.WATCH).respond(createEvents(0));
        assertThat(limited.getAsync("key")).isNotDone();
        getValue(watch).close();
        loop.runDueTasks();

        assertThat(getError(limited.getAsync("key"))).hasMessageContaining("maxPendingCalls=1");
    }

    @Test
    void closeOfAClientCompletesAfterAnError() {
        Transport failingTransport = (address, listener) -> new Transport.Connection() {
            private final Transport.Connection delegate = cluster.connect(address, listener);

            @Override
            public void send(byte[] frame) {
                delegate.send(frame);
            }

            @Override
            public void send(MessageLite message) {
                delegate.send(message);
            }

            @Override
            public void close() {
                throw new NoClassDefFoundError("expected by the test");
            }
        };
        ViewstampClient failing =
                cluster.createBuilder().environment(loop, failingTransport).build();
        cluster.openSession(failing.getNamespace(ScriptedCluster.NAMESPACE), 9000);
        CompletableFuture<Void> closed = failing.closeAsync();
        loop.advanceMillis(5000);

        assertThat(closed).isCompleted();
    }
}

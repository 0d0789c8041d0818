package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.SessionRef;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A group dispatches a limited number of requests per loop iteration. */
class BacklogTest extends ScriptedFailureTest {
    private static final int READ_COUNT = 3_000;

    @Test
    void renewalOvertakesTheReadsThatPrecedeItOnItsConnection() {
        startCluster();
        long sessionId = client.openSession().getId();
        Request renewal = Request.newBuilder()
                .setRenewSessions(RenewSessionsRequest.newBuilder()
                        .addSessions(SessionRef.newBuilder().setSessionId(sessionId)))
                .build();
        List<CompletableFuture<?>> reads = new ArrayList<>();
        while (reads.size() < READ_COUNT) {
            reads.add(client.namespace.getAsync("key"));
        }

        long earlierReadCount = client.await(client.namespace
                .getRaw()
                .call(renewal)
                .thenApply(_ -> reads.stream().filter(CompletableFuture::isDone).count()));

        assertThat(earlierReadCount).isLessThan(READ_COUNT / 2);
        client.await(CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new)));
    }
}

package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.simulator.runtime.Scheduler;
import org.junit.jupiter.api.Test;

class PauseBeforeExpiryTest extends ScriptedFailureTest {
    /** In some rounds the confirmation of a quorum probe is the first task after the pause, ahead of the tick. */
    @Test
    void deadlineWithinAPauseOfThePrimaryIsPostponed() {
        startCluster();
        backups.forEach(backup ->
                cluster.network.delayLink(backup, primary, 15 * Scheduler.MILLISECOND, 600 * Scheduler.SECOND));
        for (int round = 0; round < 100; round++) {
            long sessionId = client.await(client.namespace
                            .getRaw()
                            .execute(Command.newBuilder()
                                    .setOpenSession(
                                            OpenSessionRequest.newBuilder().setTtlMillis(500))
                                    .build()))
                    .getSession()
                    .getSessionId();
            cluster.runForMillis(370 + round);
            cluster.getNode(primary).pause(250);
            cluster.runForMillis(250 + 100);

            Request renewal = Request.newBuilder()
                    .setRenewSessions(RenewSessionsRequest.newBuilder()
                            .addSessions(SessionRef.newBuilder().setSessionId(sessionId)))
                    .build();
            assertThat(client.await(client.namespace.getRaw().call(renewal))
                            .getRenewSessions()
                            .getTtlMillis(0))
                    .as("round %d", round)
                    .isPositive();
            cluster.runForMillis(1_000);
        }
    }
}

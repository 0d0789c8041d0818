package io.viewstamp.simulator.failures;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.protocol.AcquireTicketRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.ReleaseTickets;
import io.viewstamp.protocol.Request;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Release tickets exist only on the primary that has granted them. */
class ReleaseTicketTest extends ScriptedFailureTest {
    private static final Command RELEASE = Command.newBuilder()
            .setDeleteRange(DeleteRangeRequest.newBuilder().setKey(copyFromUtf8("lock")))
            .build();

    @BeforeEach
    void createLock() {
        startCluster();
        client.put("lock", "holder");
        cluster.waitUntil(
                "release tickets",
                () -> cluster.getStatus(primary, ScriptedClient.NAMESPACE).getFeatureLevel()
                        >= FeatureLevel.RELEASE_TICKETS);
    }

    @Test
    void readThroughABackupWaitsForATicket() {
        ScriptedClient remote = new ScriptedClient(cluster, "remote");
        remote.disconnectFrom(List.of(primary, backups.getLast()), 600_000);
        assertThat(hasLock(remote)).isTrue();
        long ticket = acquireTicket(remote);

        assertThatThrownBy(() -> hasLock(remote)).hasMessageContaining("an earlier etcd call is changing");
        assertThat(remote.getValue("lock")).as("a native read").isEqualTo("holder");

        assertThat(releaseLock(remote, ticket).getDeleteRange().getDeletedCount())
                .isOne();
        assertThat(hasLock(remote)).isFalse();
    }

    @Test
    void releaseThatReachesTheNextPrimaryHasNoEffect() {
        long ticket = acquireTicket(client);
        cluster.getNode(primary).kill();
        assertThat(hasLock(client)).isTrue();

        assertThatThrownBy(() -> releaseLock(client, ticket)).hasMessageContaining("release_ticket");

        assertThat(hasLock(client)).isTrue();
    }

    private static long acquireTicket(ScriptedClient caller) {
        Request request = Request.newBuilder()
                .setAcquireTicket(AcquireTicketRequest.newBuilder()
                        .setRequestId(1)
                        .setCommand(RELEASE)
                        .setLifetimeMillis(ReleaseTickets.MAX_LIFETIME_MILLIS))
                .build();
        return caller.await(caller.namespace.getRaw().call(request)).getAcquireTicket();
    }

    private static CommandResult releaseLock(ScriptedClient caller, long ticket) {
        return caller.await(caller.namespace
                .getRaw()
                .execute(
                        RELEASE,
                        0,
                        Request.newBuilder().setReleaseTicket(ticket).build()));
    }

    private static boolean hasLock(ScriptedClient caller) {
        Request request = Request.newBuilder()
                .setReleaseBarrier(ReleaseTickets.INITIAL_BARRIER)
                .setRange(RangeRequest.newBuilder().setKey(copyFromUtf8("lock")))
                .build();
        return caller.await(caller.namespace.getRaw().call(request)).getRange().getKeyValuesCount() > 0;
    }
}

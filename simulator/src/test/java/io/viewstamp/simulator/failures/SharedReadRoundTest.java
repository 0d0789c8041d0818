package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The read rounds that groups share name no view, so the peer's metadata version must reveal a view change. */
class SharedReadRoundTest extends ScriptedFailureTest {
    private long groupId;

    private Response readFromPrimary() {
        return cluster.await(cluster.send(
                primary,
                Request.newBuilder()
                        .setGroupId(groupId)
                        .setRange(RangeRequest.newBuilder().setKey(ByteString.copyFromUtf8("key")))));
    }

    @Test
    void deposedPrimaryAnswersNoReadAlthoughItsPeersAnswerSharedRounds() {
        startCluster();
        groupId = cluster.getStatus(primary, ScriptedClient.NAMESPACE).getGroupId();
        client.put("key", "old");
        cluster.runForMillis(2_000);
        readFromPrimary();
        readFromPrimary();

        cluster.network.dropReplicationMessages(primary);
        assertThat(readFromPrimary().getRange().getKeyValuesList()).hasSize(1);

        // The backups get no answer to the read rounds of this client, and elect another primary.
        ScriptedClient remote = new ScriptedClient(cluster, "remote");
        remote.disconnectFrom(List.of(primary), 600_000);
        assertThat(remote.getValue("key")).isEqualTo("old");
        remote.put("key", "new");

        assertThat(readFromPrimary().getBodyCase()).isEqualTo(Response.BodyCase.FAILURE);
    }
}

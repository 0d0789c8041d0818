package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Session;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.simulator.control.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

class SuspendedGroupTest {
    @Test
    void sessionSurvivesWhileItsGroupWaitsForAMajorityOfTheNodes() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(6, 1);
        ScriptedClient client = new ScriptedClient(cluster, "worker");
        Session session = client.openSession();
        client.await(client.namespace.withSession(session).putAsync("ephemeral", "value"));
        List<String> members = cluster.getStatus("n1", ScriptedClient.NAMESPACE).getMembersList().stream()
                .map(MemberStatus::getNode)
                .toList();

        cluster.getNodeNames().forEach(node -> cluster.getNode(node).kill());
        members.forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(100_000);
        cluster.getNodeNames().stream()
                .filter(node -> !members.contains(node))
                .forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(30_000);

        assertThat(client.getValue("ephemeral")).isEqualTo("value");
        assertThat(session.whenEnded()).isNotDone();
    }
}

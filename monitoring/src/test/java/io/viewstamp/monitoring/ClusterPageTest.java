package io.viewstamp.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterPageTest {
    private static NamespaceStatus.Builder createGroup(String name, String node, String memberStatus) {
        return NamespaceStatus.newBuilder()
                .setName(name)
                .setServing(true)
                .addMembers(MemberStatus.newBuilder().setNode(node).setStatus(memberStatus));
    }

    @Test
    void everyFieldStaysText() {
        String markup = "'\"><img src=x onerror=alert(1)>{}";
        ClusterStatus status = ClusterStatus.newBuilder()
                .setReportingNode(markup)
                .setCatalog(createGroup("_catalog", markup, "normal"))
                .addNodes(NodeStatus.newBuilder()
                        .setName(markup)
                        .setAddress(markup)
                        .setZone(markup)
                        .setState("dead"))
                .addNamespaces(createGroup(markup, markup, markup)
                        .setServing(false)
                        .setWaitingFor(markup)
                        .setRemedy(markup))
                .build();

        assertThat(ClusterPage.renderPage(status, List.of(markup)))
                .contains("Zone &#39;&#34;&#62;&#60;img src=x onerror=alert(1)&#62;{}")
                .doesNotContain("<img", "'\"");
    }

    @Test
    void problemsComeFirstAndShareAnEntryPerCause() {
        ClusterStatus.Builder status = ClusterStatus.newBuilder()
                .setCatalog(createGroup("_catalog", "n1", "normal"))
                .addNodes(NodeStatus.newBuilder().setName("n2").setState("dead"))
                .addNamespaces(createGroup("healthy", "n1", "normal"));
        for (int index = 0; index < 50; index++) {
            status.addNamespaces(createGroup("lost" + index, "n2", "unreachable")
                    .setServing(false)
                    .setWaitingFor("n2 to return")
                    .setRemedy("viewstamp namespace force-recover lost" + index));
        }

        assertThat(ClusterPage.renderPage(status.build(), List.of()))
                .containsOnlyOnce("Waiting for n2 to return")
                .containsSubsequence(
                        "and 44 more", "force-recover lost0", "Node n2 is dead", "<h2>Nodes", ">lost49<", ">healthy<");
    }
}

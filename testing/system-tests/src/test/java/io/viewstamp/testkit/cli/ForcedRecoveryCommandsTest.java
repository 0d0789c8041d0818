package io.viewstamp.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.viewstamp.client.Namespace;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.Polling;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ForcedRecoveryCommandsTest {
    @TempDir
    Path directory;

    @Test
    void droppedWriteIsListedFirstAndCanBeExportedLater() {
        try (LocalCluster cluster =
                LocalCluster.start(new ClusterOptions(5).addJvmOptions("-XX:TieredStopAtLevel=1"))) {
            CommandRunner cli = new CommandRunner(cluster.getEndpoints());
            loseMajorityAfterAnUncommittedWrite(cluster, cli);

            JsonNode preview =
                    cli.run("namespace force-recover orders --dry-run --json").getJson();
            assertThat(preview.get("survivor").asText()).isEqualTo("n3");
            assertThat(preview.get("changed_keys").findValuesAsText("key")).containsExactly("owner\n");
            assertThat(cli.run("namespace force-recover orders").exitCode()).isEqualTo(2);
            CommandRunner.Outcome refusal = answerPrompt(cli, "n");
            assertThat(refusal.exitCode()).isEqualTo(1);
            assertThat(refusal.error()).contains("put    owner\\n", "[y/d/N]", "nothing was changed");

            assertThat(answerPrompt(cli, "d").getText()).startsWith("recovered namespace orders");
            assertThat(cli.run("get -n orders owner\n").getText()).isEqualTo("committed");

            Polling.waitUntil(
                    "the replica is set aside",
                    CommandRunner.TIMEOUT,
                    () -> cli.run("set-aside list").getText().contains("orders"));
            String replica = "n3 "
                    + cli.run("set-aside list --json")
                            .getJson()
                            .findValue("group_id")
                            .asText();
            cli.run("set-aside export " + replica + " " + directory.resolve("backup"))
                    .getText();
            cli.run("restore -n lost " + directory.resolve("backup")).getText();
            assertThat(cli.run("get -n lost owner\n").getText()).isEqualTo("uncommitted");

            cli.run("set-aside delete " + replica + " --yes").getText();
            cli.run("set-aside delete " + replica + " --yes").assertFailure(1, "has no set-aside replica");
        }
    }

    private static CommandRunner.Outcome answerPrompt(CommandRunner cli, String answer) {
        return cli.runWithInput(ByteString.copyFromUtf8(answer + "\n"), "namespace", "force-recover", "orders");
    }

    /** A primary that loses its backups soon steps down, so a stall of this process needs another attempt. */
    private static void loseMajorityAfterAnUncommittedWrite(LocalCluster cluster, CommandRunner cli) {
        cli.run("balancer pause").getText();
        cli.run("namespace move _catalog --to n3,n4,n5").getText();
        cli.run("namespace create orders --nodes n3,n1,n2").getText();
        List<LocalNode> backups = List.of(cluster.getNode("n1"), cluster.getNode("n2"));
        Namespace orders = cluster.getClient().getNamespace("orders");
        Polling.waitUntil("n3 has an uncommitted write", CommandRunner.TIMEOUT.multipliedBy(2), () -> {
            backups.forEach(LocalNode::resume);
            cli.run("namespace transfer-primary orders --to n3").getText();
            orders.put("owner\n", "committed");
            backups.forEach(LocalNode::pause);
            var _ = orders.putAsync("owner\n", "uncommitted");
            return cluster
                    .getStatus(
                            cluster.getNode("n3"),
                            StatusRequest.newBuilder().setNamespace("orders").build())
                    .getNamespaces(0)
                    .getMembersList()
                    .stream()
                    .anyMatch(
                            member -> member.getNode().equals("n3") && member.getOpNumber() > member.getCommitNumber());
        });
        backups.forEach(LocalNode::kill);
    }
}

package io.viewstamp.testkit.etcd;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.programs.Programs;
import io.viewstamp.testkit.programs.RunningProgram;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What etcd's clients see when their node loses the majority of a namespace. */
class EtcdPartitionTest extends EtcdClusterTest {
    /**
     * A repetition would reach a node that has noticed the outage, and would always end with "no leader". A first attempt
     * does so only if its process is delayed.
     */
    @Test
    void goAndNodeClientsDoNotRepeatAWriteWithUnknownOutcome() throws IOException {
        Programs.requireEtcdctl();
        Programs.requireNode();
        List<String> outputs = runWritesWithoutBackups();
        for (int retryCount = 0; retryCount < 3 && outputs.toString().contains("no leader"); retryCount++) {
            cluster.removeFaults();
            cluster.waitUntilHealthy();
            outputs = runWritesWithoutBackups();
        }

        assertThat(outputs).allSatisfy(output -> assertThat(output).endsWith("etcdserver: request timed out"));
        assertThat(outputs.getFirst()).contains("DATA_LOSS");
        assertThat(outputs.getLast()).doesNotContain("\"attempt\":1");
    }

    /** Returns the outputs of npm's client and of etcdctl. */
    private static List<String> runWritesWithoutBackups() throws IOException {
        String endpoint = cluster.findPrimary("default").getEtcdAddress();
        List<LocalNode> backups = listBackups("default");
        long revision;
        try (EtcdClient writer = new EtcdClient(endpoint, "default")) {
            revision = writer.put("go", ByteString.EMPTY);
        }
        try (RunningProgram node =
                        new RunningProgram(List.of("node", "src/test/resources/etcd/node-single-put.js", endpoint));
                RunningProgram etcdctl = new RunningProgram(List.of(
                        "etcdctl", "--endpoints=" + endpoint, "--command-timeout=60s", "txn", "--interactive"))) {
            node.waitForOutput("ready");
            etcdctl.waitForOutput("compares:");
            backups.forEach(LocalNode::pause);
            node.sendInput("");
            // Any other first write of a connection waits for a read, and fails without effect.
            etcdctl.sendInput("mod(\"go\") = \"" + revision + "\"\n\nput go value\n\n\n");
            node.waitForExit();
            etcdctl.waitForExit();
            return List.of(node.getOutput(), etcdctl.getOutput());
        }
    }

    @Test
    void isolatedNodeEndsAKeepAliveStreamBeforeItsTimeout() {
        Etcd.LeaseId lease =
                Etcd.LeaseId.newBuilder().setId(client.grantLease(600)).build();
        isolateBackup();

        List<String> errors = new ArrayList<>();
        Polling.waitUntil(
                () -> "a renewal that fails because of the isolation, after " + errors, EtcdClient.TIMEOUT, () -> {
                    errors.add(String.valueOf(client.startCall(EtcdMethods.LEASE_KEEP_ALIVE, lease, 1)
                            .firstResponse()
                            .handle((_, error) -> error)
                            .join()));
                    return errors.getLast()
                            .contains("UNAVAILABLE: node " + backup.getName() + " reaches only 1 of the members");
                });
    }
}

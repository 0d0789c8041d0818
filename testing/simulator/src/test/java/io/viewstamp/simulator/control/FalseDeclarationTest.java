package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Response;
import io.viewstamp.simulator.disk.SimulatedDisk;
import io.viewstamp.testsupport.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** n1 and n3 acknowledge a write, and n1 then forgets it. See journal/decisions/fault-model-limits.md. */
class FalseDeclarationTest {
    private final ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
    private long groupId;
    private SimulatedDisk.Backup oldCopy;

    @BeforeEach
    void writeWithoutSecondNode() {
        groupId = cluster.getStatus("n1", "default").getGroupId();
        cluster.put(groupId, "key", "old");
        cluster.runForMillis(2_000);
        oldCopy = cluster.getNode("n1").disk.createBackup();
        cluster.partition("n2");
        cluster.put(groupId, "key", "new");
        List.of("n1", "n3").forEach(node -> cluster.getNode(node).resetConnections());
        cluster.partition("n3");
    }

    @Test
    void oldCopyOfADiskLosesNoWrite() {
        cluster.getNode("n1").restartFrom(oldCopy);

        assertNoStaleRead();
    }

    @Test
    @ExpectedFailure("With --trust-disk, an old copy looks like the current disk after a reboot")
    void oldCopyOfATrustedDiskLosesNoWrite() {
        cluster.getNode("n1").trustDisk();
        cluster.getNode("n1").restartFrom(oldCopy);

        assertNoStaleRead();
    }

    @Test
    @ExpectedFailure("A member behind a partition looks like a dead one")
    void lossDeclarationOfARunningMemberLosesNoWrite() {
        cluster.getNode("n1").restartFrom(oldCopy);
        cluster.runForMillis(15_000);
        cluster.await(cluster.sendAdmin("n2", Requests.remove("n3", true)));

        assertNoStaleRead();
    }

    private void assertNoStaleRead() {
        cluster.runForMillis(15_000);
        Response response = cluster.offer(groupId, List.of("n1", "n2"), Requests.get("key"));
        assertThat(response.getRange().getKeyValuesList())
                .noneMatch(keyValue -> keyValue.getValue().toStringUtf8().equals("old"));
    }
}

package io.viewstamp.management;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.testsupport.ExpectedFailure;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NameConflictTest {
    private final PrintStream standardError = System.err;
    private final ByteArrayOutputStream log = new ByteArrayOutputStream();

    @BeforeEach
    void captureLog() {
        System.setErr(new PrintStream(log, true, UTF_8));
    }

    @AfterEach
    void restoreStandardError() {
        System.setErr(standardError);
    }

    @Test
    void restartWithAnEarlierWallClockIsNoConflict() {
        TestCluster cluster = TestCluster.create(1, 5, 3);
        TestNode node = cluster.getNode(3);
        for (int restartCount = 0; restartCount < 10; restartCount++) {
            node.kill();
            cluster.runFor(ofSeconds(restartCount));
            node.wallClockOffsetMicros -= 3_600_000_000L;
            node.start();
            cluster.runFor(ofSeconds(5));
            assertThat(cluster.haveNodesAgreed()).isTrue();
        }
        assertThat(log.toString(UTF_8)).doesNotContain("node name");
    }

    @Test
    void directoryThatWasReplacedBeforeDiskIdsDoesNotTakeItsNameBack() {
        TestCluster cluster = TestCluster.create(3, 5, 3);
        cluster.runFor(ofSeconds(5));
        TestNode node = cluster.getNode(3);
        String formerAddress = node.address;
        node.kill();
        // Release 0.3.0 stores no entry for its own disk.
        Map<String, byte[]> formerRecords = new HashMap<>(node.records);
        assertThat(formerRecords.keySet().removeIf(key -> key.endsWith("n3 disk")))
                .isTrue();
        node.wipeDisk();
        node.address = "successor-address";
        node.start();
        cluster.runFor(ofSeconds(30));
        long successorId = node.diskId;

        node.kill();
        node.wipeDisk();
        node.records.putAll(formerRecords);
        node.address = formerAddress;
        cluster.cutLinks = (sender, receiver) -> sender.equals(node) || receiver.equals(node);
        node.start();
        cluster.runFor(ofSeconds(5));
        node.kill();
        cluster.cutLinks = (_, _) -> false;
        node.start();
        cluster.runFor(ofSeconds(30));

        assertThat(node.successorAddress).isEqualTo("successor-address");
        assertThat(cluster.getNode(0).manager.findDisk("n3").diskId()).isEqualTo(successorId);
    }

    @Test
    @ExpectedFailure("A directory that was replaced under 0.3.0 supersedes its successor if it is upgraded first")
    void successorOfTheEarlierReleaseKeepsItsNameAgainstAnUpgradedPredecessor() {
        TestCluster cluster = TestCluster.create(3, 5, 3);
        cluster.runFor(ofSeconds(5));
        TestNode node = cluster.getNode(3);
        String formerAddress = node.address;
        node.kill();
        Map<String, byte[]> formerRecords = new HashMap<>(node.records);
        restartWithoutDiskEntry(node, Map.of(), "successor-address");
        cluster.runFor(ofSeconds(30));
        Map<String, byte[]> successorRecords = new HashMap<>(node.records);
        // Under release 0.3.0, no node has an entry for either disk.
        List<TestNode> others =
                IntStream.of(0, 1, 2, 4).mapToObj(cluster::getNode).toList();
        node.kill();
        others.forEach(TestNode::kill);
        others.forEach(other -> other.records.keySet().removeIf(key -> key.endsWith("n3 disk")));
        others.forEach(TestNode::start);

        restartWithoutDiskEntry(node, formerRecords, formerAddress);
        cluster.runFor(ofSeconds(30));
        node.kill();
        restartWithoutDiskEntry(node, successorRecords, "successor-address");
        cluster.runFor(ofSeconds(30));

        assertThat(cluster.getNode(0).manager.findDisk("n3").address()).isEqualTo("successor-address");
    }

    private static void restartWithoutDiskEntry(TestNode node, Map<String, byte[]> records, String address) {
        node.wipeDisk();
        node.records.putAll(records);
        node.records.keySet().removeIf(key -> key.endsWith("n3 disk"));
        node.address = address;
        node.start();
    }

    @Test
    void laterEntryAtAnotherAddressIsReportedOnce() {
        TestCluster cluster = TestCluster.create(2, 5, 0);
        TestNode node = cluster.getNode(3);
        node.kill();
        node.address = "other-address";
        node.wallClockOffsetMicros -= 3_600_000_000L;
        node.start();
        cluster.runFor(ofSeconds(30));

        assertThat(cluster.haveNodesAgreed()).isTrue();
        assertThat(log.toString(UTF_8)).containsOnlyOnce("node name n3 was last announced at address-3");
    }
}

package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.replication.ProtocolEvent;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Syncs complete, but take longer than the failure detector's timeout of 2 s. */
class SlowSyncTest extends ScriptedFailureTest {
    private int countViewChanges() {
        return cluster.getNodeNames().stream()
                .mapToInt(node -> cluster.getNode(node).countEvents(ProtocolEvent.VIEW_CHANGE_STARTED))
                .sum();
    }

    private void writeFor(int durationSeconds) {
        var _ = client.startCalls(durationSeconds, 1_000, _ -> client.namespace.putAsync("key", "value"));
    }

    /** Index 0 is the primary. */
    @ParameterizedTest
    @CsvSource({
        "2400, 012, false",
        "2600, 012, false",
        "2600, 012, true",
        "2600, 01, false",
        "2600, 12, false",
        "4500, 012, false",
        "4500, 012, true",
        "4500, 12, false",
        "4500, 1, true"
    })
    void groupWithoutAQuorumOfFastDisksKeepsServing(long syncMillis, String slowIndexes, boolean isPrimaryKilled) {
        startCluster();
        List<String> members = List.of(primary, backups.getFirst(), backups.getLast());
        slowIndexes
                .chars()
                .forEach(digit -> cluster.getNode(members.get(digit - '0')).setSyncMillis(syncMillis));
        if (isPrimaryKilled) {
            cluster.getNode(primary).kill();
        }
        writeFor(90);
        int expectedCount = countViewChanges();

        for (int index = 0; index < 10; index++) {
            client.put("key", "value" + index);
            cluster.runForMillis(700);
            assertThat(cluster.getStatus(backups.getFirst(), ScriptedClient.NAMESPACE)
                            .getServing())
                    .isTrue();
        }
        assertThat(countViewChanges()).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"6, 2", "10, 2", "15, 2", "40, 2", "7, 1", "15, 1", "40, 1"})
    void viewChangeEndsOnDisksThatNeedManySecondsPerSync(int syncSeconds, int slowCount) {
        startCluster();
        backups.subList(0, slowCount).forEach(node -> cluster.getNode(node).setSyncMillis(1_000L * syncSeconds));
        cluster.getNode(primary).kill();
        writeFor(30 * syncSeconds);
        int expectedCount = countViewChanges();

        CompletableFuture<?> write = client.namespace
                .withTimeout(Duration.ofSeconds(10L * syncSeconds))
                .putAsync("last", "value");
        writeFor(12 * syncSeconds);
        assertThat(countViewChanges()).isEqualTo(expectedCount);
        assertThat(write).isCompleted();
    }

    @Test
    void slowPrimaryIsReplacedIfTheOthersAreFast() {
        startCluster();
        cluster.getNode(primary).setSyncMillis(1_500);
        writeFor(5);
        cluster.getNode(primary).setSyncMillis(2_600);
        writeFor(10);

        assertThat(client.findPrimary()).isIn(backups);
    }

    @Test
    void primaryWhoseDiskHangsIsReplacedPromptlyAfterEarlierStallsOfAllDisks() {
        startCluster();
        for (int stallIndex = 0; stallIndex < 2; stallIndex++) {
            cluster.getNodeNames().forEach(node -> cluster.getNode(node).stallDisk(20_000));
            writeFor(25);
        }
        writeFor(35);
        String hungPrimary = client.findPrimary();
        assertThat(hungPrimary).isNotEmpty();

        cluster.getNode(hungPrimary).stallDisk(600_000);
        writeFor(8);

        assertThat(client.findPrimary()).isNotEmpty().isNotEqualTo(hungPrimary);
    }

    @Test
    void primaryWhoseDiskHangsIsReplacedBySlowMembers() {
        startCluster();
        cluster.getNodeNames().forEach(node -> cluster.getNode(node).setSyncMillis(1_500));
        writeFor(20);
        String hungPrimary = client.findPrimary();

        cluster.getNode(hungPrimary).stallDisk(600_000);
        writeFor(15);

        assertThat(client.findPrimary()).isNotEmpty().isNotEqualTo(hungPrimary);
    }
}

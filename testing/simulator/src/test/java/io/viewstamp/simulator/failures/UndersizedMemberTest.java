package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.server.budget.ResourceLimits;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The namespace outgrows the heap of one backup while that backup is down. */
class UndersizedMemberTest extends ScriptedFailureTest {
    private static final ResourceLimits LIMITS = new ResourceLimits(5 << 20, 1 << 24, 1 << 24, 1000);
    private static final String VALUE = "x".repeat(10_000);

    private String undersized;

    @BeforeEach
    void outgrowBackup() {
        startCluster();
        undersized = backups.getFirst();
        cluster.getNode(undersized).setLimits(LIMITS);
        cluster.getNode(undersized).kill();
        cluster.runForMillis(5_000);
        for (int index = 0; index < 2_500; index++) {
            client.put("key" + index % 800, VALUE);
        }
        cluster.runForMillis(2_000);
        cluster.getNode(undersized).start();
        cluster.runForMillis(10_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void namespaceServesAfterEachOtherMemberHasRebooted(boolean isWiped) {
        for (String node : new String[] {primary, backups.getLast()}) {
            if (isWiped) {
                cluster.getNode(node).restartEmpty();
            } else {
                cluster.getNode(node).reboot();
            }
            client.put("key0", node);
            assertThat(client.getValue("key799")).isEqualTo(VALUE);
            cluster.waitUntil(
                    "the member has recovered",
                    () -> cluster.getStatus(node, ScriptedClient.NAMESPACE).getMembersList().stream()
                            .noneMatch(member -> member.getStatus().equals("recovering")));
        }
    }

    /** The undersized member takes part in group recoveries, whose state it can never load. */
    @Test
    void namespaceServesAfterRandomReboots() {
        var random = new SplittableRandom(seed);
        for (int round = 0; round < 30; round++) {
            for (String node : cluster.getNodeNames()) {
                if (random.nextBoolean()) {
                    cluster.getNode(node).reboot();
                }
            }
            client.put("key0", "value" + round);
            cluster.runForMillis(random.nextInt(4_000));
        }
        assertThat(client.getValue("key799")).isEqualTo(VALUE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void namespaceServesWhileTheQuorumNeedsTheMember(boolean isPrimaryKilled) {
        cluster.getNode(isPrimaryKilled ? primary : backups.getLast()).kill();

        client.put("key0", "value");

        assertThat(getWaitingFor()).isEmpty();
        assertThat(cluster.getStatus(undersized, ScriptedClient.NAMESPACE).getMembersList())
                .anyMatch(member -> member.getNode().equals(undersized)
                        && member.getStatus().equals("unloaded"));
    }

    @Test
    void statusNamesTheMembersIfNoneCanLoadTheState() {
        for (String node : List.of(primary, backups.getLast())) {
            cluster.getNode(node).setLimits(LIMITS);
            cluster.getNode(node).reboot();
        }

        cluster.waitUntil("the status names the members", () -> getWaitingFor().startsWith("memory on n1, n2, n3"));
        assertThat(getWaitingFor()).contains("-Xmx");

        cluster.getNode(undersized).setLimits(ResourceLimits.UNLIMITED);
        cluster.getNode(undersized).reboot();
        client.put("key0", "value");
        assertThat(getWaitingFor()).isEmpty();
    }

    private String getWaitingFor() {
        return cluster.getStatus(undersized, ScriptedClient.NAMESPACE).getWaitingFor();
    }
}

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
        }
    }

    /** The undersized member takes part in group recoveries, whose log it can never fetch. */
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
    void statusNamesTheMemberOnceTheQuorumNeedsIt(boolean isPrimaryKilled) {
        assertThat(getWaitingFor()).isEmpty();

        cluster.getNode(isPrimaryKilled ? primary : backups.getLast()).kill();
        cluster.waitUntil(
                "the status names the member",
                () -> getWaitingFor().startsWith("memory or disk space on " + undersized));
        assertThat(getWaitingFor()).contains("-Xmx");

        cluster.restartWithLimits(new ResourceLimits(1 << 30, 1 << 24, 1 << 24, 1000), List.of(undersized));
        client.put("key0", "value");
        assertThat(getWaitingFor()).isEmpty();
    }

    private String getWaitingFor() {
        return cluster.getStatus(undersized, ScriptedClient.NAMESPACE).getWaitingFor();
    }
}

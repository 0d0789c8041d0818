package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Response;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NamespaceDeletionTest {
    @Test
    void waitForGrantsContinuesAcrossChangesOfTheCatalogPrimary() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        cluster.campaign(cluster.run("n1", Requests.create("orders")).getRoute().getGroupId(), 20_000);
        long startMillis = cluster.getNowMillis();

        CompletableFuture<Response> deletion = cluster.sendAdmin("n1", Requests.delete("orders"));
        for (int index = 0; index < 2; index++) {
            cluster.runForMillis(9_000);
            String primary = cluster.getStatus("n1").getCatalog().getPrimary();
            cluster.run("n1", Requests.transferPrimary("_catalog", primary.equals("n1") ? "n2" : "n1"));
        }

        ScriptedCluster.requireSuccess(cluster.await(deletion));
        assertThat(cluster.getNowMillis() - startMillis).isBetween(21_000L, 24_000L);
    }
}

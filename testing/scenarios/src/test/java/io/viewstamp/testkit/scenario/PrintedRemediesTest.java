package io.viewstamp.testkit.scenario;

import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The catalog and a namespace each lose two of three members. {@link ReleaseUpgradeTest} does this during a rolling upgrade. */
@Execution(ExecutionMode.CONCURRENT)
class PrintedRemediesTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @ParameterizedTest
    @CsvSource({"3, n1 n2 n3, n2 n3", "5, n2 n3 n4, n2 n3", "5, n3 n4 n5, n2 n3 n4"})
    void remediesRecoverTheCluster(int nodeCount, String members, String lostNodes)
            throws IOException, InterruptedException {
        ClusterOptions options =
                new ClusterOptions(nodeCount).setHttpListener(true).setLogDirectory(directory);
        try (LocalCluster cluster = LocalCluster.start(options)) {
            PrintedRemedies remedies = new PrintedRemedies(cluster);
            remedies.placeGroups(List.of(members.split(" ", -1)));

            remedies.assertRecoveryAfterLoss(List.of(lostNodes.split(" ", -1)), "n1");
        }
    }
}

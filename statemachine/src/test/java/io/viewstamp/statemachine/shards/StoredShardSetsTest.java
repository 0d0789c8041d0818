package io.viewstamp.statemachine.shards;

import static io.viewstamp.statemachine.Requests.activate;
import static io.viewstamp.statemachine.Requests.joinShardSet;
import static io.viewstamp.statemachine.Requests.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.ImportRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.StoredShardSet;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StoredShardSetsTest {
    private static final StoredShardSet STORED = StoredShardSet.newBuilder()
            .setShardSet("jobs")
            .setShardCount(8)
            .addFormerShardCounts(4)
            .setHashesKeys(true)
            .addWorkers(
                    StoredShardSet.Worker.newBuilder().setValue(toBytes("a")).addPinnedShards(7))
            .build();

    private final TestGroup group = new TestGroup(NamespaceOptions.DEFAULT);

    @BeforeEach
    void raiseFeatureLevel() {
        group.advanceTime(TestGroup.TICK_MILLIS);
    }

    @Test
    void repeatedImportSurvivesASnapshotAndLastsOneDay() throws IOException {
        group.execute(importSet(STORED));
        group.execute(importSet(STORED));
        group.execute(activate(1, 0, 0));
        group.restoreBackup();
        group.swapPrimary();

        group.advanceTime(TimeUnit.HOURS.toMillis(1));
        assertThat(exportSets()).containsExactly(STORED);
        assertThat(group.getFailureCode(joinShardSet("jobs", 4, group.openSession(60_000))))
                .isEqualTo(FailureCode.INVALID_ARGUMENT);

        group.advanceTime(TimeUnit.HOURS.toMillis(25));
        assertThat(exportSets()).isEmpty();
    }

    @Test
    void refusesInconsistentSets() {
        assertThat(group.getFailureCode(
                        importSet(STORED.toBuilder().setShardCount(7).build())))
                .isEqualTo(FailureCode.INVALID_ARGUMENT);
        group.execute(importSet(STORED));
        assertThat(group.getFailureCode(
                        importSet(STORED.toBuilder().setShardCount(9).build())))
                .isEqualTo(FailureCode.INVALID_ARGUMENT);
    }

    private List<StoredShardSet> exportSets() {
        return group.call(Request.newBuilder().setGetSettings(Empty.getDefaultInstance()))
                .getGetSettings()
                .getShardSetsList();
    }

    private static Command.Builder importSet(StoredShardSet stored) {
        return Command.newBuilder().setImportKeys(ImportRequest.newBuilder().setShardSet(stored));
    }
}

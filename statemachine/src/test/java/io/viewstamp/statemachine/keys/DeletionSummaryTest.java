package io.viewstamp.statemachine.keys;

import static io.viewstamp.statemachine.Requests.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.statemachine.format.SnapshotHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DeletionSummaryTest {
    private DeletionSummary summary = new DeletionSummary();

    @Test
    void noDeletionIsOmittedAcrossMergesAndSnapshots() {
        Random random = new Random(1);
        summary.startRecording(1);
        List<String> keysByRevision = new ArrayList<>(List.of(""));
        int compactRevision = 0;
        for (int revision = 1; revision < 10_000; revision++) {
            keysByRevision.add(Integer.toString(random.nextInt(3000)));
            addDeletion(keysByRevision.getLast(), revision, compactRevision);
            if (random.nextInt(100) == 0) {
                compactRevision = Math.max(compactRevision, revision - random.nextInt(1500));
                assertThat(restoreSnapshot().getDeletionsCount()).isLessThan(512);
            }
            String start = Integer.toString(random.nextInt(3000));
            KeyRange range = KeyRange.of(toBytes(start), toBytes(random.nextBoolean() ? "" : start + "5"));
            int expectedRevision = compactRevision;
            while (expectedRevision > 0
                    && !range.containsKey(
                            toBytes(keysByRevision.get(expectedRevision)).toByteArray())) {
                expectedRevision--;
            }
            assertThat(summary.describeRange(range, compactRevision).getMaxDeletionRevision())
                    .isGreaterThanOrEqualTo(expectedRevision);
        }
    }

    @Test
    void idlePrefixStaysExactBetweenBusyOnes() {
        summary.startRecording(1);
        addDeletion("config/a", 1, 0);
        for (int revision = 2; revision < 50_000; revision++) {
            addDeletion((revision % 2 == 0 ? "cache/" : "jobs/") + revision, revision, revision - 1);
        }
        addDeletion("config/a", 50_000, 49_999);

        KeyRange range = KeyRange.of(toBytes("config/"), toBytes("config0"));
        assertThat(summary.describeRange(range, 49_999).getMaxDeletionRevision())
                .isEqualTo(1);
    }

    private void addDeletion(String key, long revision, long compactRevision) {
        summary.addDeletion(Records.encodeAbsent(toBytes(key).toByteArray()), revision, compactRevision);
    }

    private SnapshotHeader restoreSnapshot() {
        SnapshotHeader.Builder header = SnapshotHeader.newBuilder();
        summary.captureState().accept(header);
        summary = new DeletionSummary();
        summary.restoreState(header.build());
        return header.build();
    }
}

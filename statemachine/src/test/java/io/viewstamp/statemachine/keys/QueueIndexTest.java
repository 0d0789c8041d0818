package io.viewstamp.statemachine.keys;

import static io.viewstamp.statemachine.Requests.selectRange;
import static io.viewstamp.statemachine.Requests.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.statemachine.format.Settings;
import io.viewstamp.statemachine.work.WorkBudget;
import java.util.Random;
import org.junit.jupiter.api.Test;

class QueueIndexTest {
    private final KeyStore keys = new KeyStore();

    @Test
    void queueReadsNeedNoScanAndEqualOne() {
        Random random = new Random(1);
        int indexedCount = 0;
        for (int step = 0; step < 5000; step++) {
            int firstLease = random.nextInt(200);
            boolean isDeletion = random.nextInt(10) < (step % 2000 < 1500 ? 2 : 9);
            for (int lease = firstLease + random.nextInt(3); lease >= firstLease; lease--) {
                changeKey("lock/" + lease, isDeletion, 1, step);
            }
            changeKey("lock/persistent", random.nextInt(20) > 0, 0, step);
            changeKey("lock/nested/1", random.nextInt(20) > 0, 1, step);
            if (random.nextInt(10) == 0) {
                keys.rollBack(new WorkBudget(Integer.MAX_VALUE));
            }
            keys.commit(false);
            RangeRequest.Builder request = selectRange("lock/", "lock0")
                    .setSortTarget(RangeRequest.SortTarget.CREATE_REVISION)
                    .setLimit(1)
                    .setWithCount(true)
                    .setDescending(random.nextBoolean())
                    .setMinCreateRevision(random.nextBoolean() ? 0 : keys.getRevision() - random.nextInt(300))
                    .setMaxCreateRevision(random.nextBoolean() ? 0 : keys.getRevision() - random.nextInt(300));

            RangeResponse withoutScan = readRange(request, 10);
            RangeResponse response = readRange(request, Integer.MAX_VALUE);
            // This filter passes every key, but needs a scan.
            assertThat(response).isEqualTo(readRange(request.setMinModRevision(1), Integer.MAX_VALUE));
            indexedCount += withoutScan == null ? 0 : 1;
        }
        assertThat(indexedCount).isGreaterThan(3000);
    }

    private void changeKey(String name, boolean isDeletion, long sessionId, int step) {
        byte[] key = toBytes(name).toByteArray();
        byte[] previous = keys.tree.get(key);
        if (!isDeletion) {
            keys.put(key, previous, toBytes(Integer.toString(step % 20)), sessionId);
        } else if (previous != null) {
            keys.delete(previous);
        }
    }

    private RangeResponse readRange(RangeRequest.Builder request, int maxRecordCount) {
        ResponseLimit limit = new ResponseLimit(
                Settings.newBuilder().setMaxResponseBytes(1 << 20).build());
        return new RangeRead(keys.liveReader, request.build(), limit).advance(new WorkBudget(maxRecordCount));
    }
}

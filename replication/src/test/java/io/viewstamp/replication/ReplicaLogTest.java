package io.viewstamp.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ReplicaLogTest {
    private static final int ENTRY_OVERHEAD_BYTES = 48;

    private final Random random = new Random(1);
    private final ReplicaLog log = new ReplicaLog();
    private final TreeMap<Long, byte[]> expected = new TreeMap<>();
    private long packedOpNumber;

    @Test
    void matchesAMapUnderRandomOperations() {
        for (int step = 0; step < 2_000; step++) {
            runRandomOperation();
            assertThat(log.getOpNumber() - log.getBaseOpNumber()).isEqualTo(expected.size());
            assertThat(log.getBytesAfter(log.getBaseOpNumber() - 1)).isEqualTo(Long.MAX_VALUE);
            long expectedBytes = 0;
            for (long opNumber = log.getOpNumber(); opNumber > log.getBaseOpNumber(); opNumber--) {
                byte[] entry = expected.get(opNumber);
                expectedBytes += entry.length + ENTRY_OVERHEAD_BYTES;
                assertThat(Arrays.mismatch(log.getEntry(opNumber), entry)).isEqualTo(-1);
                assertThat(log.getBytesAfter(opNumber - 1)).isEqualTo(expectedBytes);
            }
        }
    }

    private void runRandomOperation() {
        long recentOpNumber = random.nextLong(packedOpNumber, log.getOpNumber() + 1);
        switch (random.nextInt(12)) {
            case 0, 1 -> {
                log.packThrough(recentOpNumber);
                packedOpNumber = recentOpNumber;
            }
            case 2 -> {
                log.packByReferenceThrough(recentOpNumber);
                packedOpNumber = recentOpNumber;
            }
            case 3 -> {
                log.truncateAfter(recentOpNumber);
                expected.tailMap(recentOpNumber, false).clear();
            }
            case 4, 5 -> {
                long opNumber = random.nextLong(log.getBaseOpNumber(), log.getOpNumber() + 1);
                log.dropThrough(opNumber);
                packedOpNumber = Math.max(packedOpNumber, opNumber);
                expected.headMap(opNumber, true).clear();
            }
            case 6, 7 -> log.shrinkRings();
            case 8 -> {
                if (random.nextInt(10) == 0) {
                    log.reset(recentOpNumber);
                    packedOpNumber = recentOpNumber;
                    expected.clear();
                }
            }
            default -> appendEntries(random.nextInt(20) == 0 ? 200 : random.nextInt(6));
        }
    }

    private void appendEntries(int count) {
        for (int index = 0; index < count; index++) {
            byte[] entry = new byte[random.nextInt(300)];
            random.nextBytes(entry);
            log.append(entry);
            expected.put(log.getOpNumber(), entry);
        }
    }
}

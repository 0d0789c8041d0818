package io.viewstamp.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.simulator.disk.StorageWorkload.Reopened;
import io.viewstamp.storage.DataFile;
import io.viewstamp.storage.StoredGroup.Condition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Starts that leave the logs in the segments of earlier runs, and the writes and faults after them. */
class InheritedRunTest {
    private static final int RESTART_COUNT = 150;
    private static final int LARGE_LOG_SEGMENT_COUNT = 12;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("storage.seedCount", 40));
    }

    private static StorageWorkload createWorkload(long seed) throws IOException {
        StorageWorkload workload = new StorageWorkload(StorageWorkload.FIRST_INHERITING_SEED + seed, seed);
        workload.start(workload.disk.mount());
        workload.runSteps(100);
        workload.finishWrites();
        return workload;
    }

    private static List<String> listFiles(SimulatedDisk disk, String prefix) {
        return disk.listFiles().stream().filter(name -> name.startsWith(prefix)).toList();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsDurableWritesAndVerdictsAcrossManyRestarts(long seed) throws IOException {
        restartRepeatedly(createWorkload(seed), seed);
    }

    /** Only a large log lets a start inherit many runs. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsDurableWritesAndVerdictsAcrossManyRestartsWithALargeLog(long seed) throws IOException {
        StorageWorkload workload = createWorkload(seed);
        workload.addLargeGroup(LARGE_LOG_SEGMENT_COUNT);
        restartRepeatedly(workload, seed);
    }

    private static void restartRepeatedly(StorageWorkload workload, long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        for (int restart = 0; restart < RESTART_COUNT; restart++) {
            boolean keepsWatermark = runUntilFault(workload, random);
            keepsWatermark &= removeWatermarkAtRandom(workload.disk, random);
            while (random.nextInt(3) == 0) {
                keepsWatermark &= interruptStart(workload, random);
            }
            List<Reopened> allowed =
                    workload.getAllowedResults(keepsWatermark ? Condition.CURRENT : Condition.UNVERIFIED);
            assertThat(workload.restart(workload.disk.mount())).isIn(allowed);
        }
        assertThat(workload.disk.listDamagedFiles()).isEmpty();
    }

    /** Ends the process with a crash or an I/O error. Returns false if that has deleted the watermark. */
    private static boolean runUntilFault(StorageWorkload workload, SplittableRandom random) {
        if (random.nextBoolean()) {
            workload.disk.scheduleCrash(random.nextInt(20), () -> {});
        } else {
            workload.disk.scheduleFailure(random.nextInt(20));
        }
        try {
            workload.runSteps(random.nextInt(100));
        } catch (SimulatedCrash expected) {
            // The caller starts the next process.
        }
        workload.disk.cancelScheduledFaults();
        return workload.failures.isEmpty();
    }

    /** Returns false after a power loss, or after the loss of only the runtime directory. */
    private static boolean removeWatermarkAtRandom(SimulatedDisk disk, SplittableRandom random) {
        switch (random.nextInt(4)) {
            case 0 -> disk.losePower();
            case 1 -> disk.mount().delete();
            default -> {
                return true;
            }
        }
        return false;
    }

    /** Crashes during or after a start. Returns false if the power was lost then. */
    private static boolean interruptStart(StorageWorkload workload, SplittableRandom random) throws IOException {
        Mount mount = workload.disk.mount();
        workload.disk.scheduleCrash(random.nextInt(30), () -> {});
        try {
            workload.reopen(mount);
        } catch (SimulatedCrash expected) {
            // The caller starts the next process.
        }
        workload.disk.cancelScheduledFaults();
        boolean losesPower = random.nextInt(3) == 0;
        if (losesPower) {
            workload.disk.losePower();
        }
        return !losesPower;
    }

    @Test
    void startLeavesTheLogsInTheirSegmentsUntilTheGroupsRewrite() throws IOException {
        StorageWorkload workload = createWorkload(0);
        Map<String, byte[]> contents = listFiles(workload.disk, "wal-1-").stream()
                .collect(Collectors.toMap(Function.identity(), workload.disk::readFile));

        workload.restart(workload.disk.mount());
        assertThat(listFiles(workload.disk, "wal-2-")).hasSize(1);
        assertThat(listFiles(workload.disk, "wal-1-"))
                .isNotEmpty()
                .allSatisfy(name -> assertThat(workload.disk.readFile(name)).isEqualTo(contents.get(name)));

        workload.runSteps(1000);
        workload.finishWrites();
        assertThat(listFiles(workload.disk, "wal-1-")).isEmpty();
    }

    @Test
    void startsWithoutWritesDoNotAccumulateSegments() throws IOException {
        StorageWorkload workload = createWorkload(0);
        Reopened expected = workload.reopen(workload.disk.mount());
        int segmentCount = listFiles(workload.disk, "wal-").size();
        for (int restart = 0; restart < 40; restart++) {
            assertThat(workload.reopen(workload.disk.mount())).isEqualTo(expected);
            assertThat(listFiles(workload.disk, "wal-")).hasSizeLessThan(segmentCount + 10);
        }
    }

    @Test
    void startsWithAnEmptyLogKeepAtMostTwoSegments() throws IOException {
        StorageWorkload workload = new StorageWorkload(StorageWorkload.FIRST_INHERITING_SEED, 0);
        workload.start(workload.disk.mount());
        workload.finishWrites();
        for (int restart = 0; restart < 10; restart++) {
            workload.reopen(workload.disk.mount());
            assertThat(listFiles(workload.disk, "wal-")).hasSizeLessThanOrEqualTo(2);
        }
    }

    @Test
    void startsWithALargeLogInheritEightRuns() throws IOException {
        StorageWorkload workload = createWorkload(0);
        workload.addLargeGroup(LARGE_LOG_SEGMENT_COUNT);
        for (int restart = 0; restart < 8; restart++) {
            workload.reopen(workload.disk.mount());
        }
        assertThat(listFiles(workload.disk, "wal-1-")).isNotEmpty();

        workload.reopen(workload.disk.mount());
        assertThat(listFiles(workload.disk, "wal-1-")).isEmpty();
    }

    @Test
    void keepsTheFormatOfRelease030UntilInheritanceIsEnabled() throws IOException {
        StorageWorkload workload = new StorageWorkload(0, 0);
        workload.start(workload.disk.mount());
        workload.runSteps(100);
        workload.restart(workload.disk.mount());

        assertThat(listFiles(workload.disk, "wal-1-")).isEmpty();
        assertThat(ByteBuffer.wrap(workload.disk.readFile("manifest")).getInt(Integer.BYTES))
                .isEqualTo(1);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void inheritedSegmentsAreDurableAfterACopyWithoutASync(long seed) throws IOException {
        StorageWorkload workload = createWorkload(seed);
        Mount mount = workload.disk.mount();
        for (String name : listFiles(workload.disk, "wal-")) {
            byte[] content = workload.disk.readFile(name);
            mount.delete(name);
            try (DataFile file = mount.openForWriting(name)) {
                file.write(0, content, 0, content.length);
            }
        }
        workload.restart(workload.disk.mount());
        workload.disk.losePower();

        assertThat(workload.reopen(workload.disk.mount())).isIn(workload.getAllowedResults(Condition.UNVERIFIED));
    }

    @Test
    void groupThatLostItsCheckpointContinuesFromAnEmptyLog() throws IOException {
        int lossCount = 0;
        for (long seed = 0; seed < 20; seed++) {
            StorageWorkload workload = createWorkload(seed);
            listFiles(workload.disk, "checkpoint-").forEach(workload.disk::removeFile);
            lossCount += Collections.frequency(
                    workload.restart(workload.disk.mount()).conditions(), Condition.CORRUPT);
            workload.appendMetadataToAllGroups();
            workload.finishWrites();

            assertThat(workload.reopen(workload.disk.mount())).isIn(workload.getAllowedResults(Condition.CURRENT));
        }
        assertThat(lossCount).isPositive();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void damageAnywhereInAnInheritedRunIsNoTornTail(long seed) throws IOException {
        StorageWorkload workload = createWorkload(seed);
        workload.putNodeRecord("key", "acknowledged");
        workload.runAllTasks();
        workload.restart(workload.disk.mount());
        for (String name : listFiles(workload.disk, "wal-1-")) {
            workload.disk.editFile(name, content -> {
                int position = new String(content, StandardCharsets.ISO_8859_1).indexOf("acknowledged");
                if (position >= 0) {
                    content[position] ^= 1;
                }
            });
        }

        assertThat(workload.reopen(workload.disk.mount()).conditions()).allMatch(Condition.CORRUPT::equals);
    }
}

package io.viewstamp.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.simulator.disk.StorageWorkload.Reopened;
import io.viewstamp.storage.StoredGroup.Condition;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class StorageCrashTest {
    private static final int STEP_COUNT = 250;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("storage.seedCount", 6))
                .flatMap(seed -> LongStream.of(seed, StorageWorkload.FIRST_INHERITING_SEED + seed));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsDurableWritesAfterACrashAtEveryOperation(long seed) throws IOException {
        int crashCount = 0;
        while (checkCrash(seed, crashCount, true) && checkCrash(seed, crashCount, false)) {
            crashCount++;
        }
        assertThat(crashCount).isGreaterThan(100);
    }

    private static boolean checkCrash(long seed, int skippedCount, boolean powerLoss) throws IOException {
        StorageWorkload workload = new StorageWorkload(seed, skippedCount);
        Mount mount = workload.disk.mount();
        workload.disk.scheduleCrash(skippedCount, () -> {});
        try {
            workload.start(mount);
            workload.runSteps(STEP_COUNT);
            assertThat(workload.failures).isEmpty();
            return false;
        } catch (SimulatedCrash expected) {
            if (powerLoss) {
                workload.disk.losePower();
            }
            checkRestarts(workload, powerLoss ? Condition.UNVERIFIED : Condition.CURRENT);
            return true;
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void stopsAfterAnErrorAtEveryOperation(long seed) throws IOException {
        for (int skippedCount = 0; skippedCount < 100; skippedCount++) {
            StorageWorkload workload = new StorageWorkload(seed, skippedCount);
            workload.start(workload.disk.mount());
            workload.disk.scheduleFailure(skippedCount);
            workload.runSteps(STEP_COUNT);
            assertThat(workload.failures).hasSize(1);
            checkRestarts(workload, Condition.UNVERIFIED);
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void opensOnceAFullDiskHasSpace(long seed) throws IOException {
        StorageWorkload workload = createFinishedWorkload(seed);
        Mount mount = workload.disk.mount();
        workload.disk.setFull(true);
        assertThatThrownBy(() -> workload.reopen(mount)).hasMessageContaining("No space");
        workload.disk.setFull(false);
        assertThat(workload.reopen(mount).state()).isIn(workload.getAllowedStates());
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void opensAfterAPartialCheckpointHasFilledTheDisk(long seed) throws IOException {
        StorageWorkload workload = createFinishedWorkload(seed);
        workload.disk.setCapacityBytes(workload.disk.getUsedBytes() + 100_000);
        workload.writeUnnamedCheckpoint(200_000);
        assertThat(workload.failures).singleElement().asString().contains("No space");
        assertOpensWithoutFreeSpace(workload);
    }

    @Test
    void opensAfterSpareSegmentsHaveFilledTheDisk() throws IOException {
        StorageWorkload workload = new StorageWorkload(0, 0);
        workload.start(workload.disk.mount());
        workload.createSpareSegments();
        assertOpensWithoutFreeSpace(workload);
    }

    private static void assertOpensWithoutFreeSpace(StorageWorkload workload) throws IOException {
        workload.disk.setCapacityBytes(workload.disk.getUsedBytes());
        assertThat(workload.reopen(workload.disk.mount()).state()).isIn(workload.getAllowedStates());
    }

    /** The failed start has freed space, and the power loss changes which of the last frames the next start replays. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsDurableWritesAfterACrashAFailedStartAndAPowerLoss(long seed) throws IOException {
        for (int skippedCount = 0; ; skippedCount++) {
            StorageWorkload workload = new StorageWorkload(seed, skippedCount);
            workload.start(workload.disk.mount());
            workload.disk.scheduleCrash(skippedCount, () -> {});
            try {
                workload.runSteps(STEP_COUNT);
                return;
            } catch (SimulatedCrash expected) {
                workload.disk.setFull(true);
                assertThatThrownBy(() -> workload.reopen(workload.disk.mount())).hasMessageContaining("No space");
                workload.disk.setFull(false);
                workload.disk.losePower();
                checkRestarts(workload, Condition.UNVERIFIED);
            }
        }
    }

    @Test
    void unreadableLastFrameIsNoTornTail() throws IOException {
        StorageWorkload workload = new StorageWorkload(0, 0);
        workload.start(workload.disk.mount());
        workload.createSpareSegments();
        workload.putNodeRecord("key", "acknowledged");
        workload.runAllTasks();
        workload.disk.losePower();
        for (String name : workload.disk.listFiles()) {
            workload.disk.editFile(name, content -> {
                int position = new String(content, StandardCharsets.ISO_8859_1).indexOf("acknowledged");
                if (position >= 0) {
                    workload.disk.markUnreadable(name, position);
                }
            });
        }
        assertThat(workload.reopen(workload.disk.mount()).conditions()).containsExactly(Condition.CORRUPT);
    }

    /** What a start returns is a prefix of the writes, and is durable although it may come from the page cache. */
    private static void checkRestarts(StorageWorkload workload, Condition expected) throws IOException {
        Reopened first = workload.reopen(workload.disk.mount());
        assertThat(first.state()).isIn(workload.getAllowedStates());
        assertThat(first.conditions()).allMatch(expected::equals);
        long checkpointCount = first.state().groups().values().stream()
                .filter(group -> group.checkpointOpNumber() > 0)
                .count();
        assertThat(workload.disk.listFiles())
                .filteredOn(name -> name.startsWith("checkpoint-"))
                .hasSize((int) checkpointCount);
        workload.disk.losePower();
        assertThat(workload.reopen(workload.disk.mount()).state()).isEqualTo(first.state());
        assertThat(workload.disk.listDamagedFiles()).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void reportsEveryDamagedSectorAndMissingFileThatMatters(long seed) throws IOException {
        SimulatedDisk original = createFinishedWorkload(seed).disk;
        int lossCount = 0;
        for (String name : original.listFiles()) {
            lossCount += checkDamage(seed, disk -> disk.removeFile(name));
            for (int position = 9; position < original.getSizeBytes(name); position += 64) {
                int damagedPosition = position;
                lossCount += checkDamage(seed, disk -> disk.flipBit(name, damagedPosition));
                lossCount += checkDamage(seed, disk -> disk.markUnreadable(name, damagedPosition));
                lossCount += checkDamage(seed, disk -> disk.truncateFile(name, damagedPosition));
            }
        }
        assertThat(lossCount).isGreaterThan(10);
    }

    /** Without a watermark, each group is intact, corrupt or absent. Returns 1 if state was lost. */
    private static int checkDamage(long seed, Consumer<SimulatedDisk> damage) throws IOException {
        StorageWorkload workload = createFinishedWorkload(seed);
        StorageWorkload.State expected = workload.getAllowedStates().getFirst();
        workload.disk.losePower();
        damage.accept(workload.disk);
        Reopened reopened = workload.reopen(workload.disk.mount());
        int index = 0;
        for (var group : reopened.state().groups().entrySet()) {
            if (reopened.conditions().get(index++) == Condition.CORRUPT) {
                assertThat(group.getValue().entries()).isEmpty();
                assertThat(group.getValue().checkpointOpNumber()).isZero();
            } else {
                assertThat(group.getValue()).isEqualTo(expected.groups().get(group.getKey()));
            }
        }
        assertThat(workload.reopen(workload.disk.mount())).isEqualTo(reopened);
        return reopened.state().equals(expected) ? 0 : 1;
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsAVerdictAfterACrashAtEveryOperationOfTheStart(long seed) throws IOException {
        for (Condition expected : new Condition[] {Condition.UNVERIFIED, Condition.STALE, Condition.CORRUPT}) {
            boolean crashed = true;
            for (int skippedCount = 0; crashed; skippedCount++) {
                StorageWorkload workload = createWorkloadInCondition(seed, expected);
                Mount mount = workload.disk.mount();
                workload.disk.scheduleCrash(skippedCount, () -> {});
                try {
                    workload.reopen(mount);
                    crashed = false;
                } catch (SimulatedCrash e) {
                    // The stale verdict depends on the watermark until the start has recorded it.
                    if (expected != Condition.STALE && skippedCount % 2 == seed % 2) {
                        workload.disk.losePower();
                    }
                }
                Reopened reopened = workload.reopen(workload.disk.mount());
                assertThat(reopened.conditions()).isNotEmpty().allMatch(expected::equals);
                assertThat(workload.disk.listDamagedFiles().isEmpty()).isEqualTo(expected != Condition.CORRUPT);
                workload.disk.losePower();
                assertThat(workload.reopen(workload.disk.mount())).isEqualTo(reopened);
            }
        }
    }

    private static StorageWorkload createWorkloadInCondition(long seed, Condition condition) throws IOException {
        StorageWorkload workload = createFinishedWorkload(seed);
        SimulatedDisk disk = workload.disk;
        switch (condition) {
            case CURRENT -> {}
            case UNVERIFIED -> disk.losePower();
            case STALE -> {
                SimulatedDisk.Backup backup = disk.createBackup();
                workload.finishWrites();
                if (seed % 2 == 0) {
                    workload.reopen(disk.mount());
                }
                disk.restoreBackup(backup);
            }
            case CORRUPT ->
                disk.listFiles().stream()
                        .filter(name -> name.startsWith("wal-"))
                        .forEach(name -> disk.flipBit(name, 0));
        }
        return workload;
    }

    private static StorageWorkload createFinishedWorkload(long seed) throws IOException {
        StorageWorkload workload = new StorageWorkload(seed, seed);
        workload.start(workload.disk.mount());
        workload.runSteps(STEP_COUNT);
        if (seed >= StorageWorkload.FIRST_INHERITING_SEED) {
            workload.finishWrites();
            workload.restart(workload.disk.mount());
            workload.runSteps(STEP_COUNT / 25);
        }
        workload.finishWrites();
        assertThat(workload.failures).isEmpty();
        return workload;
    }
}

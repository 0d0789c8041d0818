package io.viewstamp.storage;

import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * What a {@link Storage} needs from the process. Each executor runs its tasks one at a time, in order, and never
 * within {@code execute}.
 *
 * @param walExecutor writes and syncs the WAL
 * @param backgroundExecutor reads and writes checkpoints, and prepares and reclaims WAL segments
 * @param random used only while the storage is being opened; seeded differently in each process
 * @param nanoSleeper blocks the WAL executor for up to the given time
 */
public record StorageEnvironment(
        DataDirectory directory,
        WatermarkStore watermarkStore,
        Executor walExecutor,
        Executor backgroundExecutor,
        LongSupplier nanoClock,
        RandomGenerator random,
        LongConsumer nanoSleeper) {

    /** An environment in which no sync waits for more records. */
    public StorageEnvironment(
            DataDirectory directory,
            WatermarkStore watermarkStore,
            Executor walExecutor,
            Executor backgroundExecutor,
            LongSupplier nanoClock,
            RandomGenerator random) {
        this(directory, watermarkStore, walExecutor, backgroundExecutor, nanoClock, random, _ -> {});
    }

    StorageEnvironment withDirectory(DataDirectory replacement) {
        return new StorageEnvironment(
                replacement, watermarkStore, walExecutor, backgroundExecutor, nanoClock, random, nanoSleeper);
    }
}

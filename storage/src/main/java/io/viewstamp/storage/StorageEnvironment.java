package io.viewstamp.storage;

import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * What a {@link Storage} needs from the process. The first two executors run their tasks one at a time, in order, and never
 * within {@code execute}.
 *
 * @param walExecutor writes and syncs the WAL
 * @param backgroundExecutor reads and writes checkpoints, and prepares and reclaims WAL segments
 * @param random used only while the storage is being opened; seeded differently in each process
 * @param nanoSleeper blocks the WAL executor for up to the given time
 * @param openingExecutor reads files while the storage is being opened, concurrently or within {@code execute}
 */
public record StorageEnvironment(
        DataDirectory directory,
        WatermarkStore watermarkStore,
        Executor walExecutor,
        Executor backgroundExecutor,
        LongSupplier nanoClock,
        RandomGenerator random,
        LongConsumer nanoSleeper,
        Executor openingExecutor) {

    /** An environment in which no sync waits for more records, and the opening uses only its caller's thread. */
    public StorageEnvironment(
            DataDirectory directory,
            WatermarkStore watermarkStore,
            Executor walExecutor,
            Executor backgroundExecutor,
            LongSupplier nanoClock,
            RandomGenerator random) {
        this(directory, watermarkStore, walExecutor, backgroundExecutor, nanoClock, random, _ -> {}, Runnable::run);
    }

    StorageEnvironment withDirectory(DataDirectory replacement) {
        return new StorageEnvironment(
                replacement,
                watermarkStore,
                walExecutor,
                backgroundExecutor,
                nanoClock,
                random,
                nanoSleeper,
                openingExecutor);
    }
}

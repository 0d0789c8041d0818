package io.viewstamp.testkit.promises;

import io.viewstamp.testkit.promises.Event.Item;
import io.viewstamp.testkit.promises.Event.ReadKind;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads and writes of few contended keys, and pipelined inserts. One instance belongs to one thread. */
final class KeyWorkload {
    static final String REGISTERS = RecordingNamespace.DATA + "register/";

    private static final String PAIR = RecordingNamespace.DATA + "pair/";
    private static final List<String> PAIR_KEYS = List.of(PAIR + "a", PAIR + "b");
    private static final String DELETABLE_KEY = RecordingNamespace.DATA + "deletable";
    private static final int REGISTER_COUNT = 8;
    private static final int MAX_PIPELINE_DEPTH = 16;

    /** 80 values of 64 KiB exceed one response, so that list must page. */
    private static final int LARGE_KEY_COUNT = 80;

    /** The short timeouts expire during failovers and produce unknown outcomes; the long ones retry across them. */
    private static final List<Duration> TIMEOUTS =
            Stream.of(20, 200, 1000, 4000).map(Duration::ofMillis).toList();

    private final RecordingNamespace namespace;
    private long pastRevision;

    KeyWorkload(RecordingNamespace namespace) {
        this.namespace = namespace;
    }

    void runStep(Random random) {
        Duration timeout = chooseTimeout(random);
        String register = chooseRegister(random);
        switch (random.nextInt(12)) {
            case 0 -> namespace.putKey(register, null, timeout).join();
            case 1, 2 -> {
                List<Item> items = namespace.readKey(register, timeout).items();
                long expectedRevision = items.isEmpty() ? 0 : items.getFirst().modRevision();
                namespace.compareAndSet(register, expectedRevision, timeout).join();
            }
            case 3 -> sendPipeline(random);
            case 4 -> namespace.putAtomically(PAIR_KEYS, timeout).join();
            case 5 -> namespace.readAtomically(PAIR, PAIR_KEYS, timeout);
            case 6 -> pastRevision = namespace.readPages(REGISTERS, timeout).revision();
            case 7 -> {
                if (pastRevision > 0) {
                    namespace.readAtRevision(REGISTERS, pastRevision, timeout);
                }
            }
            case 8 -> {
                (random.nextBoolean()
                                ? namespace.putKey(DELETABLE_KEY, null, timeout)
                                : namespace.deleteKey(DELETABLE_KEY, TIMEOUTS.getLast()))
                        .join();
                namespace.readKey(DELETABLE_KEY, timeout);
            }
            default -> namespace.readKey(register, timeout);
        }
        Workers.sleepMillis(random.nextInt(10));
    }

    /** Overwrites a large key, so that a concurrent list has changes between its pages. */
    void writeLargeKey(Random random) {
        namespace
                .putKey(
                        RecordingNamespace.LARGE_KEYS + (100 + random.nextInt(LARGE_KEY_COUNT)),
                        null,
                        chooseTimeout(random))
                .join();
        Workers.sleepMillis(random.nextInt(60));
    }

    void listLargeKeys(Random random) {
        namespace.listKeys(ReadKind.PAGED, RecordingNamespace.LARGE_KEYS, TIMEOUTS.getLast());
        Workers.sleepMillis(random.nextInt(2000));
    }

    private void sendPipeline(Random random) {
        CompletableFuture.allOf(IntStream.rangeClosed(0, random.nextInt(MAX_PIPELINE_DEPTH))
                        .mapToObj(_ -> namespace.insertKey(chooseTimeout(random)))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }

    private static String chooseRegister(Random random) {
        return REGISTERS + random.nextInt(1 + random.nextInt(REGISTER_COUNT));
    }

    private static Duration chooseTimeout(Random random) {
        return TIMEOUTS.get(random.nextInt(TIMEOUTS.size()));
    }
}

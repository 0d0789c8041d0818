package io.viewstamp.testkit.bench;

import io.viewstamp.testkit.cluster.TemporaryDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the core that handles the interrupts of a disk with one queue. The servers' syncs take a quarter of its time,
 * and a generator's event loop that runs there falls behind by hundreds of milliseconds.
 */
final class DiskInterrupts {
    private static final Path INTERRUPT_TABLE = Path.of("/proc/interrupts");
    private static final int SYNC_COUNT = 100;

    private DiskInterrupts() {}

    /** Syncs a file on the servers' disk, and returns the core that has handled most device interrupts meanwhile. */
    static Optional<Integer> findCore() throws IOException {
        if (!Files.isReadable(INTERRUPT_TABLE)) {
            return Optional.empty();
        }
        List<String> before = Files.readAllLines(INTERRUPT_TABLE);
        try (TemporaryDirectory directory = new TemporaryDirectory(Path.of("/var/tmp"))) {
            for (int count = 0; count < SYNC_COUNT; count++) {
                Files.write(
                        directory.getPath().resolve("probe"),
                        new byte[1],
                        StandardOpenOption.CREATE,
                        StandardOpenOption.DSYNC);
            }
        }
        return findMajorityCore(before, Files.readAllLines(INTERRUPT_TABLE));
    }

    static Optional<Integer> findMajorityCore(List<String> tableBefore, List<String> tableAfter) {
        Map<Integer, Long> counts = countByCore(tableAfter);
        countByCore(tableBefore).forEach((core, count) -> counts.merge(core, -count, Long::sum));
        long totalCount = counts.values().stream().reduce(0L, Long::sum);
        return counts.entrySet().stream()
                .filter(entry -> 2 * entry.getValue() > totalCount)
                .map(Map.Entry::getKey)
                .findAny();
    }

    /** The header names the cores, and the line of a device begins with a number. */
    private static Map<Integer, Long> countByCore(List<String> table) {
        Map<Integer, Long> counts = new HashMap<>();
        for (String line : table) {
            String[] fields = line.strip().split(" +", -1);
            if (fields[0].matches("[0-9]+:")) {
                String[] cores = table.getFirst().replace("CPU", "").strip().split(" +", -1);
                for (int index = 0; index < cores.length; index++) {
                    counts.merge(Integer.valueOf(cores[index]), Long.valueOf(fields[index + 1]), Long::sum);
                }
            }
        }
        return counts;
    }
}

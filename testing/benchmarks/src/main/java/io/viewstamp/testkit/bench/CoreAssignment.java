package io.viewstamp.testkit.bench;

import io.viewstamp.testkit.load.LoadSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Splits the machine's cores between servers and generators. Both lists are empty if nothing is pinned. */
public record CoreAssignment(List<List<Integer>> coresByNode, List<Integer> generatorCores) {
    private static final String ALLOWED_CORES_FIELD = "Cpus_allowed_list:";
    private static final int MIN_GENERATOR_CORE_COUNT = 4;

    /** A loop with separate clients is saturated at about twice this rate. */
    private static final int OPS_PER_SECOND_PER_LOOP = 10_000;

    /** Gives the servers {@code serverCoreCount} cores, or half of {@code cores} if that would exceed two thirds. */
    public static CoreAssignment assignCores(List<Integer> cores, int nodeCount, int serverCoreCount) {
        int coresPerNode = (serverCoreCount <= cores.size() * 2 / 3 ? serverCoreCount : cores.size() / 2) / nodeCount;
        if (coresPerNode == 0) {
            return new CoreAssignment(List.of(), List.of());
        }
        return new CoreAssignment(
                IntStream.range(0, nodeCount)
                        .mapToObj(node -> cores.subList(node * coresPerNode, (node + 1) * coresPerNode))
                        .toList(),
                cores.subList(nodeCount * coresPerNode, cores.size()));
    }

    /** Splits the cores of this process, and keeps pinned generators off the one that handles the disk's interrupts. */
    static CoreAssignment assignAllowedCores(int nodeCount, int serverCoreCount) throws IOException {
        CoreAssignment cores = assignCores(listAllowedCores(), nodeCount, serverCoreCount);
        return cores.isPinned()
                ? DiskInterrupts.findCore().map(cores::excludeGeneratorCore).orElse(cores)
                : cores;
    }

    public static List<Integer> listAllowedCores() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(ALLOWED_CORES_FIELD))
                .flatMap(line -> parseCpuList(
                        line.substring(ALLOWED_CORES_FIELD.length()).strip())
                        .stream())
                .toList();
    }

    static List<Integer> parseCpuList(String cpuList) {
        return Arrays.stream(cpuList.split(",", -1))
                .map(range -> range.split("-", -1))
                .flatMap(ends -> IntStream.rangeClosed(
                                Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                        .boxed())
                .toList();
    }

    /** Takes {@code core} from the generators, unless they have few. */
    CoreAssignment excludeGeneratorCore(int core) {
        List<Integer> remaining =
                generatorCores.stream().filter(other -> other != core).toList();
        return remaining.size() < MIN_GENERATOR_CORE_COUNT ? this : new CoreAssignment(coresByNode, remaining);
    }

    int countServerCores() {
        return coresByNode.stream().mapToInt(List::size).sum();
    }

    public boolean isPinned() {
        return !generatorCores.isEmpty();
    }

    /** Pins the generators. If the rate allows it, a fifth of their cores is left to the kernel and the collector. */
    public LoadSettings pinGenerators(LoadSettings settings) {
        long neededLoopCount = Math.round(settings.workload().opsPerSecond() / OPS_PER_SECOND_PER_LOOP);
        return settings.withCores(
                generatorCores, Math.clamp(neededLoopCount, generatorCores.size() * 4 / 5, generatorCores.size()));
    }
}

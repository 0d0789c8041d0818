package io.viewstamp.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class DirectWriteTest {
    private static final int BLOCK_BYTES = 4096;

    @TempDir
    Path path;

    private static long readResidentBytes() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("VmRSS:"))
                .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void writesOfGrowingSizeLeakNoNativeMemory() throws IOException {
        int writeCount = 256;
        byte[] source = new byte[1 + 2 * writeCount * BLOCK_BYTES];
        new Random(1).nextBytes(source);
        long initialBytes = readResidentBytes();
        try (DataFile file = new LocalDataDirectory(path).openForBlockWriting("segment")) {
            // 384 MiB in all. The smaller write finds the buffer of the larger one in the cache of the JDK.
            for (int blockCount = 1; blockCount <= writeCount; blockCount++) {
                file.write(0, source, 1, blockCount * BLOCK_BYTES);
                file.write(0, source, 1, 2 * blockCount * BLOCK_BYTES);
            }
        }
        assertThat(readResidentBytes() - initialBytes).isLessThan(64L << 20);
        assertThat(Files.readAllBytes(path.resolve("segment"))).isEqualTo(Arrays.copyOfRange(source, 1, source.length));
    }
}

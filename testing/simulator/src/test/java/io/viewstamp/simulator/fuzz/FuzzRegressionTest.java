package io.viewstamp.simulator.fuzz;

import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.viewstamp.client.internal.admin.BackupFileFuzzer;
import io.viewstamp.server.netty.FrameDecoderFuzzer;
import io.viewstamp.storage.DataDirectoryFuzzer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.function.ThrowingConsumer;

/** Runs each fuzz target on the inputs that once made it fail, and on seeded random inputs. See bin/fuzz. */
class FuzzRegressionTest {
    private static final Path INPUT_DIRECTORY = Path.of("src/test/resources/fuzz");
    private static final int MAX_INPUT_BYTES = 1_024;

    private record Target(String name, ThrowingConsumer<byte[]> method, int randomInputCount) {}

    private static final List<Target> TARGETS = List.of(
            new Target("FrameDecoder", FrameDecoderFuzzer::fuzzerTestOneInput, 1_000),
            new Target("ReplicationMessage", ReplicationMessageFuzzer::fuzzerTestOneInput, 10_000),
            new Target("RequestCodec", RequestCodecFuzzer::fuzzerTestOneInput, 2_000),
            new Target("ClientRequest", ClientRequestFuzzer::fuzzerTestOneInput, 1_000),
            new Target("ClientConnection", ClientConnectionFuzzer::fuzzerTestOneInput, 20),
            new Target("ControlMessage", ControlMessageFuzzer::fuzzerTestOneInput, 20),
            new Target("Snapshot", SnapshotFuzzer::fuzzerTestOneInput, 1_000),
            new Target("DataDirectory", DataDirectoryFuzzer::fuzzerTestOneInput, 1_000),
            new Target("BackupFile", BackupFileFuzzer::fuzzerTestOneInput, 300));

    @TestFactory
    List<DynamicTest> targetsAcceptStoredInputs() throws IOException {
        List<DynamicTest> tests = new ArrayList<>();
        for (Target target : TARGETS) {
            Path directory = INPUT_DIRECTORY.resolve(target.name());
            if (Files.isDirectory(directory)) {
                try (Stream<Path> files = Files.list(directory)) {
                    files.sorted()
                            .forEach(file -> tests.add(dynamicTest(
                                    file.toString(), () -> runInput(target, Files.readAllBytes(file), file))));
                }
            }
        }
        return tests;
    }

    @TestFactory
    Stream<DynamicTest> targetsAcceptRandomInputs() {
        return TARGETS.stream()
                .map(target -> dynamicTest(target.name(), () -> {
                    for (int seed = 0; seed < target.randomInputCount(); seed++) {
                        SplittableRandom random = new SplittableRandom(seed);
                        byte[] data = new byte[random.nextInt(MAX_INPUT_BYTES)];
                        random.nextBytes(data);
                        runInput(target, data, "seed=" + seed);
                    }
                }));
    }

    private static void runInput(Target target, byte[] data, Object origin) {
        try {
            target.method().accept(data);
        } catch (Throwable failure) {
            throw new AssertionError("target " + target.name() + " fails on " + origin, failure);
        }
    }
}

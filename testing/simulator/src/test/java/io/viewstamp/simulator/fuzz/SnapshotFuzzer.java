package io.viewstamp.simulator.fuzz;

import io.viewstamp.statemachine.serving.NamespaceService;
import java.io.IOException;
import java.util.Arrays;

/** Damages the snapshot of a generated namespace. It must load and be writable again, or give an IOException. */
public final class SnapshotFuzzer {
    private SnapshotFuzzer() {}

    public static void fuzzerTestOneInput(byte[] data) throws IOException {
        FuzzInput input = new FuzzInput(data);
        FuzzInput damage = new FuzzInput(input.readRawBytes());
        FuzzedNamespace namespace = new FuzzedNamespace(input);
        while (input.hasRemaining()) {
            namespace.runStep(input);
        }
        namespace.advanceTime(1);
        byte[] snapshot = namespace.replaceBackupWithSnapshot();
        for (int remaining = 1 + damage.readIndex(4); remaining > 0; remaining--) {
            int index = (damage.readIndex(256) << 8 | damage.readIndex(256)) % snapshot.length;
            if (damage.readIndex(16) == 1) {
                snapshot = Arrays.copyOf(snapshot, index + 1);
            }
            for (int end = Math.min(snapshot.length, index + 1 + damage.readIndex(8) / 7 * 5); index < end; index++) {
                snapshot[index] = (byte) damage.readIndex(256);
            }
        }
        NamespaceService restored;
        try {
            restored = namespace.restoreService(snapshot);
        } catch (IOException rejection) {
            return;
        }
        FuzzedNamespace.serializeState(restored);
    }
}

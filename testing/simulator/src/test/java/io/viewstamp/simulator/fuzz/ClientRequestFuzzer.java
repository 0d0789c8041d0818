package io.viewstamp.simulator.fuzz;

import java.io.IOException;

/** No sequence of client requests throws in a replica, makes replicas diverge, or leaves an unreadable snapshot. */
public final class ClientRequestFuzzer {
    private ClientRequestFuzzer() {}

    public static void fuzzerTestOneInput(byte[] data) throws IOException {
        FuzzInput input = new FuzzInput(data);
        FuzzedNamespace namespace = new FuzzedNamespace(input);
        while (input.hasRemaining()) {
            namespace.runStep(input);
        }
        namespace.advanceTime(2);
        namespace.replaceBackupWithSnapshot();
    }
}

package io.viewstamp.simulator.fuzz;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.Request;

/** Sends a handshake, then namespace requests, administrative requests and garbage, to a simulated node. */
public final class ClientConnectionFuzzer {
    private ClientConnectionFuzzer() {}

    public static void fuzzerTestOneInput(byte[] data) {
        FuzzInput input = new FuzzInput(data);
        FuzzedCluster.runSteps(input, cluster -> {
            if (!cluster.isConnected()) {
                Hello.Builder hello = Hello.newBuilder().setProtocolVersion(Limits.PROTOCOL_VERSION);
                cluster.connect(
                        switch (input.readIndex(16)) {
                            case 1 -> input.readRawBytes();
                            case 2 -> input.readMessage(hello).build().toByteArray();
                            default -> hello.build().toByteArray();
                        });
            }
            Request.Builder request = Request.newBuilder().setId(1 + input.readIndex(256));
            cluster.sendFrame(
                    switch (input.readIndex(16)) {
                        case 1 -> input.readRawBytes();
                        case 2 -> input.readMessage(request).build().toByteArray();
                        case 3, 4, 5, 6 ->
                            input.readMessage(request).setGroupId(1).build().toByteArray();
                        default ->
                            request.setAdmin(input.readMessage(AdminRequest.newBuilder()))
                                    .build()
                                    .toByteArray();
                    });
        });
    }
}

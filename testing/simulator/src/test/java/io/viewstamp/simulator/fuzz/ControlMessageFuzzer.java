package io.viewstamp.simulator.fuzz;

import com.google.protobuf.ByteString;
import io.viewstamp.management.transport.Codec;
import io.viewstamp.management.wire.Envelope;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.PeerHello;
import io.viewstamp.server.control.rpc.ControlProto.ControlMessage;
import java.nio.ByteBuffer;

/** Sends gossip, calls between control planes and garbage to a simulated node, as its peer n4. */
public final class ControlMessageFuzzer {
    private static final Hello HELLO = Hello.newBuilder()
            .setProtocolVersion(Limits.PROTOCOL_VERSION)
            .setFeatureLevel(FeatureLevel.CURRENT)
            .setPeer(PeerHello.newBuilder().setNodeName("n4").setAdvertisedAddress("n4:7000"))
            .build();

    private ControlMessageFuzzer() {}

    public static void fuzzerTestOneInput(byte[] data) {
        FuzzInput input = new FuzzInput(data);
        FuzzedCluster.runSteps(input, cluster -> {
            if (!cluster.isConnected()) {
                cluster.connect(HELLO.toByteArray());
            }
            if (input.readIndex(16) == 1) {
                cluster.sendFrame(input.readRawBytes());
                return;
            }
            ControlMessage.Builder message = ControlMessage.newBuilder();
            if (input.readBoolean()) {
                input.readMessage(message);
            } else {
                Envelope gossip = input.readMessage(Envelope.newBuilder())
                        .clearClusterId()
                        .build();
                message.setGossip(ByteString.copyFrom(Codec.encode(gossip)));
            }
            byte[] bytes = message.setFormatVersion(1).clearClusterId().build().toByteArray();
            cluster.sendFrame(ByteBuffer.allocate(Long.BYTES + bytes.length)
                    .putLong(0)
                    .put(bytes)
                    .array());
        });
    }
}

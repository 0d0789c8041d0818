package io.viewstamp.server.hosting;

import io.viewstamp.server.transport.Loop;
import io.viewstamp.server.transport.ReadRoundReply;
import io.viewstamp.server.transport.ServingMessage;
import io.viewstamp.server.transport.Transport;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** Both ends of the {@link PeerReadRounds} of one loop. Their messages carry the requesting loop's index as the group id. */
final class SharedReadRounds {
    private final Loop loop;
    private final Transport transport;
    private final AtomicLong metadataVersion;
    private final Map<String, PeerReadRounds> roundsByPeer = new LinkedHashMap<>();

    /** @param metadataVersion shared by the node's loops; its initial value is random, and so identifies this run */
    SharedReadRounds(Loop loop, Transport transport, AtomicLong metadataVersion) {
        this.loop = loop;
        this.transport = transport;
        this.metadataVersion = metadataVersion;
    }

    PeerReadRounds getPeerRounds(String node) {
        return roundsByPeer.computeIfAbsent(
                node,
                _ -> new PeerReadRounds(
                        loop.getRandom().nextLong(Long.MAX_VALUE / 2),
                        loop::defer,
                        round -> transport.sendServingMessageIfSupported(
                                loop,
                                node,
                                loop.getIndex(),
                                ServingMessage.newBuilder().setReadRound(round).build())));
    }

    /** Revokes every view confirmation that this node's replicas have sent. */
    void revokeConfirmations() {
        metadataVersion.incrementAndGet();
    }

    void onRequest(String sender, long senderLoopIndex, long round) {
        ReadRoundReply.Builder reply =
                ReadRoundReply.newBuilder().setRound(round).setMetadataVersion(metadataVersion.get());
        transport.sendServingMessageIfSupported(
                loop,
                sender,
                senderLoopIndex,
                ServingMessage.newBuilder().setReadRoundReply(reply).build());
    }

    void onReply(String sender, ReadRoundReply reply) {
        getPeerRounds(sender).onReply(reply.getRound(), reply.getMetadataVersion());
    }

    void tick() {
        roundsByPeer.values().forEach(PeerReadRounds::tick);
    }
}

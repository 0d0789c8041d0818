package io.viewstamp.simulator.runtime;

import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.HelloReply;
import io.viewstamp.protocol.PeerHello;
import io.viewstamp.replication.Message;
import io.viewstamp.replication.MessageCodec;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * Filters a connection of a node that stands for the first release. Neither end learns of the other's feature level, so
 * both must behave as at level 1. The node still runs the current code, which would decode any message.
 */
final class InitialReleaseFilter {
    private boolean carriesReplication;

    /** Rewrites the first frame of either end. */
    byte[] removeFeatureLevel(byte[] frame, boolean fromInitiator) {
        try {
            if (!fromInitiator) {
                return HelloReply.parseFrom(frame).toBuilder()
                        .clearFeatureLevel()
                        .build()
                        .toByteArray();
            }
            Hello hello = Hello.parseFrom(frame);
            carriesReplication = hello.hasPeer() && hello.getPeer().getPurpose() != PeerHello.Purpose.CONTROL;
            Hello.Builder filtered = hello.toBuilder().clearFeatureLevel();
            if (hello.hasPeer()) {
                filtered.getPeerBuilder().clearRunId().clearWitnessRequest();
            }
            return filtered.build().toByteArray();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the type of the message in a later frame if the first release cannot decode it, or else null. */
    @Nullable
    String findUnknownType(byte[] frame) {
        if (!carriesReplication || frame.length <= Long.BYTES) {
            return null;
        }
        if (frame[Long.BYTES] < 0) {
            return "ServingMessage";
        }
        try {
            Message message = MessageCodec.decode(
                            new DataInputStream(new ByteArrayInputStream(frame, Long.BYTES, frame.length - Long.BYTES)))
                    .message();
            return message instanceof Message.GetCommitNumber
                            || message instanceof Message.CommitNumber
                            || message instanceof Message.GetLogDigest
                            || message instanceof Message.LogDigest
                    ? message.getClass().getSimpleName()
                    : null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

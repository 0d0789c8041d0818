package io.viewstamp.server.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.viewstamp.replication.Envelope;
import io.viewstamp.replication.Message;
import io.viewstamp.server.transport.wire.WireEnvelope;
import io.viewstamp.server.transport.wire.WirePrepare;
import io.viewstamp.server.transport.wire.WirePrepareOk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Encodes the messages of normal operation as protobuf. Its first byte is never 0, unlike the flat encoding's. */
final class ProtobufCodec {
    private ProtobufCodec() {}

    /** Returns false for a message that has only the flat encoding. */
    static boolean tryEncode(Envelope envelope, ByteBuf output) throws IOException {
        WireEnvelope.Builder builder = WireEnvelope.newBuilder()
                .setEpoch(envelope.epoch())
                .setView(envelope.view())
                .setIncarnation(envelope.incarnation());
        switch (envelope.message()) {
            case Message.Prepare prepare -> {
                WirePrepare.Builder wire = WirePrepare.newBuilder()
                        .setFirstOpNumber(prepare.firstOpNumber())
                        .setCommitNumber(prepare.commitNumber());
                for (byte[] entry : prepare.entries()) {
                    wire.addEntries(UnsafeByteOperations.unsafeWrap(entry));
                }
                builder.setPrepare(wire);
            }
            case Message.PrepareOk ok ->
                builder.setPrepareOk(WirePrepareOk.newBuilder()
                        .setDurableOpNumber(ok.durableOpNumber())
                        .setReceivedOpNumber(ok.receivedOpNumber())
                        .setCommitNumber(ok.commitNumber())
                        .setResend(ok.resend()));
            case Message.ConfirmView request -> builder.setConfirmView(request.round());
            case Message.ConfirmViewOk ok -> builder.setConfirmViewOk(ok.round());
            default -> {
                return false;
            }
        }
        WireEnvelope wire = builder.build();
        int length = wire.getSerializedSize();
        output.ensureWritable(length);
        wire.writeTo(
                CodedOutputStream.newInstance(output.array(), output.arrayOffset() + output.writerIndex(), length));
        output.writerIndex(output.writerIndex() + length);
        return true;
    }

    static Envelope decode(byte[] buffer, int offset, int length) throws IOException {
        CodedInputStream input =
                UnsafeByteOperations.unsafeWrap(buffer, offset, length).newCodedInput();
        // Each entry is then copied once, as in the flat encoding.
        input.enableAliasing(true);
        WireEnvelope wire = WireEnvelope.parseFrom(input);
        Message message = switch (wire.getMessageCase()) {
            case PREPARE -> {
                WirePrepare prepare = wire.getPrepare();
                List<byte[]> entries = new ArrayList<>(prepare.getEntriesCount());
                for (ByteString entry : prepare.getEntriesList()) {
                    entries.add(entry.toByteArray());
                }
                yield new Message.Prepare(prepare.getFirstOpNumber(), entries, prepare.getCommitNumber());
            }
            case PREPARE_OK -> {
                WirePrepareOk ok = wire.getPrepareOk();
                yield new Message.PrepareOk(
                        ok.getDurableOpNumber(), ok.getReceivedOpNumber(), ok.getCommitNumber(), ok.getResend());
            }
            case CONFIRM_VIEW -> new Message.ConfirmView(wire.getConfirmView());
            case CONFIRM_VIEW_OK -> new Message.ConfirmViewOk(wire.getConfirmViewOk());
            case MESSAGE_NOT_SET -> throw new IOException("the envelope has no message");
        };
        return new Envelope(wire.getEpoch(), wire.getView(), wire.getIncarnation(), message);
    }
}

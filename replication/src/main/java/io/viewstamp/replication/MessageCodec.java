package io.viewstamp.replication;

import io.viewstamp.replication.Message.CheckpointChunk;
import io.viewstamp.replication.Message.CheckpointOffer;
import io.viewstamp.replication.Message.Commit;
import io.viewstamp.replication.Message.CommitNumber;
import io.viewstamp.replication.Message.ConfirmView;
import io.viewstamp.replication.Message.ConfirmViewOk;
import io.viewstamp.replication.Message.DoGroupRecovery;
import io.viewstamp.replication.Message.DoViewChange;
import io.viewstamp.replication.Message.EpochStarted;
import io.viewstamp.replication.Message.GetCheckpointChunk;
import io.viewstamp.replication.Message.GetCommitNumber;
import io.viewstamp.replication.Message.GetEpoch;
import io.viewstamp.replication.Message.GetLogDigest;
import io.viewstamp.replication.Message.GetNoteSummary;
import io.viewstamp.replication.Message.GetState;
import io.viewstamp.replication.Message.LearnerProgress;
import io.viewstamp.replication.Message.LearnerTarget;
import io.viewstamp.replication.Message.LogDigest;
import io.viewstamp.replication.Message.NewState;
import io.viewstamp.replication.Message.NoteSummary;
import io.viewstamp.replication.Message.PingPrimary;
import io.viewstamp.replication.Message.Prepare;
import io.viewstamp.replication.Message.PrepareOk;
import io.viewstamp.replication.Message.RecordNotes;
import io.viewstamp.replication.Message.RecordNotesOk;
import io.viewstamp.replication.Message.Recovery;
import io.viewstamp.replication.Message.RecoveryPoll;
import io.viewstamp.replication.Message.RecoveryPollResponse;
import io.viewstamp.replication.Message.RecoveryResponse;
import io.viewstamp.replication.Message.StartEpoch;
import io.viewstamp.replication.Message.StartGroupRecovery;
import io.viewstamp.replication.Message.StartView;
import io.viewstamp.replication.Message.StartViewChange;
import io.viewstamp.replication.Message.Superseded;
import io.viewstamp.replication.Message.SuspectPrimary;
import io.viewstamp.replication.Message.TransferProbe;
import io.viewstamp.replication.Message.TransferProbeReply;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The flat wire encoding of {@link Envelope}. The transport's handshake carries its version. */
public final class MessageCodec {
    private static final int MAX_ARRAY_BYTES = 8 * 1024 * 1024;

    private MessageCodec() {}

    public static void encode(Envelope envelope, DataOutput output) throws IOException {
        output.writeLong(envelope.epoch());
        output.writeLong(envelope.view());
        output.writeLong(envelope.incarnation());
        switch (envelope.message()) {
            case Prepare message -> {
                output.writeByte(1);
                output.writeLong(message.firstOpNumber());
                writeEntries(message.entries(), output);
                output.writeLong(message.commitNumber());
            }
            case PrepareOk message -> {
                // An open window has the format of release 0.3.0.
                output.writeByte(message.window() == ReceiveWindow.OPEN ? 2 : 50);
                output.writeLong(message.durableOpNumber());
                output.writeLong(message.receivedOpNumber());
                output.writeLong(message.commitNumber());
                output.writeBoolean(message.resend());
                if (message.window() != ReceiveWindow.OPEN) {
                    output.writeUTF(message.window().name());
                }
            }
            case Commit message -> {
                output.writeByte(3);
                output.writeLong(message.commitNumber());
                output.writeLong(message.sentOpNumber());
                output.writeLong(message.baseOpNumber());
            }
            case ConfirmView message -> {
                output.writeByte(4);
                output.writeLong(message.round());
            }
            case ConfirmViewOk message -> {
                output.writeByte(5);
                output.writeLong(message.round());
            }
            case RecordNotes message -> {
                output.writeByte(34);
                output.writeLong(message.round());
                writeEntries(message.notes(), output);
            }
            case RecordNotesOk message -> {
                output.writeByte(35);
                output.writeLong(message.round());
            }
            case GetNoteSummary _ -> output.writeByte(36);
            case NoteSummary message -> {
                output.writeByte(37);
                writeBytes(message.summary(), output);
            }
            case GetCommitNumber message -> {
                output.writeByte(30);
                output.writeLong(message.nonce());
                output.writeLong(message.round());
            }
            case CommitNumber message -> {
                output.writeByte(31);
                output.writeLong(message.nonce());
                output.writeLong(message.round());
                output.writeLong(message.commitNumber());
            }
            case PingPrimary _ -> output.writeByte(6);
            case SuspectPrimary message -> {
                output.writeByte(7);
                output.writeLong(message.commitNumber());
            }
            case StartViewChange _ -> output.writeByte(8);
            case DoViewChange message -> {
                output.writeByte(9);
                writePosition(message.position(), output);
                writeIncarnations(message.incarnations(), output);
            }
            case StartView message -> {
                output.writeByte(10);
                output.writeLong(message.opNumber());
                output.writeLong(message.commitNumber());
                output.writeLong(message.firstOpNumber());
                writeEntries(message.entries(), output);
                writeIncarnations(message.incarnations(), output);
            }
            case RecoveryPoll message -> {
                output.writeByte(11);
                output.writeLong(message.nonce());
            }
            case RecoveryPollResponse message -> {
                output.writeByte(12);
                output.writeLong(message.nonce());
                output.writeUTF(message.phase().name());
                output.writeBoolean(message.stateLost());
                writeIncarnations(message.incarnations(), output);
            }
            case Recovery message -> {
                output.writeByte(13);
                output.writeLong(message.nonce());
            }
            case RecoveryResponse message -> {
                output.writeByte(14);
                output.writeLong(message.nonce());
                output.writeLong(message.opNumber());
                writeIncarnations(message.incarnations(), output);
            }
            case StartGroupRecovery message -> {
                output.writeByte(15);
                output.writeLong(message.nonce());
                writeIncarnations(message.incarnations(), output);
            }
            case DoGroupRecovery message -> {
                output.writeByte(16);
                output.writeLong(message.nonce());
                writePosition(message.position(), output);
                output.writeBoolean(message.stateLost());
                writeIncarnations(message.incarnations(), output);
            }
            case Superseded message -> {
                output.writeByte(17);
                writeIncarnations(message.incarnations(), output);
            }
            case GetState message -> {
                output.writeByte(18);
                output.writeLong(message.transferId());
                output.writeLong(message.afterOpNumber());
                output.writeBoolean(message.committedOnly());
            }
            case NewState message -> {
                output.writeByte(19);
                output.writeLong(message.transferId());
                output.writeLong(message.firstOpNumber());
                writeEntries(message.entries(), output);
                output.writeLong(message.commitNumber());
            }
            case GetLogDigest message -> {
                output.writeByte(32);
                output.writeLong(message.transferId());
                output.writeLong(message.afterOpNumber());
                output.writeLong(message.lastOpNumber());
            }
            case LogDigest message -> {
                output.writeByte(33);
                output.writeLong(message.transferId());
                output.writeLong(message.afterOpNumber());
                output.writeInt(message.entryCount());
                writeBytes(message.digest(), output);
                output.writeLong(message.commitNumber());
            }
            case CheckpointOffer message -> {
                output.writeByte(20);
                output.writeLong(message.transferId());
                output.writeLong(message.opNumber());
                output.writeLong(message.sizeBytes());
            }
            case TransferProbe message -> {
                output.writeByte(28);
                output.writeLong(message.probeId());
            }
            case TransferProbeReply message -> {
                output.writeByte(29);
                output.writeLong(message.probeId());
                output.writeBoolean(message.bulk());
            }
            case GetCheckpointChunk message -> {
                output.writeByte(21);
                output.writeLong(message.opNumber());
                output.writeLong(message.offset());
            }
            case CheckpointChunk message -> {
                output.writeByte(22);
                output.writeLong(message.opNumber());
                output.writeLong(message.offset());
                writeBytes(message.bytes(), output);
                output.writeInt(message.checksum());
            }
            case LearnerProgress message -> {
                output.writeByte(23);
                output.writeLong(message.commitNumber());
            }
            case LearnerTarget message -> {
                output.writeByte(24);
                output.writeLong(message.commitNumber());
                output.writeBoolean(message.requested());
            }
            case StartEpoch message -> {
                output.writeByte(25);
                writeConfiguration(message.configuration(), output);
            }
            case GetEpoch _ -> output.writeByte(26);
            case EpochStarted _ -> output.writeByte(27);
        }
    }

    /** Throws {@link IOException} for any malformed input. */
    public static Envelope decode(DataInput input) throws IOException {
        long epoch = input.readLong();
        long view = input.readLong();
        long incarnation = input.readLong();
        if (epoch < 0 || view < 0) {
            throw new IOException("epoch=" + epoch + " and view=" + view + " must not be negative");
        }
        try {
            return new Envelope(epoch, view, incarnation, readMessage(input));
        } catch (IllegalArgumentException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private static Message readMessage(DataInput input) throws IOException {
        int type = input.readUnsignedByte();
        return switch (type) {
            case 1 -> new Prepare(input.readLong(), readEntries(input), input.readLong());
            case 2, 50 ->
                new PrepareOk(
                        input.readLong(),
                        input.readLong(),
                        input.readLong(),
                        input.readBoolean(),
                        type == 2 ? ReceiveWindow.OPEN : readWindow(input));
            case 3 -> new Commit(input.readLong(), input.readLong(), input.readLong());
            case 4 -> new ConfirmView(input.readLong());
            case 5 -> new ConfirmViewOk(input.readLong());
            case 6 -> new PingPrimary();
            case 7 -> new SuspectPrimary(input.readLong());
            case 8 -> new StartViewChange();
            case 9 -> new DoViewChange(readPosition(input), readIncarnations(input));
            case 10 ->
                new StartView(
                        input.readLong(),
                        input.readLong(),
                        input.readLong(),
                        readEntries(input),
                        readIncarnations(input));
            case 11 -> new RecoveryPoll(input.readLong());
            case 12 ->
                new RecoveryPollResponse(
                        input.readLong(),
                        RecoveryPhase.valueOf(input.readUTF()),
                        input.readBoolean(),
                        readIncarnations(input));
            case 13 -> new Recovery(input.readLong());
            case 14 -> new RecoveryResponse(input.readLong(), input.readLong(), readIncarnations(input));
            case 15 -> new StartGroupRecovery(input.readLong(), readIncarnations(input));
            case 16 ->
                new DoGroupRecovery(
                        input.readLong(), readPosition(input), input.readBoolean(), readIncarnations(input));
            case 17 -> new Superseded(readIncarnations(input));
            case 18 -> new GetState(input.readLong(), input.readLong(), input.readBoolean());
            case 19 -> new NewState(input.readLong(), input.readLong(), readEntries(input), input.readLong());
            case 20 -> new CheckpointOffer(input.readLong(), input.readLong(), input.readLong());
            case 21 -> new GetCheckpointChunk(input.readLong(), input.readLong());
            case 22 -> new CheckpointChunk(input.readLong(), input.readLong(), readBytes(input), input.readInt());
            case 23 -> new LearnerProgress(input.readLong());
            case 24 -> new LearnerTarget(input.readLong(), input.readBoolean());
            case 25 -> new StartEpoch(readConfiguration(input));
            case 26 -> new GetEpoch();
            case 27 -> new EpochStarted();
            case 28 -> new TransferProbe(input.readLong());
            case 29 -> new TransferProbeReply(input.readLong(), input.readBoolean());
            case 30 -> new GetCommitNumber(input.readLong(), input.readLong());
            case 31 -> new CommitNumber(input.readLong(), input.readLong(), input.readLong());
            case 32 -> new GetLogDigest(input.readLong(), input.readLong(), input.readLong());
            case 33 ->
                new LogDigest(input.readLong(), input.readLong(), input.readInt(), readBytes(input), input.readLong());
            case 34 -> new RecordNotes(input.readLong(), readEntries(input));
            case 35 -> new RecordNotesOk(input.readLong());
            case 36 -> new GetNoteSummary();
            case 37 -> new NoteSummary(readBytes(input));
            default -> throw new IOException("unknown replication message type " + type);
        };
    }

    public static void writeConfiguration(Configuration configuration, DataOutput output) throws IOException {
        output.writeLong(configuration.epoch());
        output.writeLong(configuration.startOpNumber());
        output.writeLong(configuration.proposalView());
        writeNames(configuration.members(), output);
        for (long incarnation : configuration.incarnations()) {
            output.writeLong(incarnation);
        }
        writeNames(configuration.previousMembers(), output);
    }

    public static Configuration readConfiguration(DataInput input) throws IOException {
        long epoch = input.readLong();
        long startOpNumber = input.readLong();
        long proposalView = input.readLong();
        List<String> members = readNames(input);
        var incarnations = new ArrayList<Long>();
        while (incarnations.size() < members.size()) {
            incarnations.add(input.readLong());
        }
        try {
            return new Configuration(epoch, startOpNumber, proposalView, members, incarnations, readNames(input));
        } catch (IllegalArgumentException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    static void writeNames(List<String> names, DataOutput output) throws IOException {
        output.writeByte(names.size());
        for (String name : names) {
            output.writeUTF(name);
        }
    }

    static List<String> readNames(DataInput input) throws IOException {
        var names = new ArrayList<String>();
        for (int remaining = input.readUnsignedByte(); remaining > 0; remaining--) {
            names.add(input.readUTF());
        }
        return names;
    }

    static void writeIncarnations(long[] incarnations, DataOutput output) throws IOException {
        output.writeByte(incarnations.length);
        for (long incarnation : incarnations) {
            output.writeLong(incarnation);
        }
    }

    static long[] readIncarnations(DataInput input) throws IOException {
        long[] incarnations = new long[input.readUnsignedByte()];
        for (int index = 0; index < incarnations.length; index++) {
            incarnations[index] = input.readLong();
        }
        return incarnations;
    }

    private static void writePosition(LogPosition position, DataOutput output) throws IOException {
        output.writeLong(position.lastNormalView());
        output.writeLong(position.opNumber());
        output.writeLong(position.commitNumber());
    }

    private static LogPosition readPosition(DataInput input) throws IOException {
        return new LogPosition(input.readLong(), input.readLong(), input.readLong());
    }

    private static void writeEntries(List<byte[]> entries, DataOutput output) throws IOException {
        output.writeInt(entries.size());
        for (byte[] entry : entries) {
            writeBytes(entry, output);
        }
    }

    private static List<byte[]> readEntries(DataInput input) throws IOException {
        var entries = new ArrayList<byte[]>();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            entries.add(readBytes(input));
        }
        return entries;
    }

    private static void writeBytes(byte[] bytes, DataOutput output) throws IOException {
        output.writeInt(bytes.length);
        output.write(bytes);
    }

    private static byte[] readBytes(DataInput input) throws IOException {
        int length = input.readInt();
        if (length < 0 || length > MAX_ARRAY_BYTES) {
            throw new IOException("array length=" + length + " is outside 0 to " + MAX_ARRAY_BYTES);
        }
        byte[] bytes = new byte[length];
        input.readFully(bytes);
        return bytes;
    }

    private static ReceiveWindow readWindow(DataInput input) throws IOException {
        String name = input.readUTF();
        try {
            return ReceiveWindow.valueOf(name);
        } catch (IllegalArgumentException e) {
            throw new IOException("unknown receive window " + name, e);
        }
    }
}

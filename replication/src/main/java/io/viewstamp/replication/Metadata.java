package io.viewstamp.replication;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** The durable fields of a replica other than its log. Whoever changes one calls {@link ReplicaState#persist}. */
final class Metadata {
    private static final int FORMAT_VERSION = 1;

    /** The part of the status that survives a restart. The disk format stores the name. */
    enum Mode {
        MEMBER,
        RECOVERING,
        LEARNER,
        RETIRING,
        RETIRED
    }

    Configuration configuration;
    Mode mode;

    /** A promise not to take part in any lower view. No executed entry of this epoch committed in a higher one. */
    long view;

    /** The log holds at least the initial log of this view. Changes only together with the log. */
    long lastNormalView;

    /** The crash vector, indexed like the configuration's members. */
    long[] incarnations;

    long learnerIncarnation;

    /** This member is one of the f that may have lost acknowledged state. */
    boolean stateLost;

    /**
     * Recovery ended with a log whose last entry is a reconfiguration. An earlier incarnation may have entered the
     * next epoch and voted there, so this one must recover again in that epoch.
     */
    boolean nextEpochRequiresRecovery;

    /** Members whose state an operator has declared lost in this epoch, and that have not returned since. Sorted. */
    List<String> declaredLost = List.of();

    Metadata(Configuration configuration, Mode mode) {
        this.configuration = configuration;
        this.mode = mode;
        incarnations = getInitialIncarnations(configuration);
    }

    void resetForEpoch(Configuration next, Mode nextMode) {
        configuration = next;
        mode = nextMode;
        view = 0;
        lastNormalView = 0;
        incarnations = getInitialIncarnations(next);
        nextEpochRequiresRecovery = false;
        declaredLost = List.of();
    }

    private static long[] getInitialIncarnations(Configuration configuration) {
        return configuration.incarnations().stream().mapToLong(Long::longValue).toArray();
    }

    byte[] encode() {
        return Encoder.toBytes(output -> {
            output.writeByte(FORMAT_VERSION);
            MessageCodec.writeConfiguration(configuration, output);
            output.writeUTF(mode.name());
            output.writeLong(view);
            output.writeLong(lastNormalView);
            MessageCodec.writeIncarnations(incarnations, output);
            output.writeLong(learnerIncarnation);
            output.writeBoolean(stateLost);
            output.writeBoolean(nextEpochRequiresRecovery);
            MessageCodec.writeNames(declaredLost, output);
        });
    }

    static Metadata decode(byte[] bytes) {
        try (var input = new DataInputStream(new ByteArrayInputStream(bytes))) {
            int version = input.readUnsignedByte();
            if (version != FORMAT_VERSION) {
                throw new IOException("replica metadata has version " + version + ", expected " + FORMAT_VERSION);
            }
            var metadata = new Metadata(MessageCodec.readConfiguration(input), Mode.valueOf(input.readUTF()));
            metadata.view = input.readLong();
            metadata.lastNormalView = input.readLong();
            metadata.incarnations = MessageCodec.readIncarnations(input);
            metadata.learnerIncarnation = input.readLong();
            metadata.stateLost = input.readBoolean();
            metadata.nextEpochRequiresRecovery = input.readBoolean();
            metadata.declaredLost = List.copyOf(MessageCodec.readNames(input));
            return metadata;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

package io.viewstamp.replication;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoint files of one replica, for state transfer. Callbacks run later, on the replica's thread, and never
 * after {@code close}.
 */
public interface Checkpoints {
    /** Opens the checkpoint that the last {@link ReplicaStorage#rewrite} named. It stays readable until closed. */
    Reader openReader(long opNumber);

    /** Asks for a checkpoint at the commit number. Returns false if the host cannot write one. The request is repeated. */
    default boolean tryRequestCheckpoint() {
        return false;
    }

    /** Returns false if a download of {@code sizeBytes} must wait for disk space or memory. The offer is repeated. */
    default boolean canReceive(long sizeBytes) {
        return true;
    }

    /** Returns true if a download of {@code sizeBytes} can start once this replica has discarded its own checkpoint. */
    default boolean canReceiveAfterDiscard(long sizeBytes) {
        return false;
    }

    /** Starts to receive another replica's checkpoint file. */
    Receiver openReceiver(long opNumber, long sizeBytes);

    /** Replaces the state machine with the initial state. */
    void resetState();

    /** Reads the bytes of one checkpoint file. */
    interface Reader {
        long getSizeBytes();

        /** Reads exactly {@code length} bytes. On an I/O error the callback does not run. */
        void read(long offset, int length, Consumer<byte[]> callback);

        void close();
    }

    /** Writes the bytes of one checkpoint file, in order. */
    interface Receiver {
        /** Runs {@code onWritten} once the chunk has left memory. */
        void write(byte[] chunk, Runnable onWritten);

        /**
         * Syncs and verifies the file off the event loop. The callback receives an action that replaces the state
         * machine with the file's state in constant time, or null if verification failed.
         */
        void finish(Consumer<@Nullable Runnable> callback);

        /** Discards the file, unless the action from {@link #finish} has run. */
        void close();
    }
}

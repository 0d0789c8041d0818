package io.viewstamp.replication;

import java.util.List;

/** The messages between the replicas of one group. Arrays are never modified after construction. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface Message {
    /** Returns true for state transfer payloads that must not delay other messages. */
    default boolean isBulk() {
        return false;
    }

    /** A message with the sender's crash vector: the highest incarnation it knows of each member. */
    sealed interface WithIncarnations extends Message {
        long[] incarnations();
    }

    // Normal operation (section 4.1)

    record Prepare(long firstOpNumber, List<byte[]> entries, long commitNumber) implements Message {}

    /**
     * Acknowledges the log up to {@code durableOpNumber}.
     *
     * @param resend asks the primary to continue after {@code receivedOpNumber}
     * @param window always open for a primary below feature level 4
     */
    record PrepareOk(
            long durableOpNumber, long receivedOpNumber, long commitNumber, boolean resend, ReceiveWindow window)
            implements Message {}

    /**
     * Announces the commit number and asks for a {@link PrepareOk}.
     *
     * @param sentOpNumber the last entry sent to this backup, which reveals a lost Prepare
     * @param baseOpNumber the primary's log holds only later entries
     */
    record Commit(long commitNumber, long sentOpNumber, long baseOpNumber) implements Message {}

    record ConfirmView(long round) implements Message {}

    record ConfirmViewOk(long round) implements Message {}

    /** A round of {@link NoteRounds}. Sent only in a group with feature level 4, as are the next three messages. */
    record RecordNotes(long round, List<byte[]> notes) implements Message {}

    /** Confirms the view, and the notes of exactly this round. */
    record RecordNotesOk(long round) implements Message {}

    record GetNoteSummary() implements Message {}

    /** The sender created {@code summary} while it was normal in the envelope's view. */
    record NoteSummary(byte[] summary) implements Message {}

    /**
     * A backup's read round. Sent only in a group with feature level 2.
     *
     * @param nonce distinguishes this run of the backup from earlier ones in the same view and incarnation
     */
    record GetCommitNumber(long nonce, long round) implements Message {}

    /** The sender was normal in the envelope's view, and if it is the primary, has committed an entry of that view. */
    record CommitNumber(long nonce, long round, long commitNumber) implements Message {}

    /** Asks the primary for a {@link Commit}, to verify that it responds. */
    record PingPrimary() implements Message {}

    // View change (section 4.2)

    /** The sender wants a later view, but has promised nothing. */
    record SuspectPrimary(long commitNumber) implements Message {}

    /** The sender has left every view below the envelope's. */
    record StartViewChange() implements Message {}

    record DoViewChange(LogPosition position, long[] incarnations) implements WithIncarnations {}

    /**
     * The recipient becomes normal once it holds the primary's log up to {@code opNumber}.
     *
     * @param entries a part of that log, which usually saves the state transfer
     */
    record StartView(long opNumber, long commitNumber, long firstOpNumber, List<byte[]> entries, long[] incarnations)
            implements WithIncarnations {}

    // Recovery (section 4.3)

    /** A poll by a recovering member; it changes nothing. */
    record RecoveryPoll(long nonce) implements Message {}

    record RecoveryPollResponse(long nonce, RecoveryPhase phase, boolean stateLost, long[] incarnations)
            implements WithIncarnations {}

    /** Registers the envelope's incarnation. */
    record Recovery(long nonce) implements Message {}

    record RecoveryResponse(long nonce, long opNumber, long[] incarnations) implements WithIncarnations {}

    /** Proposes the envelope's view for a view change among all members, recovering ones included. */
    record StartGroupRecovery(long nonce, long[] incarnations) implements WithIncarnations {}

    record DoGroupRecovery(long nonce, LogPosition position, boolean stateLost, long[] incarnations)
            implements WithIncarnations {}

    /** Rejects a message from an earlier incarnation. */
    record Superseded(long[] incarnations) implements WithIncarnations {}

    // State transfer (section 5.2)

    /** No log begins before op-number 0, so the answer to a negative {@code afterOpNumber} is an offer. */
    record GetState(long transferId, long afterOpNumber, boolean committedOnly) implements Message {
        static final long STORED_CHECKPOINT = -1;

        /** The sender has no room for the log after a checkpoint. Release 0.4.0 offers its stored checkpoint. */
        static final long NEW_CHECKPOINT = -2;
    }

    record NewState(long transferId, long firstOpNumber, List<byte[]> entries, long commitNumber) implements Message {
        private static final int BULK_THRESHOLD_BYTES = 128 * 1024;

        @Override
        public boolean isBulk() {
            return entries.stream().mapToLong(entry -> entry.length).sum() > BULK_THRESHOLD_BYTES;
        }
    }

    /**
     * A {@link GetState} for uncommitted entries too, by a replica that may already hold those up to {@code lastOpNumber}.
     * Sent only to a node with feature level 3.
     */
    record GetLogDigest(long transferId, long afterOpNumber, long lastOpNumber) implements Message {}

    /** A {@link NewState} with the SHA-256 digest of its entries in place of them. */
    record LogDigest(long transferId, long afterOpNumber, int entryCount, byte[] digest, long commitNumber)
            implements Message {}

    /** Answers a {@link GetState} for entries that the sender's log no longer holds. */
    record CheckpointOffer(long transferId, long opNumber, long sizeBytes) implements Message {}

    record GetCheckpointChunk(long opNumber, long offset) implements Message {}

    /** Empty {@code bytes} mean that the sender no longer has the checkpoint. */
    record CheckpointChunk(long opNumber, long offset, byte[] bytes, int checksum) implements Message {
        @Override
        public boolean isBulk() {
            return bytes.length > 0;
        }
    }

    /** Asks whether a reply is still on its way; see {@link BulkReplyMonitor}. */
    record TransferProbe(long probeId) implements Message {}

    record TransferProbeReply(long probeId, boolean bulk) implements Message {
        @Override
        public boolean isBulk() {
            return bulk;
        }
    }

    // Reconfiguration (section 7)

    /** The learner durably holds the committed log up to {@code commitNumber}. */
    record LearnerProgress(long commitNumber) implements Message {}

    /** {@code requested} is false if no pending reconfiguration needs the learner. */
    record LearnerTarget(long commitNumber, boolean requested) implements Message {}

    /** Announces a committed configuration. */
    record StartEpoch(Configuration configuration) implements Message {}

    /** Answers a message from a later epoch; like any message from an earlier epoch, it yields a StartEpoch. */
    record GetEpoch() implements Message {}

    /** The sender durably holds the state at the start of the envelope's epoch. */
    record EpochStarted() implements Message {}
}

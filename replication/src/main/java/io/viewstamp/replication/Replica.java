package io.viewstamp.replication;

import java.util.List;
import java.util.NavigableMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One member of one group. All methods run on one thread, and never from within a call to the host. */
public interface Replica {
    /** Returned by {@link #submit} when nothing was appended. */
    long REJECTED = -1;

    /** Handles a message from the replica of this group on {@code sender}; it may be late or duplicated. */
    void onMessage(String sender, Envelope envelope);

    /** Every {@link ReplicaStorage} write up to and including {@code writeSequence} is durable. */
    void onDurable(long writeSequence);

    /** Runs timers. Called within about 20 ms of any other call, and then about every 20 ms until {@link #isIdle}. */
    void tick();

    /** Returns true if no timer runs, so that ticks have no effect before the next call of another method. Valid after a tick. */
    boolean isIdle();

    /** Writes and sends what has been batched since {@link ReplicaHost#requestFlush}. */
    void flush();

    /** The result of {@link ReplicaHost#isReachable} changed for some node. */
    void onReachabilityChanged();

    /** A connection to or from {@code node} was established, so earlier messages may have been lost. */
    void onPeerConnected(String node);

    /** A client reports a silent primary; a backup verifies that the primary's replica responds. */
    void probePrimary();

    /** Returns true if a client's command should be submitted now. The service's own entries need not wait for that. */
    boolean isAcceptingCommands();

    /** On a primary, returns the window for clients' commands, which follows its own and those of its backups. */
    ReceiveWindow getWriteWindow();

    /** Returns the member that determines {@link #getWriteWindow}. */
    String getLimitingMember();

    /**
     * Appends a command; may be called from within {@link ReplicaHost#execute}, {@link ReplicaHost#onServingChanged}
     * and a confirmed action.
     *
     * @param command not empty, and its first byte is not 0
     * @return the op-number, or {@link #REJECTED} unless this is a serving primary whose log is not full and whose epoch is not ending
     */
    long submit(byte[] command);

    /**
     * Runs {@code action} once a quorum has confirmed this primary's view in a round that begins after this call.
     * The action is discarded if the replica stops serving first. May be called wherever {@link #submit} may.
     */
    void confirmPrimary(Runnable action);

    /**
     * As {@link #confirmPrimary}, and the f backups that confirm have first passed {@code note} to {@link
     * ReplicaHost#recordNote}. Actions may run in any order. Requires that all members decode {@link
     * Message.RecordNotes}.
     */
    void confirmNote(byte[] note, Runnable action);

    /**
     * Passes to {@code consumer} the results of {@link ReplicaHost#summarizeNotes} on f backups of this view. Each note
     * that an earlier view has confirmed was recorded, before that call, by one of them or by this replica, or precedes
     * a call of {@link ReplicaHost#onNotesMissed} on one of them. Discarded and callable as {@link #confirmNote} is.
     */
    void collectNoteSummaries(Consumer<List<byte[]>> consumer);

    /**
     * Runs {@code action} once this replica, in any role, has executed every entry that was committed before this call.
     * Actions run in call order, unless {@link ReplicaHost#onReadsAbandoned} comes first. Outside a serving primary, this
     * requires that all members decode {@link Message.GetCommitNumber}. May be called wherever {@link #submit} may.
     */
    void awaitCurrentState(Runnable action);

    /** Returns true if {@link #awaitCurrentState} needs no round at this moment. */
    boolean holdsReadLease();

    /** As {@link #holdsReadLease}, for a caller that reads the state at once. Extends the lease in time. */
    boolean tryUseReadLease();

    /** Returns null unless this replica is a normal backup, and would confirm its view at once. */
    @Nullable
    BackupView findBackupView();

    /** Returns true if this is the serving primary of {@code view}, and the confirmation of {@code node} completes a round. */
    boolean formsQuorumWith(String node, BackupView view);

    /** A primary on {@code primary} prefers the confirmations of the backup with the lowest result, in all its groups. */
    static int rankBackup(String primary, String backup) {
        // The multiplier scatters the hash codes of similar node names.
        return (primary + backup).hashCode() * 0x9E3779B9;
    }

    /** Discards the actions of {@link #awaitCurrentState}. May be called from within a call to the host. */
    void discardReads();

    /** The host has durably stored a checkpoint of the state after {@code opNumber}; the log before it is dropped. */
    void onCheckpointWritten(long opNumber);

    /**
     * Asks the primary once for its checkpoint, and downloads it if it is later than this replica's. A host that does not
     * execute the log can shorten it only in this way.
     */
    void requestCheckpoint();

    /** Issues {@link ReplicaStorage#rewrite}, so that this group's earlier WAL records become obsolete. */
    void rewriteStorage();

    /** Returns 0 without a checkpoint. */
    long getCheckpointOpNumber();

    /** Returns the size of the log entries after the latest checkpoint, for the host's checkpoint policy. */
    long getLogBytesSinceCheckpoint();

    /** Returns the size of all entries in memory. */
    long getLogBytes();

    /** Returns the size of the entries after the commit number. */
    long getUncommittedLogBytes();

    /** Returns the highest op-number that was passed to the host or covered by an installed checkpoint. */
    long getCommitNumber();

    /** Returns the command at {@code opNumber}, which is above the latest checkpoint; null for a protocol entry. */
    byte @Nullable [] findCommand(long opNumber);

    /** Returns the entry at {@code opNumber}, protocol entries included, or null if the log in memory lacks it. */
    byte @Nullable [] findEntry(long opNumber);

    /** Returns the commands after the commit number, ordered by op-number, for a forced recovery. */
    NavigableMap<Long, byte[]> getUncommittedCommands();

    /** Returns the latest committed configuration that this replica knows. */
    Configuration getConfiguration();

    /** Learns a committed configuration from another source, such as gossip. Ignored unless its epoch is later. */
    void onConfigurationAnnounced(Configuration configuration);

    /**
     * Asks the primary to end {@code expectedEpoch} with these members, once each new one runs as a learner and has
     * caught up. A caught-up member is removed only while all of {@code members} are caught up. The request lapses
     * after a few seconds or a view change, so callers repeat it until the epoch changes.
     *
     * @param members differs from the current members by one swap, or resizes between 3 and 5
     * @return false if this replica is not the serving primary of {@code expectedEpoch}
     * @throws IllegalArgumentException if {@code members} is not such a step
     */
    boolean requestReconfiguration(long expectedEpoch, List<String> members);

    /** Starts a view change to {@code node}. Returns false unless this is the primary and {@code node} is caught up. */
    boolean transferPrimary(String node);

    /** Durably records an operator's declaration that {@code node} has lost its state; valid for {@code epoch} only. */
    void declareLost(long epoch, String node);

    ReplicaReport getReport();

    /** Releases checkpoint readers and receivers. The host calls nothing afterwards. */
    void close();

    /**
     * The disk from which this replica restarted as {@link StoredReplica.Condition#UNVERIFIED} has proved current. The
     * replica resumes, unless its recovery has advanced too far.
     */
    void onDiskVerified();
}

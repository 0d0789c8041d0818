package io.viewstamp.replication;

import java.util.random.RandomGenerator;

/** The environment of one {@link Replica}. */
public interface ReplicaHost {
    String getNodeName();

    /** Reads the monotonic clock anew in each call. A cached value would let a paused primary use an expired lease. */
    long getNanoTime();

    /** Returns a source that is seeded differently in each process. */
    RandomGenerator getRandom();

    ReplicaStorage getStorage();

    Checkpoints getCheckpoints();

    ReadLeaseSetting getReadLeaseSetting();

    /** Sends without blocking; may drop the message. {@link Message#isBulk} selects the state transfer connection. */
    void send(String node, Envelope envelope);

    /** Returns the node-level failure detector's verdict; true for a node that it has not judged yet. */
    boolean isReachable(String node);

    /** Returns true if {@code node}, which may be this one, is loading or slow. It is a hint for choosing a primary. */
    boolean isImpaired(String node);

    /** Returns true if {@code node}, which may be this one, would first have to execute a long backlog as the primary. */
    default boolean hasLongApplyLag(String node) {
        return false;
    }

    /** Returns true if {@code primary} responds but is sick, and another member would serve better. */
    default boolean shouldReplacePrimary(String primary) {
        return false;
    }

    /** Returns true if a client is attached to this replica. */
    default boolean hasClients() {
        return false;
    }

    /** Returns true if {@code node} has just been slow to answer, so that a read round should also ask another backup. */
    default boolean isLate(String node) {
        return false;
    }

    /** Returns true if the syncs or the event loops of {@code node} take seconds, but make progress. */
    default boolean isSlowNode(String node) {
        return false;
    }

    /** Asks the failure detector to check {@code node} unless a message from it arrives soon. */
    default void expectMessageFrom(String node) {}

    /** A note that left for {@code node} at {@code sentNanos} is overdue. Returns true if notes now take another connection. */
    default boolean tryDivertRenewals(String node, long sentNanos) {
        return false;
    }

    /** Returns which entries this node has room for. Called for each message with entries, so it must be fast. */
    default ReceiveWindow getReceiveWindow() {
        return ReceiveWindow.OPEN;
    }

    /** Returns false if {@code node} cannot decode a {@link Message.PrepareOk} whose window is not open. */
    default boolean decodesReceiveWindows(String node) {
        return true;
    }

    /**
     * Returns how much log before the checkpoint may stay for members that lag. A transfer that advances may exceed
     * it, and then slows the clients' writes. 0 ends that transfer too.
     */
    default long getMaxRetainedLogBytes() {
        return Long.MAX_VALUE;
    }

    /** Returns how many bytes of a state transfer this node and {@code source} both have memory for at once. */
    default long getMaxDownloadWindowBytes(String source) {
        return Long.MAX_VALUE;
    }

    /** Asks for one call of {@link Replica#flush} at the end of this event loop iteration. */
    void requestFlush();

    /** Executes a committed command, in op-number order. */
    void execute(long opNumber, byte[] command);

    /** Keeps in memory a note of {@link Replica#confirmNote}, which may be repeated or out of order. Called on backups. */
    void recordNote(byte[] note);

    /** Returns this backup's contribution to {@link Replica#collectNoteSummaries}. */
    byte[] summarizeNotes();

    /** Until now, another process of this member, or the members of an earlier epoch, may have confirmed any note. */
    void onNotesMissed();

    /** The replica became, or ceased to be, a primary that has committed an entry of its own view. */
    void onServingChanged(boolean serving);

    /** The replica cannot confirm its state, and has discarded the actions of {@link Replica#awaitCurrentState}. */
    void onReadsAbandoned();

    /** The epoch, view or status changed, or the epoch's first state arrived. The host may call the replica's getters from here. */
    void onStatusChanged();

    /** A member has a later incarnation, so what its earlier ones have said no longer counts. */
    default void onCrashVectorChanged() {}

    /** Returns true if an old copy of the disk passes as current. It may lose writes, so it causes {@link #onSuperseded}. */
    default boolean isDiskTrusted() {
        return true;
    }

    /** A later incarnation of this member exists. The replica is durably recovering; the process should exit. */
    void onSuperseded();

    /** A rare or notable protocol step, for logs, metrics and coverage counters. */
    void onEvent(ProtocolEvent event);

    /** For observers. {@link #send} may follow much later and in another role, once the metadata is durable. */
    default void onMessageCreated(Message message) {}
}

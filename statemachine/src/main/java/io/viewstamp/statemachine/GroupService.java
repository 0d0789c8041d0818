package io.viewstamp.statemachine;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.NamespaceConfiguration;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.NamespaceSettings;
import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ShardStatistics;
import io.viewstamp.protocol.UncommittedChanges;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.statemachine.codec.GetBatch;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** The state machine of one replica and, while that replica is the serving primary, its request handling. */
public interface GroupService {
    /** Returns true for a request that uses the log, the session timers or the release tickets. */
    static boolean needsPrimary(ClientRequest request) {
        return switch (request.getBodyCase()) {
            case WRITE, RENEW_SESSIONS, REPORT_EXIT, GET_SESSION, ACQUIRE_TICKET, RETURN_TICKET -> true;
            case RANGE, READ_TXN, LIST_SESSIONS -> request.releaseBarrier() != 0;
            case GET_SHARD_SET -> request.toMessage().getGetShardSet().getWithStatistics();
            default -> false;
        };
    }

    /** Returns true for a request that refers to a stream and has no response of its own. */
    static boolean isStreamControl(ClientRequest request) {
        return request.getBodyCase() == Request.BodyCase.CANCEL_STREAM
                || request.getBodyCase() == Request.BodyCase.REQUEST_PROGRESS;
    }

    /** Returns true for a request on which a session or a grant depends. */
    static boolean hasPriority(ClientRequest request) {
        return request.getBodyCase() == Request.BodyCase.RENEW_SESSIONS
                || request.getBodyCase() == Request.BodyCase.REPORT_EXIT
                || request.getBodyCase() == Request.BodyCase.WATCH_GRANTS;
    }

    static boolean opensStream(ClientRequest request) {
        return switch (request.getBodyCase()) {
            case WATCH, OBSERVE_LEADER, OBSERVE_SHARD_SET, WATCH_GRANTS -> true;
            default -> false;
        };
    }

    /**
     * Executes a committed command. Op-numbers increase, with gaps for the replication protocol's own entries. A long
     * command, and those after it, continue in later iterations of the event loop; reads wait for them.
     */
    void apply(long opNumber, byte[] command);

    /** Runs {@code action} on the state after exactly the commands that {@link #apply} has received; usually at once. */
    void runAfterApplied(Runnable action);

    /** Returns true while a command that {@link #apply} has received is unfinished. */
    boolean isApplying();

    /** Returns how long ago {@link #apply} received the oldest unfinished command, or 0 if there is none. */
    long getApplyLagNanos();

    LaggingBackups getLaggingBackups();

    /** Replaces {@link #apply} while a state is being loaded. Must be repeated until it returns true. */
    boolean applyStep(long opNumber, byte[] command);

    /** Executes {@code commandsByOpNumber} on a private copy. */
    default void applyAll(SortedMap<Long, byte[]> commandsByOpNumber) {
        commandsByOpNumber.forEach((opNumber, command) -> {
            boolean isApplied = false;
            while (!isApplied) {
                isApplied = applyStep(opNumber, command);
            }
        });
    }

    /** As {@link #applyAll}, and returns the difference that this makes to {@link #exportKeys} and {@link #exportSettings}. */
    UncommittedChanges applyAndListChanges(SortedMap<Long, byte[]> commandsByOpNumber);

    /** The replica is primary and has executed every entry of earlier views. */
    void startServing();

    /** Fails every open request that needs the primary, and drops the primary's timers. */
    void stopServing();

    /** Fails every open read and stream, because this replica cannot confirm its state as current. */
    void stopReads();

    /** Receives, on a backup, a note of {@link ServiceContext#confirmNote}. */
    void recordNote(byte[] note);

    /** Has the effect of a note on the sessions of {@code renewal}, which this backup is about to forward. */
    void recordRenewal(RenewSessionsRequest renewal);

    /** Returns this backup's contribution to {@link ServiceContext#collectNoteSummaries}. */
    byte[] summarizeNotes();

    /** This member may have confirmed notes that {@link #recordNote} has not received. */
    void onNotesMissed();

    /** Returns the highest feature level that this replica has executed or, as the primary, appended. */
    int getFeatureLevel();

    /** Returns the setting {@code read_lease_millis} after the commands that have been executed. */
    long getReadLeaseMillis();

    /**
     * Handles a request addressed to this group; only while serving if it {@link #needsPrimary}. Invalid input gets a
     * failure. Returns false, without a response, for a write that must wait for memory or for earlier writes.
     */
    boolean tryHandle(ClientRequest request, Caller caller);

    /**
     * Sets the record and revision of one get of {@code batch}, for a caller that has confirmed this replica as the primary.
     * Returns false if that get must go through {@link #tryHandle}.
     */
    boolean tryReadRecord(GetBatch batch, int index);

    /** As {@link #tryHandle}, but refuses a write that would have to wait. */
    default void handle(ClientRequest request, Caller caller) {
        if (!tryHandle(request, caller)) {
            caller.sendFailure(
                    request.id(),
                    RequestException.newOverloaded("the group has a backlog of writes")
                            .getFailure());
        }
    }

    default void handle(Request request, Caller caller) {
        handle(ClientRequest.fromMessage(request), caller);
    }

    /** Ends the streams of a closed connection. */
    void onCallerClosed(Caller caller);

    /** Resumes the streams that paused while {@link Caller#isWritable} was false. */
    void onCallerWritable(Caller caller);

    /**
     * Runs timers. Called within about 20 ms of a request, an entry or a task, and otherwise when {@link
     * #getTickDelayMillis} has elapsed.
     */
    void tick();

    /**
     * Returns how long ticks have no effect unless another method is called: at most 0 if the next tick is needed, and
     * {@link Long#MAX_VALUE} if no timer runs. Valid after a tick.
     */
    long getTickDelayMillis();

    /** Captures the state, in time independent of the number of keys. Call it through {@link #runAfterApplied}. */
    Snapshot takeSnapshot();

    /** As {@link #takeSnapshot}, for a private copy that executes {@code commands}. It has the history only if one of them reads it. */
    Snapshot takeSnapshotFor(Collection<byte[]> commands);

    /** Returns the settings that this replica has executed. */
    NamespaceConfiguration getConfiguration();

    /** Returns this replica's counters, which may lag. */
    NamespaceInfo getInfo();

    /** As {@link #getInfo}, in a time that does not grow with the shards. */
    NamespaceInfo getInfoWithoutShardTotals();

    /** Returns what this replica has observed as the primary; null on a backup, and without shard sets. */
    @Nullable
    ShardStatistics computeShardStatistics();

    /** Returns this replica's non-ephemeral keys from {@code fromKey} on, for forced recovery. Empty at the end. */
    List<KeyValue> exportKeys(ByteString fromKey, int maxBytes);

    /** Returns all that a copy of the namespace gets beside its keys: in a backup, an export and a forced recovery. */
    NamespaceSettings exportSettings();

    /** Frees the keys below {@code endKey} of a private copy, which may then only be exported. Returns their heap bytes. */
    long discardKeysBefore(ByteString endKey);

    /** Returns the heap that superseded versions and events use. */
    long getHistoryBytes();

    /** Returns true if the last put had to wait for a paged list. */
    boolean isDelayingPutsForList();

    /** Returns the revisions that the readers of this replica still need. */
    HistoryPins getHistoryPins();
    /** Estimates the heap of the keys, sessions, elections and client table, in constant time. */
    long getStateBytes();

    /** Returns the heap that is freed once the queued entries are applied and the open snapshots are released. */
    long getTransientBytes();

    /** Returns the work of the entries so far, which a replay would repeat, as the equivalent number of small records. */
    long getProcessedRecordCount();

    /** Returns the logged allocation of the state, or 0 if there is none. */
    long getAllocatedBytes();
}

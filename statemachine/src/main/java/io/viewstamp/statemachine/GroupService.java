package io.viewstamp.statemachine;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.Request;
import java.util.List;

/** The state machine of one replica and, while that replica is the serving primary, its request handling. */
public interface GroupService {
    /** Executes a committed command. Op-numbers increase, with gaps for the replication protocol's own entries. */
    void apply(long opNumber, byte[] command);

    /** The replica is primary and has executed every entry of earlier views. */
    void startServing();

    /** Fails every open request and stream, and drops all state that is not replicated. */
    void stopServing();

    /** Handles a request addressed to this group; called only while serving. Invalid input gets a failure. */
    void handle(Request request, Caller caller);

    /** Ends the streams of a closed connection. */
    void onCallerClosed(Caller caller);

    /** Resumes the streams that paused while {@link Caller#isWritable} was false. */
    void onCallerWritable(Caller caller);

    /** Runs timers; called about every 20 ms while serving. */
    void tick();

    /** Captures the state after the last applied command, in time independent of the number of keys. */
    Snapshot takeSnapshot();

    /** Returns this replica's counters, which may lag. */
    NamespaceInfo getInfo();

    /** Returns this replica's non-ephemeral keys from {@code fromKey} on, for forced recovery. Empty at the end. */
    List<KeyValue> exportKeys(ByteString fromKey, int maxBytes);

    /** Returns the heap that superseded versions and events use. */
    long getHistoryBytes();
}

package io.viewstamp.statemachine.watch;

import com.google.protobuf.MessageLite;
import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.Caller;
import io.viewstamp.statemachine.codec.SharedResponse;
import org.jspecify.annotations.Nullable;

/** One open stream. It is a position in the state and buffers nothing: if it cannot send a change, it later catches up. */
public abstract class ResponseStream {
    final Caller caller;
    final long requestId;
    private final FanOut fanOut;

    /** The size of the request that opened the stream. */
    int requestBytes;

    /** Null for a stream of grants, which no limit of a client counts. */
    ClientStreams.@Nullable Usage clientUsage;

    /** The caller has not been sent the latest state. */
    boolean isBehind;

    /** The stream is confirmed, and {@link #start} waits for its turn. */
    boolean isStartDeferred;

    ResponseStream(FanOut fanOut, Caller caller, long requestId) {
        this.fanOut = fanOut;
        this.caller = caller;
        this.requestId = requestId;
    }

    /** Returns true for a stream that waits for its own connection only, and never for other streams. */
    boolean hasPriority() {
        return false;
    }

    /** Returns true for a stream of keys or owners, whose volume must wait for the node's buffers. */
    boolean isBulk() {
        return false;
    }

    /** Returns true if {@link #start} sends at most a small response, and so need not wait for the stream's turn. */
    boolean startsAtOnce() {
        return false;
    }

    /** Subscribes to changes, and sends the first response or marks the stream as behind. */
    abstract void start();

    /** Unsubscribes; also called for a stream that has not started. */
    abstract void stop();

    /** Called for a stream that is behind and awaits a call of {@link #catchUp}. */
    void onCatchUpScheduled() {}

    /** Sends a bounded part of what the caller has missed. */
    abstract void catchUp();

    /** Returns true if a change may be sent now; otherwise the stream is behind from here on. */
    final boolean checkReady() {
        if (!isBehind && !fanOut.canSendNow(this)) {
            markBehind();
        }
        return !isBehind;
    }

    final void markBehind() {
        isBehind = true;
        fanOut.scheduleCatchUp(this);
    }

    final void send(Response.Builder response) {
        caller.send(response.setId(requestId).build());
    }

    final void sendShared(int bodyFieldNumber, MessageLite ownFields, byte[] sharedFields) {
        caller.send(new SharedResponse(requestId, bodyFieldNumber, ownFields, sharedFields));
    }
}

package io.viewstamp.statemachine.watch;

import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.Caller;

/** One open stream. While its caller is not writable it buffers nothing, and later catches up from the state. */
public abstract class ResponseStream {
    final Caller caller;
    final long requestId;

    /** The size of the request that opened the stream. */
    int requestBytes;

    /** The caller has not been sent the latest state. */
    boolean isBehind;

    /** The stream is confirmed, and {@link #start} waits until its caller can receive. */
    boolean isStartDeferred;

    /** Carries keys or owners, whose volume must wait for the node's buffers. Grants and leaders never do. */
    boolean isBulk;

    ResponseStream(Caller caller, long requestId) {
        this.caller = caller;
        this.requestId = requestId;
    }

    /** Subscribes to changes and sends the first response. */
    abstract void start();

    /** Unsubscribes; also called for a stream that has not started. */
    abstract void stop();

    /** Called for a stream that is behind and awaits a call of {@link #catchUp}. */
    void onCatchUpScheduled() {}

    /** Sends a bounded part of what the caller has missed. */
    abstract void catchUp();

    /** Returns true if a change may be sent now; otherwise the stream is behind from here on. */
    final boolean checkReady() {
        isBehind = isBehind || !caller.isWritable();
        return !isBehind;
    }

    final void send(Response.Builder response) {
        caller.send(response.setId(requestId).build());
    }
}

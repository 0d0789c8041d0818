package io.viewstamp.client.core.connection;

import io.viewstamp.protocol.Response;

/** One request on a {@link NodeConnection}. It is open until its response, or a stream until its failure or cancellation. */
public abstract class OpenRequest {
    public enum Kind {
        /** A healthy node responds without a delay of its own choosing. */
        PROMPT,
        /** As {@link #PROMPT} for the first response. */
        STREAM,
        /** As {@link #PROMPT}, but holds no part of the window, and its sender decides when it is late. */
        RENEWAL,
        /** May take any time, which says nothing about the node or the network. */
        LONG_RUNNING
    }

    /** Receives a request's responses. */
    public interface Receiver {
        void onResponse(Response response, long nowNanos);
    }

    public final Kind kind;
    public long id;
    public long sentNanos;

    /** The part of the connection's window that the request holds; 0 after its first response. */
    int weight;

    protected OpenRequest(Kind kind) {
        this.kind = kind;
    }

    public static OpenRequest create(Kind kind, Receiver receiver) {
        return new OpenRequest(kind) {
            @Override
            protected void onResponse(Response response, long nowNanos) {
                receiver.onResponse(response, nowNanos);
            }
        };
    }

    public int getWeight() {
        return weight;
    }

    /** True if no call waits for the response any more. */
    protected boolean isAbandoned() {
        return false;
    }

    protected abstract void onResponse(Response response, long nowNanos);
}

package io.viewstamp.client.core;

import io.viewstamp.protocol.Response;

/** One request on a {@link NodeConnection}. It is open until its response, or a stream until its failure or cancellation. */
abstract class OpenRequest {
    enum Kind {
        /** A healthy node responds without a delay of its own choosing. */
        PROMPT,
        /** As {@link #PROMPT} for the first response. */
        STREAM,
        /** May take any time, which says nothing about the node or the network. */
        LONG_RUNNING
    }

    /** Receives a request's responses. */
    interface Receiver {
        void onResponse(Response response, long nowNanos);
    }

    final Kind kind;
    long id;
    long sentNanos;

    /** The part of the connection's window that the request holds; 0 after its first response. */
    int weight;

    OpenRequest(Kind kind) {
        this.kind = kind;
    }

    static OpenRequest create(Kind kind, Receiver receiver) {
        return new OpenRequest(kind) {
            @Override
            void onResponse(Response response, long nowNanos) {
                receiver.onResponse(response, nowNanos);
            }
        };
    }

    abstract void onResponse(Response response, long nowNanos);
}

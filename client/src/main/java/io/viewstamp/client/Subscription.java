package io.viewstamp.client;

import java.util.concurrent.CompletableFuture;

/** An open stream. A slow listener costs bounded memory: the client suspends the stream and resumes it later. */
public interface Subscription extends AutoCloseable {
    /** Completes normally after {@link #close}, and exceptionally with the error that ended the stream. */
    CompletableFuture<Void> whenEnded();

    /** Ends the stream without blocking and drops undelivered messages. */
    @Override
    void close();
}

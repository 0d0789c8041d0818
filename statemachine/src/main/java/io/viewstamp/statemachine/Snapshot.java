package io.viewstamp.statemachine;

import java.io.IOException;
import java.io.OutputStream;

/** An immutable capture of a service's replicated state. */
public interface Snapshot {
    /** Serializes the state; may run on any thread while the service applies further commands. */
    void writeTo(OutputStream output) throws IOException;

    /** Lets the service reuse memory. Called at most once, on the service's thread, after the last {@link #writeTo}. */
    void release();
}

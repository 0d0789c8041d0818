package io.viewstamp.client.spi;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.ReportExitRequest;

/** Passes a client's sessions to an agent, which ends them when the process has exited. No method may block or throw. */
public interface SessionRegistrar {
    /** Returns an unpredictable secret for a new session. Called on any thread. */
    ByteString createSecret();

    /** {@code report} is the request that ends the session. */
    void registerSession(ReportExitRequest report);

    /** Called once the session of {@code report} has ended. */
    void unregisterSession(ReportExitRequest report);
}

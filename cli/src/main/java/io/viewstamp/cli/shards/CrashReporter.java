package io.viewstamp.cli.shards;

import com.google.protobuf.ByteString;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.spi.SessionRegistrar;
import io.viewstamp.protocol.ReportExitRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.SessionSecrets;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Lets "shards join" report the crash of its COMMAND as an agent would. That is one commit, whereas a leave first runs a
 * callback for each shard. Passes each registration on to the agent, if there is one.
 */
final class CrashReporter implements SessionRegistrar {
    private static final long TIMEOUT_MILLIS = 1000;

    private final @Nullable SessionRegistrar agent;
    private final AtomicReference<@Nullable ReportExitRequest> currentReport = new AtomicReference<>();

    CrashReporter(@Nullable SessionRegistrar agent) {
        this.agent = agent;
    }

    /** Ends the session at once, so COMMAND and its descendants must have ended. Ignores failures, because a leave follows. */
    void reportCrash(Namespace namespace) {
        ReportExitRequest report = currentReport.get();
        if (report != null) {
            namespace
                    .getRaw()
                    .call(Request.newBuilder().setReportExit(report).build())
                    .handle((_, _) -> true)
                    .completeOnTimeout(false, TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                    .join();
        }
    }

    @Override
    public ByteString createSecret() {
        return SessionSecrets.createSecret();
    }

    @Override
    public void registerSession(ReportExitRequest report) {
        currentReport.set(report);
        if (agent != null) {
            agent.registerSession(report);
        }
    }

    @Override
    public void unregisterSession(ReportExitRequest report) {
        currentReport.compareAndSet(report, null);
        if (agent != null) {
            agent.unregisterSession(report);
        }
    }
}

package io.viewstamp.statemachine.serving;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureGate;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Request;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.log.LogWriter;

/** Raises the group's {@link FeatureLevel} on the primary, and keeps commands of a higher level out of the log. */
final class FeatureUpgrade {
    private final ServiceContext context;
    private final LogWriter log;

    /** The level at the end of the log, at which the next entry executes. */
    private int loggedLevel;

    FeatureUpgrade(ServiceContext context, LogWriter log, int level) {
        this.context = context;
        this.log = log;
        this.loggedLevel = level;
    }

    int getLoggedLevel() {
        return loggedLevel;
    }

    void raiseLevelIfSupported(boolean isActive) {
        if (loggedLevel < FeatureLevel.CURRENT) {
            int level = Math.max(context.getSupportedFeatureLevel(), context.getGuaranteedFeatureLevel(isActive));
            if (level > loggedLevel && log.submit(LogEntry.newBuilder().setFeatureLevel(level))) {
                loggedLevel = level;
            }
        }
    }

    /** Throws {@code RequestException} if {@code request} needs more than {@code groupLevel}. */
    static void checkRequest(Request request, int groupLevel, ServiceContext context) {
        int requiredLevel = FeatureGate.getRequiredLevel(request);
        if (requiredLevel > groupLevel) {
            int supportedLevel = context.getSupportedFeatureLevel();
            boolean temporary = supportedLevel == FeatureLevel.UNKNOWN || supportedLevel >= requiredLevel;
            throw new RequestException(
                    temporary ? FailureCode.UNAVAILABLE : FailureCode.UNSUPPORTED,
                    "the request needs feature_level=" + requiredLevel + ", and the namespace has " + groupLevel
                            + " until all nodes are upgraded and its members are reachable");
        }
    }
}

package io.viewstamp.statemachine.commands;

import io.viewstamp.statemachine.NamespaceOptions;

/** The values that only the primary knows, and that a handler may copy into a log entry. */
public interface PrimaryInputs {
    /** Returns the level at which the next entry of the log executes. */
    int getLoggedFeatureLevel();

    long getGroupId();

    NamespaceOptions getOptions();

    /** Returns true if the renewals of the session show that its client has recently been past its deadline during the grant. */
    boolean wasLateDuringGrant(long sessionId, long token);
}

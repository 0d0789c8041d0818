package io.viewstamp.server.hosting;

import io.viewstamp.server.api.ControlPlane;
import io.viewstamp.server.serving.ServingLoop;
import java.util.function.Consumer;

/** The loop that runs a {@link HostedGroup}. */
interface GroupOwner extends ServingLoop {
    /** Returns how late the loop runs its timers. */
    long getDelayNanos();

    boolean isStorageBacklogged();

    /** Starts loading the state of another replica, if one waits. */
    void startNextLoader();

    void removeGroup(long groupId);

    /** Runs {@code action} on the control loop, unless the control plane's start will supersede it. */
    void callControlPlane(Consumer<ControlPlane> action);

    /** The description of {@code group} may have changed since its last call of {@link HostedGroup#describeChange}. */
    void onReportOutdated(HostedGroup group);

    /** Wakes {@code group} once, at the next evidence of a backlog of renewals. */
    void wakeOnRenewalBacklog(HostedGroup group);
}

package io.viewstamp.server.serving;

import io.viewstamp.server.admission.DeliveryWindow;
import io.viewstamp.server.admission.RequestLimit;
import io.viewstamp.server.admission.RequestScheduler;
import io.viewstamp.server.admission.RequestSource;
import io.viewstamp.server.admission.RouteNotifier;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.statemachine.codec.ClientRequest;

/** What the {@link GroupRequests} of one loop share. */
public interface ServingLoop {
    Loop getLoop();

    RequestLimit getRequestLimit();

    RequestScheduler getRequestScheduler();

    DeliveryWindow getDeliveryWindow();

    RouteNotifier getRouteNotifier();

    BackupVersion getBackupVersion();

    LinkRounds getLinkRounds(String peer);

    /** Returns true while the node refuses the clients of {@code groupId}. */
    boolean isSuspended(long groupId);

    /** Returns the estimated time at which a request that is read now reached its socket. */
    long estimateArrivalNanos();

    /** Passes {@code request} to its group, or refuses it. */
    void onRequest(ClientRequest request, int weight, long arrivalNanos, RequestSource source);
}

package io.viewstamp.client.internal.session;

import io.viewstamp.client.Session;
import java.time.Duration;

/** Acknowledges renewals with an exact round trip, whatever the client has sent. */
public final class TestRenewals {
    private TestRenewals() {}

    public static void acknowledgeRenewal(Session session, Duration roundTrip) {
        DefaultSession renewed = (DefaultSession) session;
        renewed.getContext()
                .runOnLoop(() -> renewed.extendDeadline(renewed.getContext().getNowNanos() - roundTrip.toNanos()));
    }
}

package io.viewstamp.server.hosting;

import io.viewstamp.protocol.KnownView;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Route;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The locate_primary requests whose sender already knows the group's view. Answering them at once would make every
 * client of a slow primary poll, which multiplies the load that made it slow. They count as open requests, which
 * bounds their number.
 */
final class HeldProbes {
    /** With the time that a request may be parked afterwards, this stays below the client's probe timeout. */
    private static final long MAX_HOLD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final HostedGroup group;
    private final ArrayDeque<ParkedRequest> probes = new ArrayDeque<>(0);

    HeldProbes(HostedGroup group) {
        this.group = group;
    }

    /** Holds the locate_primary {@code request} if it names the current view; otherwise returns false. */
    boolean tryHold(Request request, int weight, GroupCaller caller, long nowNanos) {
        return request.hasKnownView()
                && isCurrent(request.getKnownView())
                && probes.add(new ParkedRequest(request, weight, caller, nowNanos));
    }

    /** Returns true if the oldest probe's view is no longer current, or it has been held for the maximum time. */
    boolean hasDueProbe(long nowNanos) {
        ParkedRequest oldest = probes.peek();
        return oldest != null
                && (nowNanos - oldest.parkedNanos() >= MAX_HOLD_NANOS
                        || !isCurrent(oldest.request().getKnownView()));
    }

    ParkedRequest removeOldest() {
        return probes.remove();
    }

    boolean isEmpty() {
        return probes.isEmpty();
    }

    void clear() {
        probes.clear();
    }

    private boolean isCurrent(KnownView known) {
        Route route = group.getRoute();
        return !group.isServing() && route.getEpoch() == known.getEpoch() && route.getView() == known.getView();
    }
}

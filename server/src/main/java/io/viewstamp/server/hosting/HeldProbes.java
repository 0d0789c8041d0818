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

    record Probe(Request request, int weight, GroupCaller caller, long heldNanos) {}

    private final HostedGroup group;
    private final ArrayDeque<Probe> probes = new ArrayDeque<>(0);

    HeldProbes(HostedGroup group) {
        this.group = group;
    }

    /** Returns false if the request is not one to hold. */
    boolean tryHold(Request request, int weight, GroupCaller caller, long nowNanos) {
        return request.hasLocatePrimary()
                && request.hasKnownView()
                && isCurrent(request.getKnownView())
                && probes.add(new Probe(request, weight, caller, nowNanos));
    }

    /** Returns true if the oldest probe has news or has waited long enough. */
    boolean hasDueProbe(long nowNanos) {
        Probe oldest = probes.peek();
        return oldest != null
                && (nowNanos - oldest.heldNanos >= MAX_HOLD_NANOS || !isCurrent(oldest.request.getKnownView()));
    }

    Probe removeOldest() {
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

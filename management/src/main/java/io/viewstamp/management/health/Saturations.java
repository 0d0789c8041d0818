package io.viewstamp.management.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The nodes that have reported lately that they have no CPU time to spare. */
final class Saturations {
    /** A node near its limit is saturated only now and then. */
    private static final long HOLD_NANOS = SECONDS.toNanos(5);

    private static final long LASTING_NANOS = SECONDS.toNanos(10);

    /** {@code startNanos} follows the node's last report without saturation, and {@code endNanos} is its last one with it. */
    private record Period(long startNanos, long endNanos) {}

    private final Map<String, Period> periodsByNode = new HashMap<>();

    void addReport(String node, boolean saturated, long nowNanos) {
        Period period = periodsByNode.get(node);
        if (saturated) {
            periodsByNode.put(node, new Period(period == null ? nowNanos : period.startNanos(), nowNanos));
        } else if (period != null) {
            periodsByNode.put(node, new Period(nowNanos, period.endNanos()));
        }
    }

    Set<String> listRecentNodes(long nowNanos) {
        periodsByNode.values().removeIf(period -> nowNanos - period.endNanos() > HOLD_NANOS);
        return Set.copyOf(periodsByNode.keySet());
    }

    /** Returns the nodes that have been saturated without interruption for {@link #LASTING_NANOS}. */
    Set<String> listLastingNodes() {
        return periodsByNode.entrySet().stream()
                .filter(entry -> entry.getValue().endNanos() - entry.getValue().startNanos() >= LASTING_NANOS)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }
}

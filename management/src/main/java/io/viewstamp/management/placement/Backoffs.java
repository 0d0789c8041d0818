package io.viewstamp.management.placement;

import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.placement.MemberSelector.Candidate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The nodes that this manager does not ask for a permit at present. */
final class Backoffs {
    private static final long BUSY_NANOS = TimeUnit.MILLISECONDS.toNanos(750);
    private static final long EXCLUSION_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** A node that refuses this often without a grant between is excluded, so that it cannot block a repair. */
    private static final int MAX_REFUSAL_COUNT = 30;

    private record Backoff(long endNanos, int refusalCount, boolean excluded) {}

    private final ManagerHost host;
    private final Map<String, Backoff> backoffs = new HashMap<>();

    Backoffs(ManagerHost host) {
        this.host = host;
    }

    void recordGrant(String node) {
        backoffs.remove(node);
    }

    void recordRefusal(String node) {
        Backoff previous = backoffs.get(node);
        boolean recent = previous != null && host.getNanoTime() - previous.endNanos() < EXCLUSION_NANOS;
        int refusalCount = previous != null && recent ? previous.refusalCount() + 1 : 1;
        if (refusalCount >= MAX_REFUSAL_COUNT) {
            excludeNode(node);
        } else {
            backoffs.put(node, new Backoff(host.getNanoTime() + BUSY_NANOS, refusalCount, false));
        }
    }

    /** For a refusal that is expected to repeat, and so never leads to an exclusion. */
    void postponeNode(String node) {
        backoffs.put(node, new Backoff(host.getNanoTime() + BUSY_NANOS, 0, false));
    }

    void excludeNode(String node) {
        backoffs.put(node, new Backoff(host.getNanoTime() + EXCLUSION_NANOS, 0, true));
    }

    boolean isAvailable(String node) {
        Backoff backoff = backoffs.get(node);
        return backoff == null || host.getNanoTime() - backoff.endNanos() >= 0;
    }

    /**
     * Returns the available candidates that are about as good as the best one that is not excluded. If those are all
     * busy, waiting costs less than a move to a worse node, which a second move would have to correct.
     */
    List<Candidate> selectAvailable(List<Candidate> ranked, int loadLevelTolerance) {
        List<Candidate> usable = ranked.stream()
                .filter(candidate -> !isExcluded(candidate.node()))
                .toList();
        if (usable.isEmpty()) {
            // Without an alternative, an exclusion would only delay the move.
            return ranked;
        }
        Candidate best = usable.getFirst();
        return usable.stream()
                .takeWhile(candidate -> candidate.zoneOverlap() == best.zoneOverlap()
                        && candidate.loadLevel() <= best.loadLevel() + loadLevelTolerance)
                .filter(candidate -> isAvailable(candidate.node()))
                .toList();
    }

    private boolean isExcluded(String node) {
        Backoff backoff = backoffs.get(node);
        return backoff != null && backoff.excluded() && !isAvailable(node);
    }
}

package io.viewstamp.replication;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** Hints about which members can act as primary. */
final class MemberHealth {
    private final ReplicaHost host;
    private final ProtocolClock clock;
    private final Map<String, Long> lastPollMillis = new HashMap<>();

    MemberHealth(ReplicaHost host, ProtocolClock clock) {
        this.host = host;
        this.clock = clock;
    }

    void markRecovering(String member) {
        lastPollMillis.put(member, clock.getMillis());
    }

    void markRecovered(String member) {
        if (!lastPollMillis.isEmpty()) {
            lastPollMillis.remove(member);
        }
    }

    /** Returns false for a member that is known to be down or recovering. */
    boolean isEligible(String member) {
        if (member.equals(host.getNodeName())) {
            return true;
        }
        return host.isReachable(member) && !isRecovering(member);
    }

    boolean isRecovering(String member) {
        Long pollMillis = lastPollMillis.get(member);
        return pollMillis != null && clock.getMillisSince(pollMillis) < Timeouts.RECOVERING_HINT_MILLIS;
    }

    boolean hasRecoveringMember() {
        return !lastPollMillis.isEmpty() && lastPollMillis.keySet().stream().anyMatch(this::isRecovering);
    }

    /**
     * Returns the view that replaces the current one. Only the first two attempts after a normal view skip impaired members,
     * because one of them may be the only member that reaches a quorum.
     */
    long findSuccessorView(Metadata metadata, int failedViewCount, Predicate<String> acceptable) {
        Configuration configuration = metadata.configuration;
        String primary = configuration.getPrimary(metadata.view);
        Predicate<String> preferred = acceptable.and(
                member -> !member.equals(primary) && !host.isImpaired(member) && !host.hasLongApplyLag(member));
        boolean skipsImpaired = (metadata.view == metadata.lastNormalView || failedViewCount == 0)
                && configuration.members().stream().anyMatch(preferred);
        return findNextView(configuration, metadata.view, skipsImpaired ? preferred : acceptable);
    }

    /** Returns the first view after {@code view} whose primary is {@code acceptable}, or else the next view. */
    static long findNextView(Configuration configuration, long view, Predicate<String> acceptable) {
        for (long next = view + 1; next <= view + configuration.members().size(); next++) {
            if (acceptable.test(configuration.getPrimary(next))) {
                return next;
            }
        }
        return view + 1;
    }
}

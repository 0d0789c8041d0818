package io.viewstamp.replication;

import io.viewstamp.replication.Message.RecoveryPollResponse;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/** The latest answers to a recovering member's polls, and what they allow. */
final class RecoveryPoller {
    /** What the answers say about a group recovery. */
    enum Verdict {
        WAIT,
        PROPOSE,
        TOO_MANY_LOSSES
    }

    private record Reply(RecoveryPhase phase, boolean stateLost, long view, long receivedMillis) {}

    private final ReplicaContext context;
    private final Map<String, Reply> responses = new TreeMap<>();

    RecoveryPoller(ReplicaContext context) {
        this.context = context;
    }

    void add(String member, long view, RecoveryPollResponse response) {
        responses.put(member, new Reply(response.phase(), response.stateLost(), view, context.clock.getMillis()));
    }

    void clear() {
        responses.clear();
    }

    /** Returns true once some answer must have carried the highest incarnation that this member ever voted with. */
    boolean knowsOwnIncarnation() {
        return countRecovered() >= context.getQuorumSize() || hasAllResponses();
    }

    private long countRecovered() {
        return responses.values().stream()
                .filter(reply -> reply.phase() == RecoveryPhase.RECOVERED)
                .count();
    }

    private boolean hasAllResponses() {
        return context.getOtherMembers().stream()
                .allMatch(member -> responses.containsKey(member) || context.metadata.declaredLost.contains(member));
    }

    boolean hasResponded(String member) {
        return responses.containsKey(member);
    }

    /**
     * Group recovery disrupts a view, so it is proposed only when all members have answered recently and too few of
     * them have recovered to form a quorum.
     */
    Verdict evaluateGroupRecovery() {
        responses
                .values()
                .removeIf(reply ->
                        context.clock.getMillisSince(reply.receivedMillis()) > Timeouts.RECOVERING_HINT_MILLIS);
        if (!hasAllResponses() || countRecovered() >= context.getQuorumSize()) {
            return Verdict.WAIT;
        }
        if (hasTooManyLosses()) {
            return Verdict.TOO_MANY_LOSSES;
        }
        boolean allWaiting = responses.values().stream()
                .allMatch(reply -> reply.phase() == RecoveryPhase.RECOVERED || reply.phase() == RecoveryPhase.WAITING);
        return allWaiting ? Verdict.PROPOSE : Verdict.WAIT;
    }

    /** Counts a member without an answer as lost. */
    boolean hasTooManyLosses() {
        return context.getMembers().stream().filter(this::hasLostState).count() >= context.getQuorumSize();
    }

    /** Returns this member's index in the order of proposers: the recovering members, those with intact state first. */
    int getProposerRank() {
        return context.getMembers().stream()
                .filter(member -> !hasRecovered(member))
                .sorted(Comparator.comparing(this::hasLostState))
                .toList()
                .indexOf(context.self);
    }

    private boolean hasRecovered(String member) {
        Reply reply = responses.get(member);
        return reply != null && reply.phase() == RecoveryPhase.RECOVERED;
    }

    private boolean hasLostState(String member) {
        if (member.equals(context.self)) {
            return context.metadata.stateLost;
        }
        Reply reply = responses.get(member);
        return reply == null || reply.stateLost();
    }

    long getHighestView() {
        return responses.values().stream().mapToLong(Reply::view).reduce(context.metadata.view, Math::max);
    }
}

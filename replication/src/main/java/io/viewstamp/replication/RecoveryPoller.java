package io.viewstamp.replication;

import io.viewstamp.replication.Message.RecoveryPollResponse;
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

    private record Answer(RecoveryPhase phase, boolean stateLost, long view, long receivedMillis) {}

    private final ReplicaContext context;
    private final Map<String, Answer> answers = new TreeMap<>();

    RecoveryPoller(ReplicaContext context) {
        this.context = context;
    }

    void add(String member, long view, RecoveryPollResponse response) {
        answers.put(member, new Answer(response.phase(), response.stateLost(), view, context.clock.getMillis()));
    }

    void clear() {
        answers.clear();
    }

    /** Returns true once some answer must have carried the highest incarnation that this member ever voted with. */
    boolean knowsOwnIncarnation() {
        return countRecovered() >= context.getQuorumSize() || hasAllAnswers();
    }

    private long countRecovered() {
        return answers.values().stream()
                .filter(answer -> answer.phase() == RecoveryPhase.RECOVERED)
                .count();
    }

    private boolean hasAllAnswers() {
        return context.getOtherMembers().stream()
                .allMatch(member -> answers.containsKey(member) || context.metadata.declaredLost.contains(member));
    }

    boolean hasAnswered(String member) {
        return answers.containsKey(member);
    }

    /**
     * Group recovery disrupts a view, so it is proposed only when all members have answered recently and too few of
     * them have recovered to form a quorum. The first waiting member with intact state proposes it.
     */
    Verdict evaluate() {
        answers.values()
                .removeIf(answer ->
                        context.clock.getMillisSince(answer.receivedMillis()) > Timeouts.RECOVERING_HINT_MILLIS);
        if (!hasAllAnswers() || countRecovered() >= context.getQuorumSize()) {
            return Verdict.WAIT;
        }
        if (context.getMembers().stream().filter(this::hasLostState).count() >= context.getQuorumSize()) {
            return Verdict.TOO_MANY_LOSSES;
        }
        boolean allWaiting = answers.values().stream()
                .allMatch(
                        answer -> answer.phase() == RecoveryPhase.RECOVERED || answer.phase() == RecoveryPhase.WAITING);
        boolean proposer = context.getMembers().stream()
                .filter(member -> !hasLostState(member) && !hasRecovered(member))
                .findFirst()
                .filter(context.self::equals)
                .isPresent();
        return allWaiting && proposer ? Verdict.PROPOSE : Verdict.WAIT;
    }

    private boolean hasRecovered(String member) {
        Answer answer = answers.get(member);
        return answer != null && answer.phase() == RecoveryPhase.RECOVERED;
    }

    private boolean hasLostState(String member) {
        if (member.equals(context.self)) {
            return context.metadata.stateLost;
        }
        Answer answer = answers.get(member);
        return answer == null || answer.stateLost();
    }

    long getHighestView() {
        return answers.values().stream().mapToLong(Answer::view).reduce(context.metadata.view, Math::max);
    }
}

package io.viewstamp.replication;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A requested member list that waits on the primary until its learners have caught up (section 7.5). */
final class ReconfigurationRequest {
    private final ReplicaContext context;
    private final List<String> members;
    private final Map<String, LearnerLag> learners = new HashMap<>();
    private long renewedMillis;
    private long barrierMillis;

    /** The no-op that the remaining members must sync first; 0 while the request is not ready. */
    long barrierOpNumber;

    ReconfigurationRequest(ReplicaContext context, List<String> members) {
        this.context = context;
        this.members = List.copyOf(members);
        List<String> current = context.getMembers();
        long addedCount =
                members.stream().filter(node -> !current.contains(node)).count();
        long removedCount =
                current.stream().filter(node -> !members.contains(node)).count();
        if (addedCount + removedCount != 2 || members.isEmpty() || new HashSet<>(members).size() != members.size()) {
            throw new IllegalArgumentException(
                    "members=" + members + " must swap one member of " + current + ", add two or remove two");
        }
        renew();
    }

    boolean hasMembers(List<String> requested) {
        return requested.size() == members.size() && requested.containsAll(members);
    }

    boolean includes(String node) {
        return members.contains(node);
    }

    void renew() {
        renewedMillis = context.clock.getMillis();
    }

    boolean isExpired() {
        return context.clock.getMillisSince(renewedMillis) > Timeouts.RECONFIGURATION_REQUEST_MILLIS;
    }

    void onLearnerProgress(String node, long incarnation, long commitNumber) {
        LearnerLag learner = learners.get(node);
        if (learner == null || learner.incarnation != incarnation) {
            learner = new LearnerLag(context, incarnation);
            learners.put(node, learner);
        }
        learner.onReport(commitNumber);
    }

    /**
     * Returns true if a quorum of both configurations is caught up, once the learners are. A change that removes a
     * caught-up member needs all the next members, because it would otherwise lower the number of tolerated failures.
     */
    boolean areMembersReady(List<String> caughtUpBackups) {
        List<String> current = context.getMembers();
        if (caughtUpBackups.size() + 1 < context.getQuorumSize()) {
            return false;
        }
        List<String> laggingBackups = new ArrayList<>(context.getOtherMembers());
        laggingBackups.removeAll(caughtUpBackups);
        boolean removesCaughtUpMember =
                current.stream().anyMatch(node -> !includes(node) && !laggingBackups.contains(node));
        int maxLaggingCount = removesCaughtUpMember ? 0 : members.size() / 2;
        return laggingBackups.stream().filter(this::includes).count() <= maxLaggingCount;
    }

    Configuration buildConfiguration(List<String> caughtUpBackups) {
        List<String> current = context.getMembers();
        Metadata metadata = context.metadata;
        // The first member is the first primary: this replica if it stays, or else an up-to-date backup.
        var ordered = new ArrayList<>(members);
        ordered.sort(Comparator.comparing((String node) -> !node.equals(context.self))
                .thenComparing(node -> !caughtUpBackups.contains(node)));
        List<Long> incarnations = ordered.stream()
                .map(node -> current.contains(node)
                        ? metadata.incarnations[current.indexOf(node)]
                        : Objects.requireNonNull(learners.get(node)).incarnation)
                .toList();
        return new Configuration(
                metadata.configuration.epoch() + 1,
                context.state.getOpNumber() + 1,
                metadata.view,
                ordered,
                incarnations,
                current);
    }

    /**
     * A learner that clients outrun may replace an unreachable member. It catches up once the quorum needs it, because the
     * writes then wait, whereas the unreachable member would leave the group without a quorum.
     */
    boolean areLearnersReady() {
        boolean replacesFailedMember =
                context.getOtherMembers().stream().anyMatch(node -> !includes(node) && !context.host.isReachable(node));
        return members.stream().allMatch(node -> context.getMembers().contains(node) || learners.containsKey(node))
                && learners.values().stream()
                        .allMatch(learner -> learner.isCaughtUp() || (replacesFailedMember && learner.isOutrun()));
    }

    /** Returns true if every learner has reported a moment ago, or since the barrier was appended. */
    boolean areLearnersResponsive() {
        return haveLearnersReportedWithin(
                Math.max(Timeouts.MAX_RETRY_MILLIS, context.clock.getMillisSince(barrierMillis) - 1));
    }

    /** A learner reports only between its syncs, which may take as long as those of the barrier. */
    boolean isLearnerReportExpected() {
        return haveLearnersReportedWithin(4 * context.clock.getMillisSince(barrierMillis));
    }

    private boolean haveLearnersReportedWithin(long periodMillis) {
        return learners.values().stream().allMatch(learner -> learner.hasReportedWithin(periodMillis));
    }

    void appendBarrier() {
        context.state.append(LogEntries.createNoOp());
        barrierOpNumber = context.state.getOpNumber();
        barrierMillis = context.clock.getMillis();
    }

    boolean hasLaggingLearner() {
        return learners.entrySet().stream()
                .anyMatch(entry -> entry.getValue().isThrottlingClients() && context.host.isReachable(entry.getKey()));
    }
}

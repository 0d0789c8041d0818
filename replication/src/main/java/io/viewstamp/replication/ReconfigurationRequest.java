package io.viewstamp.replication;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A requested member list that waits on the primary until its learners have caught up (section 7.5). */
final class ReconfigurationRequest {
    private static final int MAX_LEARNER_LAG_BYTES = 1024 * 1024;

    private record LearnerPosition(long incarnation, long commitNumber, long receivedMillis) {}

    private final ReplicaContext context;
    private final List<String> members;
    private final Map<String, LearnerPosition> learners = new HashMap<>();
    private long renewedMillis;

    /** The no-op that a quorum of the next configuration must sync first; 0 while the request is not ready. */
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
        learners.put(node, new LearnerPosition(incarnation, commitNumber, context.clock.getMillis()));
    }

    /** Returns the next configuration once every learner, and a quorum of that configuration, is caught up. */
    @Nullable
    Configuration buildIfReady(List<String> caughtUpBackups, boolean primaryCaughtUp) {
        List<String> current = context.getMembers();
        // The first member is the first primary: this replica if it stays, or else an up-to-date backup.
        var ordered = new ArrayList<>(members);
        ordered.sort(Comparator.comparing((String node) -> !node.equals(context.self))
                .thenComparing(node -> !caughtUpBackups.contains(node)));
        var incarnations = new ArrayList<Long>();
        int readyCount = 0;
        for (String node : ordered) {
            LearnerPosition learner = learners.get(node);
            if (current.contains(node)) {
                incarnations.add(context.metadata.incarnations[current.indexOf(node)]);
                readyCount += (node.equals(context.self) ? primaryCaughtUp : caughtUpBackups.contains(node)) ? 1 : 0;
            } else if (learner != null && isCaughtUp(learner)) {
                incarnations.add(learner.incarnation());
                readyCount++;
            } else {
                return null;
            }
        }
        Metadata metadata = context.metadata;
        var next = new Configuration(
                metadata.configuration.epoch() + 1,
                context.state.getOpNumber() + 1,
                metadata.view,
                ordered,
                incarnations,
                current);
        return readyCount >= next.getQuorumSize() ? next : null;
    }

    private boolean isCaughtUp(LearnerPosition learner) {
        ReplicaLog log = context.state.log;
        return context.clock.getMillisSince(learner.receivedMillis()) <= Timeouts.MAX_RETRY_MILLIS
                && log.getBytesAfter(learner.commitNumber()) - log.getBytesAfter(context.state.getCommitNumber())
                        <= MAX_LEARNER_LAG_BYTES;
    }
}

package io.viewstamp.replication;

import io.viewstamp.replication.Message.TransferProbe;
import java.util.stream.Stream;

/**
 * Maintains {@link Metadata#declaredLost}. A declaration lets a group recovery omit a member, so it must end once that
 * member can hold state again: when a message from it arrives, or a crash vector shows that it has begun a recovery. A
 * recovery registers its incarnation with f+1 other members, so one of them tells a member whose disk is an old copy.
 */
final class LossDeclarations {
    /** What a group recovery adds to the incarnation of a member that it omits. The member's own recoveries add far less. */
    private static final long EXCLUSION_INCREMENT = 1 << 20;

    private final ReplicaContext context;
    private final Metadata metadata;
    private final RetryTimer probeTimer;

    LossDeclarations(ReplicaContext context) {
        this.context = context;
        metadata = context.metadata;
        probeTimer = new RetryTimer(context.clock);
    }

    /** Returns true if only exclusions lead from {@code incarnation} to {@code laterIncarnation}. */
    static boolean isExclusion(long incarnation, long laterIncarnation) {
        return (laterIncarnation - incarnation) % EXCLUSION_INCREMENT == 0;
    }

    /** Voids the votes of {@code member}. */
    void excludeMember(String member) {
        metadata.incarnations[context.getMembers().indexOf(member)] += EXCLUSION_INCREMENT;
        context.state.persist();
    }

    void declareLost(String member) {
        if (!metadata.declaredLost.contains(member)) {
            metadata.declaredLost = Stream.concat(metadata.declaredLost.stream(), Stream.of(member))
                    .sorted()
                    .toList();
            context.state.persist();
            context.state.writeChanges();
        }
    }

    void onMemberReturned(String member) {
        if (metadata.declaredLost.contains(member)) {
            metadata.declaredLost = metadata.declaredLost.stream()
                    .filter(lost -> !lost.equals(member))
                    .toList();
            context.state.persist();
        }
    }

    /** A declaration can arrive after the member's return, and an idle member sends nothing unless it is asked. */
    void probeMembers() {
        if (!metadata.declaredLost.isEmpty() && probeTimer.pollExpired()) {
            var probe = new TransferProbe(context.host.getRandom().nextLong() | 1);
            metadata.declaredLost.stream()
                    .filter(context.host::isReachable)
                    .forEach(member -> context.send(member, probe));
        }
    }
}

package io.viewstamp.replication;

import io.viewstamp.replication.Message.SuspectPrimary;
import java.util.HashMap;
import java.util.Map;

/**
 * The suspicions against the primary of one view. The view advances only on a quorum of current ones, so that one
 * member with a broken link cannot disrupt the group.
 */
final class Suspicions {
    /** A member that lags by more entries would delay its view with a long state transfer. */
    private static final long MAX_PRIMARY_LAG_ENTRIES = 20_000;

    private record Suspicion(long receivedMillis, long commitNumber) {}

    private final ReplicaContext context;
    private final Map<String, Suspicion> byMember = new HashMap<>();

    Suspicions(ReplicaContext context) {
        this.context = context;
    }

    void add(String member, SuspectPrimary message) {
        byMember.put(member, new Suspicion(context.clock.getMillis(), message.commitNumber()));
    }

    boolean isEmpty() {
        return byMember.isEmpty();
    }

    /** Announces or withdraws this replica's own suspicion, and starts a view change on a quorum. */
    void update(boolean suspecting) {
        Suspicion own = byMember.get(context.self);
        if (!suspecting) {
            byMember.remove(context.self);
        } else if (own == null || getAgeMillis(own) >= Timeouts.SUSPICION_INTERVAL_MILLIS) {
            var message = new SuspectPrimary(context.state.getCommitNumber());
            add(context.self, message);
            context.broadcast(message);
        }
        if (byMember.isEmpty()) {
            return;
        }
        byMember.values().removeIf(suspicion -> getAgeMillis(suspicion) > Timeouts.SUSPICION_LIFETIME_MILLIS);
        if (byMember.size() >= context.getQuorumSize() && hasCurrentSuspicionOfOtherMember()) {
            Metadata metadata = context.metadata;
            long view = context.health.findSuccessorView(
                    metadata, context.transitions.getFailedViewCount(), this::isSuitablePrimary);
            if (view > metadata.view + 1) {
                context.host.onEvent(ProtocolEvent.VIEW_SKIPPED);
            }
            context.transitions.startViewChange(view);
        }
    }

    /** No message withdraws a suspicion. A member that still suspects finds the quorum when this one's suspicion arrives. */
    private boolean hasCurrentSuspicionOfOtherMember() {
        return context.getQuorumSize() == 1
                || byMember.entrySet().stream()
                        .anyMatch(entry -> !entry.getKey().equals(context.self)
                                && getAgeMillis(entry.getValue()) <= Timeouts.CURRENT_SUSPICION_MILLIS);
    }

    private boolean isSuitablePrimary(String member) {
        Suspicion suspicion = byMember.get(member);
        if (suspicion == null) {
            return context.health.isEligible(member) && !context.isPrimary(member);
        }
        return byMember.values().stream()
                .allMatch(other -> other.commitNumber() - suspicion.commitNumber() <= MAX_PRIMARY_LAG_ENTRIES);
    }

    private long getAgeMillis(Suspicion suspicion) {
        return context.clock.getMillisSince(suspicion.receivedMillis());
    }
}

package io.viewstamp.replication;

import java.util.Map;
import java.util.TreeMap;

/** The log positions that the primary of a proposed view has collected. Its own vote is implicit. */
final class Votes {
    private final ReplicaContext context;
    private final Map<String, LogPosition> positions = new TreeMap<>();

    Votes(ReplicaContext context) {
        this.context = context;
    }

    void add(String member, LogPosition position) {
        positions.put(member, position);
    }

    boolean remove(String member) {
        return positions.remove(member) != null;
    }

    int getCount() {
        return positions.size() + 1;
    }

    /** Returns true if some log holds the state at the start of the epoch. */
    boolean hasEpochStart() {
        return getCommitNumber() >= context.metadata.configuration.startOpNumber();
    }

    private long getCommitNumber() {
        return positions.values().stream()
                .mapToLong(LogPosition::commitNumber)
                .reduce(context.state.getCommitNumber(), Math::max);
    }

    /** Starts to fetch the greatest log; the transfer is complete at once if this replica's own is as great. */
    StateTransfer fetchGreatestLog() {
        String source = context.self;
        LogPosition greatest = context.state.getPosition();
        for (Map.Entry<String, LogPosition> vote : positions.entrySet()) {
            if (LogPosition.RECENCY.compare(vote.getValue(), greatest) > 0) {
                source = vote.getKey();
                greatest = vote.getValue();
            }
        }
        long commitNumber = getCommitNumber();
        Invariants.requireAtMost("commitNumber", commitNumber, "opNumber of the greatest log", greatest.opNumber());
        if (!source.equals(context.self)) {
            context.host.onEvent(ProtocolEvent.PRIMARY_FETCHED_LOG);
        }
        return StateTransfer.fetchLog(context, source, greatest.opNumber(), commitNumber);
    }
}

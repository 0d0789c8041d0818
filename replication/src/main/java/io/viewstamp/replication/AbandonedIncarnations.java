package io.viewstamp.replication;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tracks whether another member may hold an incarnation from a recovery that an earlier run of this node abandoned. A
 * single member may know it, so only the crash vectors of all members rule it out. This decides only whether a
 * superseded process exits; its replica recovers in either case.
 */
final class AbandonedIncarnations {
    private final Set<String> crashVectorSenders = new HashSet<>();
    private boolean possible;

    /** Called when this replica starts in, or enters, an epoch in which an earlier run may have acted. */
    void markPossible() {
        possible = true;
        crashVectorSenders.clear();
    }

    void markImpossible() {
        possible = false;
    }

    void onCrashVectorMerged(String sender) {
        crashVectorSenders.add(sender);
    }

    /** Returns true at most once, so that two processes with one name cannot keep superseding each other. */
    boolean tryAttributeSupersession(List<String> otherMembers) {
        boolean attributed = possible && !crashVectorSenders.containsAll(otherMembers);
        possible = false;
        return attributed;
    }
}

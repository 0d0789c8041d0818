package io.viewstamp.replication;

import java.util.HashSet;
import java.util.List;

/**
 * The members of one epoch. Views restart at 0 in each epoch, and the primary of view v is member v mod n.
 *
 * @param startOpNumber the op-number of the reconfiguration entry that began this epoch; 0 in epoch 0
 * @param proposalView the view of the previous epoch that appended that entry, which makes the entry unique
 * @param incarnations for each member, the only incarnation that may enter this epoch without recovery
 */
public record Configuration(
        long epoch,
        long startOpNumber,
        long proposalView,
        List<String> members,
        List<Long> incarnations,
        List<String> previousMembers) {

    public Configuration {
        // Each message compares names. With a copy per group, each comparison would be two cache misses.
        members = List.copyOf(members.stream().map(String::intern).toList());
        incarnations = List.copyOf(incarnations);
        previousMembers = List.copyOf(previousMembers);
        if (members.size() % 2 == 0 || new HashSet<>(members).size() != members.size()) {
            throw new IllegalArgumentException("members=" + members + " must be an odd number of distinct nodes");
        }
        if (incarnations.size() != members.size()) {
            throw new IllegalArgumentException("incarnations=" + incarnations + " does not match members=" + members);
        }
    }

    /** Returns the configuration of epoch 0, whose first primary is the first member. */
    public static Configuration createInitial(List<String> members) {
        return new Configuration(0, 0, 0, members, members.stream().map(_ -> 0L).toList(), List.of());
    }

    /** Returns f + 1. */
    public int getQuorumSize() {
        return members.size() / 2 + 1;
    }

    public String getPrimary(long view) {
        return members.get((int) (view % members.size()));
    }
}

package io.viewstamp.management.placement;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.wire.PermitKind;
import java.util.List;

/**
 * One change of a group, proposed by the manager beside its primary.
 *
 * @param members the next epoch's members; for a primary transfer, only the new primary
 * @param claims the permits that the step needs, in the order in which they are requested
 */
record Step(GroupDescriptor group, Action action, Reason reason, List<String> members, List<Claim> claims) {
    enum Action {
        RECONFIGURE,
        TRANSFER_PRIMARY
    }

    enum Reason {
        REPAIR,
        TARGET,
        DRAIN,
        CONSTRAINT,
        BALANCE
    }

    /** A permit that {@code node} grants only if its own view of its load satisfies {@code limit}. */
    record Claim(String node, PermitKind kind, long limit) {}

    static Step createTransfer(GroupDescriptor group, Reason reason, String node, List<Claim> claims) {
        return new Step(group, Action.TRANSFER_PRIMARY, reason, List.of(node), claims);
    }

    /** Puts {@code primary} first, so that it remains the primary in the next epoch. */
    static Step createReconfiguration(
            GroupDescriptor group, Reason reason, String primary, List<String> members, List<Claim> claims) {
        List<String> ordered = members.stream()
                .sorted((first, second) -> Boolean.compare(second.equals(primary), first.equals(primary)))
                .toList();
        return new Step(group, Action.RECONFIGURE, reason, ordered, claims);
    }
}

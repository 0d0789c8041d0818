package io.viewstamp.client.internal.worker;

import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.ShardLoadReport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Divides the loads of one session's memberships among consecutive renewals. Confined to the loop. */
final class LoadCursor {
    private static final int MAX_BYTES_PER_LOAD = 7;

    /** Without the set's name. */
    private static final int MAX_REPORT_HEADER_BYTES = 24;

    /** The memberships whose loads the present round has not sent completely. */
    private final ArrayDeque<DefaultShardMembership> remainingMemberships = new ArrayDeque<>(0);

    /** The next shard of the first remaining membership. */
    private int nextShard;

    boolean hasUnsentLoads() {
        return !remainingMemberships.isEmpty();
    }

    /** Returns the next loads of the present round. Starts a round through {@code memberships} if the last has ended. */
    List<ShardLoadReport> takeReports(Collection<DefaultShardMembership> memberships) {
        if (remainingMemberships.isEmpty()) {
            memberships.stream().filter(DefaultShardMembership::hasLoads).forEach(remainingMemberships::add);
        }
        List<ShardLoadReport> reports = new ArrayList<>(0);
        int remainingBytes = Limits.MAX_LOADS_PER_RENEWAL * MAX_BYTES_PER_LOAD;
        while (!remainingMemberships.isEmpty()) {
            DefaultShardMembership membership = remainingMemberships.getFirst();
            ShardLoadReport.Builder report = ShardLoadReport.newBuilder()
                    .setSessionId(membership.getSession().getId())
                    .setShardSet(membership.getSetId().shardSet());
            remainingBytes -=
                    MAX_REPORT_HEADER_BYTES + report.getShardSetBytes().size();
            boolean isComplete = addLoads(membership, report, remainingBytes / MAX_BYTES_PER_LOAD);
            if (report.getLoadsCount() > 0) {
                reports.add(report.build());
                remainingBytes -= report.getLoadsCount() * MAX_BYTES_PER_LOAD;
            }
            if (!isComplete) {
                break;
            }
            remainingMemberships.removeFirst();
            nextShard = 0;
        }
        return reports;
    }

    /** Returns true if {@code membership} has no load beyond those in {@code report}. */
    private boolean addLoads(DefaultShardMembership membership, ShardLoadReport.Builder report, int maxCount) {
        for (ShardHolder holder : membership.getHoldersFrom(nextShard)) {
            float load = holder.getLoad();
            if (!Float.isNaN(load)) {
                if (report.getLoadsCount() >= maxCount) {
                    nextShard = holder.getShard();
                    return false;
                }
                report.addShards(holder.getShard()).addLoads(load);
            }
        }
        return true;
    }
}

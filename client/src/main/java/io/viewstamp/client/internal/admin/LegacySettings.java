package io.viewstamp.client.internal.admin;

import io.viewstamp.client.Namespace;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.NamespaceSettings;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.protocol.StoredShardSet;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/**
 * Reads the settings of a namespace below feature level 4 from the status of its shard sets, which is all that release 0.3.0 offers.
 * That status has only those counts from before a resize to which a member is limited.
 */
final class LegacySettings {
    private LegacySettings() {}

    static NamespaceSettings readSettings(Namespace namespace, NamespaceInfo info) {
        NamespaceSettings.Builder settings = NamespaceSettings.newBuilder().setQuotaBytes(info.getQuotaBytes());
        for (String name : new TreeSet<>(info.getShardSetsList())) {
            ShardSetInfo status = namespace.getShardSet(name);
            if (status.getShardCount() > 0) {
                settings.addShardSets(toStoredSet(status).setShardSet(name));
            }
        }
        return settings.build();
    }

    private static StoredShardSet.Builder toStoredSet(ShardSetInfo status) {
        List<ShardSetInfo.Member> members = new ArrayList<>(status.getMembersList());
        members.addAll(status.getAbsentWorkersList());
        StoredShardSet.Builder stored = StoredShardSet.newBuilder().setShardCount(status.getShardCount());
        List<StoredShardSet.Worker.Builder> workers = new ArrayList<>();
        for (ShardSetInfo.Member member : members) {
            workers.add(StoredShardSet.Worker.newBuilder()
                    .setInstanceId(member.getInstanceId())
                    .setValue(member.getValue())
                    .setDrained(member.getDrained()));
        }
        for (int index = 0; index < status.getShardCount(); index++) {
            ShardSetInfo.Shard shard = status.getShards(index);
            if (shard.hasPinnedWorkerIndex()) {
                workers.get(shard.getPinnedWorkerIndex()).addPinnedShards(index);
            }
        }
        workers.stream()
                .filter(worker -> worker.getDrained() || worker.getPinnedShardsCount() > 0)
                .forEach(stored::addWorkers);
        members.stream()
                .map(ShardSetInfo.Member::getAcceptedShardCount)
                .filter(count -> count > 0 && count != status.getShardCount())
                .distinct()
                .forEach(stored::addFormerShardCounts);
        return stored;
    }
}

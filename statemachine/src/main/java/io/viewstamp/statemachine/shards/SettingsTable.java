package io.viewstamp.statemachine.shards;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.ShardSetSettings;
import io.viewstamp.statemachine.elections.ElectionBudget;
import io.viewstamp.statemachine.format.ShardSettingsState;
import java.util.List;
import java.util.TreeMap;

/** The settings of shard sets by name. They are independent of the sets, which come and go with their workers. */
public final class SettingsTable {
    private final ElectionBudget budget;

    /** Has no entry for a set with the default settings. */
    private final TreeMap<String, ShardSetSettings> settingsByName = new TreeMap<>();

    SettingsTable(ElectionBudget budget) {
        this.budget = budget;
    }

    ShardSetSettings getSettings(String name) {
        return settingsByName.getOrDefault(name, ShardSetSettings.getDefaultInstance());
    }

    /** Returns the growth of the accounted heap once a set with {@code shardCount} shards has the standbys of {@code change}. */
    public long computeAddedBytes(String name, ShardSetSettings change, int shardCount) {
        long addedStandbyCount =
                Math.max(0, change.getStandbyCount() - getSettings(name).getStandbyCount());
        boolean isAdded = !settingsByName.containsKey(name) && !isDefault(change);
        return addedStandbyCount * shardCount * Preparations.PREPARATION_BYTES + (isAdded ? getEntryBytes(name) : 0);
    }

    /** Replaces the settings that are present in {@code change}. */
    void changeSettings(String name, ShardSetSettings change, int shardCount) {
        budget.checkCapacity(computeAddedBytes(name, change, shardCount));
        ShardSetSettings former = getSettings(name);
        putSettings(
                name,
                ShardSetSettings.newBuilder()
                        .setStandbyCount((change.hasStandbyCount() ? change : former).getStandbyCount())
                        .setMaxMoves((change.hasMaxMoves() ? change : former).getMaxMoves())
                        .build());
    }

    private void putSettings(String name, ShardSetSettings settings) {
        int formerSize = settingsByName.size();
        settingsByName.compute(name, (_, _) -> isDefault(settings) ? null : settings);
        budget.addBytes((settingsByName.size() - formerSize) * getEntryBytes(name));
    }

    private static boolean isDefault(ShardSetSettings settings) {
        return settings.getStandbyCount() == 0 && settings.getMaxMoves() == 0;
    }

    private static long getEntryBytes(String name) {
        return ElectionBudget.getEntryBytes(name, ByteString.EMPTY);
    }

    List<ShardSettingsState> encodeState() {
        return settingsByName.entrySet().stream()
                .map(entry -> ShardSettingsState.newBuilder()
                        .setShardSet(entry.getKey())
                        .setSettings(entry.getValue())
                        .build())
                .toList();
    }

    void restoreState(List<ShardSettingsState> states) {
        for (ShardSettingsState state : states) {
            ShardRequestValidator.validateSettings(state.getSettings());
            putSettings(state.getShardSet(), state.getSettings());
        }
    }
}

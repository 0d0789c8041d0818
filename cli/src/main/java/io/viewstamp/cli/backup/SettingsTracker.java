package io.viewstamp.cli.backup;

import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.NamespaceSettings;
import org.jspecify.annotations.Nullable;

/** Reads the settings of a namespace whenever they may have changed. */
final class SettingsTracker {
    /** Joins, expiries and the commands of a group below feature level 4 change shard sets without raising the settings version. */
    private static final long SHARD_SET_INTERVAL_MILLIS = 1000;

    private final FollowerContext context;
    private final String namespace;
    private NamespaceSettings settings = NamespaceSettings.getDefaultInstance();

    /** The info before the last read; null if the current log may have other settings. */
    private @Nullable NamespaceInfo lastInfo;

    private long lastReadMillis;

    SettingsTracker(FollowerContext context, String namespace) {
        this.context = context;
        this.namespace = namespace;
    }

    NamespaceSettings getSettings() {
        return settings;
    }

    void invalidate() {
        lastInfo = null;
    }

    /** Returns true if {@link #getSettings} has changed, or was invalidated. */
    boolean refreshSettings(NamespaceInfo info) {
        long nowMillis = context.clock().millis();
        boolean hasShardSets = info.getShardSetsCount() > 0 || settings.getShardSetsCount() > 0;
        if (lastInfo != null
                && lastInfo.getSettingsVersion() == info.getSettingsVersion()
                && lastInfo.getFeatureLevel() == info.getFeatureLevel()
                && lastInfo.getQuotaBytes() == info.getQuotaBytes()
                && !(hasShardSets && Math.abs(nowMillis - lastReadMillis) >= SHARD_SET_INTERVAL_MILLIS)) {
            return false;
        }
        NamespaceSettings current = context.client().getAdmin().getSettings(namespace);
        boolean hasChanged = lastInfo == null || !current.equals(settings);
        settings = current;
        lastInfo = info;
        lastReadMillis = nowMillis;
        return hasChanged;
    }
}

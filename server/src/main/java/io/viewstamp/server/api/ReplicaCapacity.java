package io.viewstamp.server.api;

import java.util.List;

/**
 * What a replica lacks the memory or the disk space for.
 *
 * @param isUnloaded it votes without its state
 * @param cannotStoreLog it cannot accept the entries or the checkpoint that it needs
 * @param unloadedBackups on a primary, the backups that vote without the state
 */
public record ReplicaCapacity(boolean isUnloaded, boolean cannotStoreLog, List<String> unloadedBackups) {
    public static final ReplicaCapacity SUFFICIENT = new ReplicaCapacity(false, false, List.of());
}

package io.viewstamp.storage;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The checkpoint files that any replay of a run may need. Replays differ in the last frame, which a power loss can
 * remove from the page cache, or include by removing the watermark.
 */
final class CheckpointReferences {
    private final Map<Long, Set<String>> fileNamesByGroupId = new HashMap<>();

    /** @param synced true if every replay includes {@code record}, which then supersedes its group's earlier records */
    void addRecord(WalRecord record, boolean synced) {
        if (record instanceof WalRecord.Rewrite rewrite) {
            Set<String> fileNames = fileNamesByGroupId.computeIfAbsent(rewrite.groupId(), _ -> new HashSet<>());
            if (synced) {
                fileNames.clear();
            }
            fileNames.add(rewrite.checkpointFileName());
        } else if (synced && record instanceof WalRecord.Deletion deletion) {
            fileNamesByGroupId.remove(deletion.groupId());
        }
    }

    Set<String> getFileNames() {
        return fileNamesByGroupId.values().stream().flatMap(Set::stream).collect(Collectors.toSet());
    }
}

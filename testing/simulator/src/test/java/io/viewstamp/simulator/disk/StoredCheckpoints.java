package io.viewstamp.simulator.disk;

import io.viewstamp.storage.Storage;
import io.viewstamp.storage.StoredGroup;
import java.io.InputStream;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Reads the checkpoints of a storage that has just been opened. */
public final class StoredCheckpoints {
    private StoredCheckpoints() {}

    /** Returns an empty array for a group without a checkpoint, and throws if the file is invalid. */
    public static byte[] readContent(Storage storage, StoredGroup group) {
        if (group.checkpointOpNumber() == 0) {
            return new byte[0];
        }
        CompletableFuture<byte[]> content = new CompletableFuture<>();
        storage.openGroup(group.groupId(), Runnable::run)
                .loadCheckpoint(
                        group.checkpointOpNumber(), Runnable::run, InputStream::readAllBytes, content::complete);
        return Objects.requireNonNull(content.resultNow());
    }
}

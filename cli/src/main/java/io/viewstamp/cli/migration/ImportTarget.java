package io.viewstamp.cli.migration;

import com.google.protobuf.ByteString;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.client.Admin;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.BackupSource;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.FinishRestoreRequest;
import io.viewstamp.protocol.ImportKeysRequest;
import io.viewstamp.protocol.ImportRequest;
import io.viewstamp.protocol.ImportedSession;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A new group that no client can reach before {@link #activate}. Changes are coalesced, and sent in numbered requests. */
final class ImportTarget {
    private static final int MAX_BATCH_BYTES = 1 << 20;

    /** Bounds the time for which a request occupies the loop of each member. */
    private static final int MAX_BATCH_ITEM_COUNT = 4096;

    private static final int ITEM_OVERHEAD_BYTES = 64;

    /** The catalog discards a group that has received nothing for 60 s. */
    private static final Duration KEEPALIVE_INTERVAL = Duration.ofSeconds(10);

    private final Admin admin;
    private final String namespace;
    private final long groupId;

    /** An empty value is a deletion. */
    private final Map<ByteString, Optional<KeyValue>> changes = new LinkedHashMap<>();

    private final List<ImportedSession> sessions = new ArrayList<>();
    private int batchBytes;
    private long lastSequenceNumber;
    private long lastSendNanos = System.nanoTime();

    ImportTarget(Admin admin, CreateNamespaceRequest creation) {
        this.admin = admin;
        namespace = creation.getNamespace();
        groupId = admin.createNamespace(creation.toBuilder().setRestore(true).build())
                .getGroupId();
    }

    void putKey(KeyValue keyValue) {
        if (keyValue.getKey().size() > Limits.MAX_KEY_BYTES
                || keyValue.getValue().size() > Limits.MAX_VALUE_BYTES) {
            throw new CommandException(
                    ExitCode.NEGATIVE,
                    "the key " + Verifier.formatKey(keyValue.getKey()) + " has "
                            + keyValue.getKey().size()
                            + " bytes and a value of " + keyValue.getValue().size() + " bytes; the limits are "
                            + Limits.MAX_KEY_BYTES + " and " + Limits.MAX_VALUE_BYTES);
        }
        reserveItem(keyValue.getKey().size() + keyValue.getValue().size());
        changes.put(keyValue.getKey(), Optional.of(keyValue));
    }

    void deleteKey(ByteString key) {
        reserveItem(key.size());
        changes.put(key, Optional.empty());
    }

    void putSession(long sessionId, long ttlMillis) {
        reserveItem(0);
        sessions.add(ImportedSession.newBuilder()
                .setSessionId(sessionId)
                .setTtlMillis(ttlMillis)
                .build());
    }

    private void reserveItem(int sizeBytes) {
        if (batchBytes + sizeBytes > MAX_BATCH_BYTES || changes.size() + sessions.size() >= MAX_BATCH_ITEM_COUNT) {
            flush();
        }
        batchBytes += sizeBytes + ITEM_OVERHEAD_BYTES;
    }

    /** Sends the collected changes if the last request is old enough to need a successor. */
    void keepAlive() {
        if (System.nanoTime() - lastSendNanos >= KEEPALIVE_INTERVAL.toNanos()) {
            flush();
        }
    }

    void flush() {
        ImportRequest.Builder request = ImportRequest.newBuilder()
                .setSequenceNumber(++lastSequenceNumber)
                .addAllSessions(sessions);
        changes.forEach(
                (key, value) -> value.ifPresentOrElse(request::addKeyValues, () -> request.addDeletedKeys(key)));
        admin.call(AdminRequest.newBuilder().setImportKeys(createRequest().setKeys(request)));
        changes.clear();
        sessions.clear();
        batchBytes = 0;
        lastSendNanos = System.nanoTime();
    }

    /** @param heldTtlMillis the longest TTL of the leases that stay in etcd, or 0 if there are none */
    void activate(long sourceRevision, long heldTtlMillis) {
        flush();
        admin.call(AdminRequest.newBuilder()
                .setFinishRestore(FinishRestoreRequest.newBuilder()
                        .setNamespace(namespace)
                        .setGroupId(groupId)
                        .setBackupRevision(sourceRevision)
                        .setIsFromEtcd(true)
                        .setSource(BackupSource.newBuilder().setLongestTtlMillis(heldTtlMillis))));
    }

    /** Frees the name and the keys, unless the group is active. May be called on any thread. */
    void abort() {
        try {
            admin.withTimeout(KEEPALIVE_INTERVAL)
                    .call(AdminRequest.newBuilder()
                            .setImportKeys(createRequest().setAbort(true)));
        } catch (ViewstampException _) {
            // The group is active or gone, or the catalog will discard it as idle.
        }
    }

    private ImportKeysRequest.Builder createRequest() {
        return ImportKeysRequest.newBuilder().setNamespace(namespace).setGroupId(groupId);
    }
}

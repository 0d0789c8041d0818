package io.viewstamp.statemachine.tickets;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.TxnOperations;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.statemachine.keys.KeyStore;
import io.viewstamp.statemachine.keys.Records;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides, for one period as primary, whether a key may have been written since a request's confirmed_revision. A false positive
 * costs that request a ticket. journal/decisions/ordered-etcd-writes.md has the proof.
 */
final class RecentWrites {
    private static final int REMOVAL_SLOT_COUNT = 4096;

    /** The key of a range deletion, which stands for all keys. */
    private static final byte[] ANY_KEY = new byte[0];

    /** @param mayRemove whether the write deletes the key, or gives it a session whose end deletes it */
    @SuppressWarnings("ArrayRecordComponent") // Never compared for equality.
    private record WrittenKey(byte[] key, boolean mayRemove) {}

    private record UnappliedWrite(long opNumber, int keyHash, boolean isRange, boolean mayRemove) {}

    private final KeyStore keys;
    private final ArrayDeque<UnappliedWrite> unappliedWrites = new ArrayDeque<>();
    private final Int2IntOpenHashMap unappliedCountsByHash = new Int2IntOpenHashMap();

    /** By key hash, the revision before the last write that may have left no record. Even that of an absent key counts. */
    private final long[] removalRevisions = new long[REMOVAL_SLOT_COUNT];

    /** The same for all keys: the revision before the last range deletion, or before the first recorded write. */
    private long commonRemovalRevision;

    private int unappliedRangeCount;
    private long appliedRevision;

    RecentWrites(KeyStore keys, long startRevision) {
        this.keys = keys;
        commonRemovalRevision = startRevision;
        appliedRevision = keys.getRevision();
    }

    /** Returns true if another write of a key of {@code write} may have executed, or will, at {@code revision} or later. */
    boolean hasConflict(ClientRequest write, long revision) {
        for (WrittenKey written : listWrittenKeys(write)) {
            if (written.key.length == 0 || unappliedRangeCount > 0 || mayHaveChanged(written.key, revision)) {
                return true;
            }
        }
        return false;
    }

    private boolean mayHaveChanged(byte[] key, long revision) {
        int keyHash = hashKey(key);
        if (unappliedCountsByHash.containsKey(keyHash)) {
            return true;
        }
        byte[] record = keys.tree.get(key);
        return record == null
                ? Math.max(commonRemovalRevision, removalRevisions[getSlotIndex(keyHash)]) >= revision
                : Records.getModRevision(record) > revision;
    }

    void onAppended(ClientRequest write, long opNumber) {
        for (WrittenKey written : listWrittenKeys(write)) {
            UnappliedWrite unapplied =
                    new UnappliedWrite(opNumber, hashKey(written.key), written.key.length == 0, written.mayRemove);
            unappliedWrites.add(unapplied);
            countWrite(unapplied, 1);
        }
    }

    /** Call this after each entry. */
    void onApplied(long opNumber) {
        while (!unappliedWrites.isEmpty() && unappliedWrites.getFirst().opNumber <= opNumber) {
            UnappliedWrite write = unappliedWrites.remove();
            countWrite(write, -1);
            if (write.isRange) {
                commonRemovalRevision = appliedRevision;
            } else if (write.mayRemove) {
                removalRevisions[getSlotIndex(write.keyHash)] = appliedRevision;
            }
        }
        appliedRevision = keys.getRevision();
    }

    private void countWrite(UnappliedWrite write, int increment) {
        if (write.isRange) {
            unappliedRangeCount += increment;
        } else if (unappliedCountsByHash.addTo(write.keyHash, increment) == -increment) {
            unappliedCountsByHash.remove(write.keyHash);
        }
    }

    private static List<WrittenKey> listWrittenKeys(ClientRequest write) {
        if (write instanceof ClientRequest.Put put) {
            return List.of(new WrittenKey(put.write().key(), put.write().sessionId() != 0));
        }
        Command command = write.toMessage().getWrite().getCommand();
        List<WrittenKey> writtenKeys = new ArrayList<>(1);
        for (PutRequest put : TxnOperations.listPuts(command)) {
            writtenKeys.add(
                    new WrittenKey(put.getKey().toByteArray(), put.getSessionId() != 0 || put.getKeepSession()));
        }
        for (DeleteRangeRequest deletion : TxnOperations.listDeletions(command)) {
            writtenKeys.add(new WrittenKey(
                    deletion.getRangeEnd().isEmpty() ? deletion.getKey().toByteArray() : ANY_KEY, true));
        }
        return writtenKeys;
    }

    /** {@code Arrays.hashCode} would give many keys with a numeric suffix the same hash. */
    private static int hashKey(byte[] key) {
        int hash = 0;
        for (byte element : key) {
            hash = HashCommon.mix(hash + element);
        }
        return hash;
    }

    private static int getSlotIndex(int keyHash) {
        return keyHash & (REMOVAL_SLOT_COUNT - 1);
    }
}

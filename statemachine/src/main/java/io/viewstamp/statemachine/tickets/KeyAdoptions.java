package io.viewstamp.statemachine.tickets;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.LockRecipes;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.keys.AdoptionState;
import io.viewstamp.statemachine.keys.KeyRange;
import io.viewstamp.statemachine.keys.KeyStore;
import io.viewstamp.statemachine.keys.Records;
import java.util.function.Consumer;

/**
 * Orders the withdrawal of a failed etcd Lock's key against the calls that name that key. A withdrawal begins after the
 * cancellation, so no ticket can precede it. Instead such a call adopts the key in the log, and the withdrawal excludes
 * adopted keys. journal/decisions/etcd-key-adoption.md has the alternatives.
 */
public final class KeyAdoptions {
    private KeyAdoptions() {}

    /** Executes adopts_keys for a write. It includes the keys of Lock calls that began below feature level 5. */
    public static void adoptKeys(KeyStore keys, TxnRequest txn) {
        forEachCandidate(keys, Footprint.fromTxn(txn), record -> {
            if (Records.getAdoptionState(record) != AdoptionState.ADOPTED) {
                keys.setAdoptionState(record, AdoptionState.ADOPTED);
            }
        });
    }

    /** Throws if the read {@code txn} names a key that may still be withdrawn. */
    public static void checkRead(KeyStore keys, TxnRequest txn) {
        checkRead(keys, Footprint.fromTxn(txn));
    }

    /** The first key of a queue is never withdrawn, so the reads of a holder need no write. */
    static void checkRead(KeyStore keys, Footprint footprint) {
        forEachCandidate(keys, footprint, record -> {
            if (Records.getAdoptionState(record) == AdoptionState.WITHDRAWABLE && !keys.queues.isKnownFirst(record)) {
                throw new RequestException(Failure.newBuilder()
                        .setCode(FailureCode.FENCED)
                        .setMessage("the read names a withdrawable key, which a write must adopt first")
                        .setUnadoptedKey(ByteString.copyFrom(Records.copyKey(record)))
                        .build());
            }
        });
    }

    private static void forEachCandidate(KeyStore keys, Footprint footprint, Consumer<byte[]> action) {
        for (KeyRange range : footprint.ranges) {
            byte[] record = range.isSingleKey ? keys.tree.get(range.start) : null;
            if (record != null && LockRecipes.isCandidate(Records.getKey(record), Records.getSessionId(record))) {
                action.accept(record);
            }
        }
    }
}

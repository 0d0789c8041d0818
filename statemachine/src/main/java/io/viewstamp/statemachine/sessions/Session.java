package io.viewstamp.statemachine.sessions;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.SessionSecrets;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/** The replicated state of one session. Its deadline is not replicated; see {@link SessionTimers}. */
public final class Session {
    static final long NOT_IDLE = -1;

    public final long id;
    public final long generation;
    public final long ttlMillis;

    /** Null unless an agent may end the session. Never modified. */
    final byte @Nullable [] secretHash;

    /** The client toward whose limit the session counts, or 0. */
    final long ownerId;

    /** A reading of the serving clock that is later than the send of every acknowledged renewal, or NOT_IDLE. */
    long idleSinceMillis = NOT_IDLE;

    /** The revision of the last transaction, or put with reacquires_lock, that rewrote one of the session's keys, or 0. */
    public long reacquisitionRevision;

    /**
     * The number of the last transaction that contained a put of one of the session's keys but did not execute it, or
     * 0.
     */
    public long confirmationNumber;

    /** A Bloom filter of the keys of all such puts; see {@code AcquisitionLimit.computeKeyBits}. */
    public long confirmedKeyBits;

    /** Not replicated: the clock of this replica's {@link RenewalRecord} at the last renewal that it has noted. */
    long notedNanos;

    boolean hasEnded;

    Session(long id, long generation, long ttlMillis, ByteString secretHash, long ownerId) {
        this.ownerId = ownerId;
        this.id = id;
        this.generation = generation;
        this.ttlMillis = ttlMillis;
        this.secretHash = secretHash.isEmpty() ? null : secretHash.toByteArray();
    }

    public boolean hasSecret(ByteString secret) {
        return secretHash != null && MessageDigest.isEqual(secretHash, SessionSecrets.computeHash(secret));
    }

    ByteString getSecretHash() {
        return secretHash == null ? ByteString.EMPTY : ByteString.copyFrom(secretHash);
    }

    boolean isIdle() {
        return idleSinceMillis != NOT_IDLE;
    }
}

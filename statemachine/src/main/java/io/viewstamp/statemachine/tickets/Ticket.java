package io.viewstamp.statemachine.tickets;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.AcquireTicketRequest;
import io.viewstamp.protocol.TxnOperations;
import io.viewstamp.statemachine.keys.KeyRange;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The right to append one write, and the keys or the session that it changes. */
final class Ticket {
    /** The objects of a ticket or of one of its ranges, with their entries in the tables. */
    private static final int OVERHEAD_BYTES = 256;

    final long number;
    final long grantNanos;
    final long expiryNanos;

    /** What the write deletes. */
    final List<KeyRange> ranges;

    /** They delay only other writes, because no client relies on their earlier values for a lock. */
    final List<KeyRange> putKeys;

    /** The session that the release revokes, or 0. */
    final long sessionId;

    final long sizeBytes;

    /** Of the log entry that has used this ticket; 0 while it is unused. */
    long opNumber;

    Ticket(long number, AcquireTicketRequest request, long nowNanos) {
        this.number = number;
        grantNanos = nowNanos;
        expiryNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(request.getLifetimeMillis());
        ranges = TxnOperations.listDeletions(request.getCommand()).stream()
                .map(deletion -> KeyRange.of(deletion.getKey(), deletion.getRangeEnd()))
                .toList();
        putKeys = TxnOperations.listPuts(request.getCommand()).stream()
                .map(put -> KeyRange.of(put.getKey(), ByteString.EMPTY))
                .toList();
        sessionId = request.getCommand().getRevokeSession().getSessionId();
        sizeBytes = request.getSerializedSize() + (1L + ranges.size() + putKeys.size()) * OVERHEAD_BYTES;
    }

    boolean isUnused() {
        return opNumber == 0;
    }
}

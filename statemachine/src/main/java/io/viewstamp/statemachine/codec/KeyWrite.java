package io.viewstamp.statemachine.codec;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.Fence;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.protocol.Write;
import io.viewstamp.statemachine.format.LogEntry;
import org.jspecify.annotations.Nullable;

/**
 * A log entry that puts one key: a {@link PutRequest} with none of its flags, or a compare-and-set, which is the transaction
 * "if the key has this mod_revision then that put, else get the key". Either may have a fence.
 *
 * @param entry the encoded entry, of which {@code value} is a view
 * @param expectedRevision applies if {@code isConditional}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared for equality.
public record KeyWrite(
        byte[] entry,
        long clientId,
        long requestNumber,
        long lowestPendingNumber,
        byte[] key,
        ByteString value,
        long sessionId,
        boolean isConditional,
        long expectedRevision,
        @Nullable Fence fence) {

    /** A quick necessary condition. */
    static boolean mayRepresent(Command command) {
        return command.hasPut()
                || (command.getTxn().getSuccessCount() == 1 && command.getTxn().getFailureCount() == 1);
    }

    /** Returns null for any other entry. */
    public static @Nullable KeyWrite tryDecode(byte[] entry) {
        FieldReader reader = new FieldReader(entry, 1, entry.length - 1);
        if (entry[0] != LogEntries.FORMAT_VERSION || !reader.hasMessage(LogEntry.WRITE_FIELD_NUMBER)) {
            return null;
        }
        int entryLimit = reader.enterMessage(LogEntry.WRITE_FIELD_NUMBER);
        long clientId = reader.readVarint(Write.CLIENT_ID_FIELD_NUMBER);
        long requestNumber = reader.readVarint(Write.REQUEST_NUMBER_FIELD_NUMBER);
        long lowestPendingNumber = reader.readVarint(Write.LOWEST_PENDING_NUMBER_FIELD_NUMBER);
        int writeLimit = reader.enterMessage(Write.COMMAND_FIELD_NUMBER);

        byte[] comparedKey = null;
        long expectedRevision = 0;
        int commandLimit = 0;
        int txnLimit = 0;
        if (reader.hasMessage(Command.TXN_FIELD_NUMBER)) {
            commandLimit = reader.enterMessage(Command.TXN_FIELD_NUMBER);
            txnLimit = reader.enterMessage(TxnRequest.COMPARES_FIELD_NUMBER);
            comparedKey = reader.copyBytes(Compare.KEY_FIELD_NUMBER);
            expectedRevision = reader.expectVarint(Compare.MOD_REVISION_FIELD_NUMBER);
            reader.exitMessage(txnLimit);
            reader.enterMessage(TxnRequest.SUCCESS_FIELD_NUMBER);
        }

        int outerLimit =
                reader.enterMessage(comparedKey == null ? Command.PUT_FIELD_NUMBER : TxnOperation.PUT_FIELD_NUMBER);
        byte[] key = comparedKey;
        if (key == null) {
            key = reader.copyBytes(PutRequest.KEY_FIELD_NUMBER);
        } else {
            reader.expectBytes(PutRequest.KEY_FIELD_NUMBER, key);
        }
        ByteString value = reader.wrapBytes(PutRequest.VALUE_FIELD_NUMBER);
        long sessionId = reader.readVarint(PutRequest.SESSION_ID_FIELD_NUMBER);
        reader.exitMessage(outerLimit);

        if (comparedKey != null) {
            reader.exitMessage(txnLimit);
            expectFailureBranch(reader, key);
            reader.exitMessage(commandLimit);
        }

        Fence fence = null;
        if (reader.hasMessage(Command.FENCE_FIELD_NUMBER)) {
            commandLimit = reader.enterMessage(Command.FENCE_FIELD_NUMBER);
            fence = Fence.newBuilder()
                    .setElection(reader.readString(Fence.ELECTION_FIELD_NUMBER))
                    .setToken(reader.readVarint(Fence.TOKEN_FIELD_NUMBER))
                    .build();
            reader.exitMessage(commandLimit);
        }
        reader.exitMessage(writeLimit);
        reader.exitMessage(entryLimit);
        return reader.isComplete()
                ? new KeyWrite(
                        entry,
                        clientId,
                        requestNumber,
                        lowestPendingNumber,
                        key,
                        value,
                        sessionId,
                        comparedKey != null,
                        expectedRevision,
                        fence)
                : null;
    }

    private static void expectFailureBranch(FieldReader reader, byte[] key) {
        int txnLimit = reader.enterMessage(TxnRequest.FAILURE_FIELD_NUMBER);
        int operationLimit = reader.enterMessage(TxnOperation.RANGE_FIELD_NUMBER);
        reader.expectBytes(RangeRequest.KEY_FIELD_NUMBER, key);
        reader.exitMessage(operationLimit);
        reader.exitMessage(txnLimit);
    }
}

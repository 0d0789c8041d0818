package io.viewstamp.statemachine.tickets;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnOperations;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.statemachine.keys.KeyRange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;

/** The keys and sessions on which the result or the effect of a request may depend, in any branch. */
final class Footprint {
    final List<KeyRange> ranges = new ArrayList<>(2);
    final LongList sessionIds = new LongArrayList(0);

    /** The session whose keys the request lists, or 0. */
    long listedSessionId;

    boolean listsAllSessions;

    /** For a {@code request} with a release_barrier. */
    static Footprint fromRequest(Request request) {
        Footprint footprint = new Footprint();
        switch (request.getBodyCase()) {
            case WRITE -> footprint.addCommand(request.getWrite().getCommand());
            case ACQUIRE_TICKET ->
                footprint.addCommand(request.getAcquireTicket().getCommand());
            case RANGE -> footprint.addRead(request.getRange());
            case READ_TXN -> footprint.addTxn(request.getReadTxn());
            case GET_SESSION -> {
                long sessionId = request.getGetSession().getSessionId();
                footprint.sessionIds.add(sessionId);
                footprint.listedSessionId = request.getGetSession().getWithKeys() ? sessionId : 0;
            }
            case LIST_SESSIONS -> footprint.listsAllSessions = true;
            default -> {}
        }
        return footprint;
    }

    static Footprint fromTxn(TxnRequest txn) {
        Footprint footprint = new Footprint();
        footprint.addTxn(txn);
        return footprint;
    }

    /** Returns the footprint of those puts of {@code command} that can write an ephemeral key. */
    static Footprint fromEphemeralPuts(Command command) {
        Footprint footprint = new Footprint();
        footprint.addIfEphemeral(command.getPut());
        TxnOperations.forEachOperation(
                command.getTxn(), operation -> footprint.addIfEphemeral(TxnOperations.getLargestPut(operation)));
        return footprint;
    }

    private void addIfEphemeral(PutRequest put) {
        if (put.getSessionId() != 0 || put.getKeepSession()) {
            addPut(put);
        }
    }

    private void addCommand(Command command) {
        switch (command.getBodyCase()) {
            case PUT -> addPut(command.getPut());
            case DELETE_RANGE ->
                addRange(
                        command.getDeleteRange().getKey(),
                        command.getDeleteRange().getRangeEnd());
            case TXN -> addTxn(command.getTxn());
            case OPEN_SESSION -> sessionIds.add(command.getOpenSession().getSessionId());
            case REVOKE_SESSION -> sessionIds.add(command.getRevokeSession().getSessionId());
            default -> {}
        }
    }

    private void addTxn(TxnRequest txn) {
        txn.getComparesList().forEach(compare -> addRange(compare.getKey(), compare.getRangeEnd()));
        txn.getSuccessList().forEach(this::addOperation);
        txn.getFailureList().forEach(this::addOperation);
    }

    private void addOperation(TxnOperation operation) {
        switch (operation.getBodyCase()) {
            case RANGE -> addRead(operation.getRange());
            case PUT, INCREMENT -> addPut(TxnOperations.getLargestPut(operation));
            case DELETE_RANGE ->
                addRange(
                        operation.getDeleteRange().getKey(),
                        operation.getDeleteRange().getRangeEnd());
            case TXN -> addTxn(operation.getTxn());
            case BODY_NOT_SET -> {}
        }
    }

    /** A read at a given revision has the same result before and after any release. */
    private void addRead(RangeRequest range) {
        if (range.getRevision() == 0) {
            addRange(range.getKey(), range.getRangeEnd());
        }
    }

    private void addPut(PutRequest put) {
        addRange(put.getKey(), ByteString.EMPTY);
        if (put.getSessionId() != 0) {
            sessionIds.add(put.getSessionId());
        }
    }

    private void addRange(ByteString key, ByteString rangeEnd) {
        ranges.add(KeyRange.of(key, rangeEnd));
    }
}

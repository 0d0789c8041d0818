package io.viewstamp.statemachine.serving;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.SessionInfo;
import io.viewstamp.statemachine.keys.KeyRange;
import io.viewstamp.statemachine.keys.KeyTree;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.watch.ResponseChunks;
import io.viewstamp.statemachine.work.ResumableTask;
import io.viewstamp.statemachine.work.WorkBudget;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Lists the keys of a session that has very many. They come from the tree, because their index has no snapshots. */
final class SessionKeysRead implements ResumableTask<Response.Builder> {
    private final SessionInfo.Builder session;
    private final KeyTree.Cursor records;
    private final long memoryBytes;
    private final ResponseChunks chunks = new ResponseChunks(Response.GET_SESSION_FIELD_NUMBER);
    private int remainingKeyCount;

    SessionKeysRead(KeyTree tree, SessionInfo.Builder session, Collection<ByteString> sortedKeys, long memoryBytes) {
        this.session = session;
        this.records = tree.openCursor(KeyRange.startingAt(sortedKeys.iterator().next()), false);
        this.memoryBytes = memoryBytes;
        this.remainingKeyCount = sortedKeys.size();
    }

    @Override
    public Response.@Nullable Builder advance(WorkBudget budget) {
        SessionInfo.Builder chunk = SessionInfo.newBuilder();
        while (remainingKeyCount > 0 && !budget.isExhausted()) {
            byte[] record = requireNonNull(records.pollRecord());
            budget.chargeRecord(Records.getKeyEnd(record));
            if (Records.getSessionId(record) == session.getSessionId()) {
                chunk.addKeys(Records.getKey(record));
                remainingKeyCount--;
            }
        }
        if (chunk.getKeysCount() > 0) {
            chunks.addChunk(chunk.build().toByteString());
            chunks.checkSize(memoryBytes);
        }
        return remainingKeyCount > 0
                ? null
                : chunks.appendTo(Response.newBuilder().setGetSession(session));
    }
}

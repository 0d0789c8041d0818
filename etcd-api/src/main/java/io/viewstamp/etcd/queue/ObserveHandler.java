package io.viewstamp.etcd.queue;

import com.google.protobuf.ByteString;
import io.viewstamp.etcd.call.EtcdCall;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.WatchRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Streams each leader of an election and each value that it proclaims. Skips only what was compacted meanwhile. */
public final class ObserveHandler extends WaitingHandler<Etcd.LeaderRequest, Etcd.LeaderResponse> {
    private ByteString name = ByteString.EMPTY;
    private ByteString reportedKey = ByteString.EMPTY;
    private long reportedRevision;

    /** The next wait, while the client does not read. */
    private WatchRequest.@Nullable Builder deferredWatch;

    public ObserveHandler(EtcdCall<Etcd.LeaderResponse> call, Keyspace keyspace) {
        super(call, keyspace);
    }

    @Override
    protected void onRequest(Etcd.LeaderRequest request) {
        name = request.getName();
        readState(0);
    }

    @Override
    void readState(long changeRevision) {
        RangeRequest.Builder request = QueueCalls.selectFirstCandidate(name).setRevision(changeRevision);
        Request.Builder read = Request.newBuilder().setRange(request);
        continueOrRetry(changeRevision == 0 ? keyspace.readAfterReleases(read) : keyspace.read(read), response -> {
            RangeResponse range = response.getRange();
            long revision = changeRevision == 0 ? range.getRevision() : changeRevision;
            retryRevision = revision;
            WatchRequest.Builder watch = WatchRequest.newBuilder()
                    .setStartRevision(revision + 1)
                    .setGatewayClientId(call.getConnection().clientId)
                    .setIsContinuation(hasWatched);
            if (range.getKeyValuesCount() == 0) {
                deferredWatch = watch.setKey(request.getKey()).setRangeEnd(request.getRangeEnd());
            } else {
                KeyValue leader = range.getKeyValues(0);
                if (leader.getModRevision() != reportedRevision
                        || !leader.getKey().equals(reportedKey)) {
                    Etcd.LeaderResponse report = QueueCalls.createLeaderResponse(keyspace, revision, leader);
                    call.reserveResponse(report.getSerializedSize());
                    reportedKey = leader.getKey();
                    reportedRevision = leader.getModRevision();
                    sendResponse(report);
                }
                deferredWatch = watch.setKey(leader.getKey());
            }
            onReady();
        });
    }

    @Override
    protected void onReady() {
        if (deferredWatch != null && call.isReady()) {
            WatchRequest.Builder watch = deferredWatch;
            deferredWatch = null;
            waitForChange(List.of(watch));
        }
    }
}

package io.viewstamp.cli.migration;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import java.util.List;

/** Lists all keys of the source in pages of about equal bytes. Large pages matter, because etcd counts all later keys for each. */
final class SourcePages {
    static final long LATEST_REVISION = 0;

    private static final long TARGET_PAGE_BYTES = 8 << 20;
    private static final long MAX_LIMIT = 50_000;
    private static final int LIMIT_FACTOR = 8;

    private final EtcdSource source;
    private ByteString nextKey = EtcdSource.ZERO_BYTE;
    private long limit = 16;
    private boolean hasMore = true;

    SourcePages(EtcdSource source) {
        this.source = source;
    }

    boolean hasMore() {
        return hasMore;
    }

    List<Etcd.KeyValue> readPage(long revision) {
        Etcd.RangeResponse page = fetchPage(revision);
        source.checkCluster(page.getHeader());
        hasMore = page.getMore();
        if (hasMore) {
            nextKey = page.getKvsList().getLast().getKey().concat(EtcdSource.ZERO_BYTE);
            long fittingCount = TARGET_PAGE_BYTES * page.getKvsCount() / page.getSerializedSize();
            limit = Math.clamp(fittingCount, 1, Math.min(MAX_LIMIT, limit * LIMIT_FACTOR));
        }
        return page.getKvsList();
    }

    private Etcd.RangeResponse fetchPage(long revision) {
        Etcd.RangeRequest.Builder request = Etcd.RangeRequest.newBuilder()
                .setKey(nextKey)
                .setRangeEnd(EtcdSource.ZERO_BYTE)
                .setRevision(revision);
        while (true) {
            try {
                return source.call(EtcdMethods.RANGE, request.setLimit(limit).build());
            } catch (StatusRuntimeException e) {
                if (e.getStatus().getCode() != Status.Code.RESOURCE_EXHAUSTED || limit == 1) {
                    throw e;
                }
                limit = Math.ceilDiv(limit, LIMIT_FACTOR);
            }
        }
    }
}

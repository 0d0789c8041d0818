package io.viewstamp.client.internal.session;

import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.ShardLoadReport;
import java.util.ArrayList;
import java.util.List;

/** The sessions of one renewal request, with their shard loads. */
final class RenewalBatch {
    private static final int MAX_SESSION_COUNT = 1024;

    /** A node reads a frame of up to 4,096 bytes without waiting for a buffer, so loads never delay a renewal. */
    private static final int MAX_BYTES_WITH_LOADS = 4000;

    /** The tag and the length of an embedded message. */
    private static final int FIELD_HEADER_BYTES = 4;

    final List<DefaultSession> sessions = new ArrayList<>();
    final RenewSessionsRequest.Builder request = RenewSessionsRequest.newBuilder();

    /** The earliest first send among the latest acknowledged renewals of its sessions. */
    long acknowledgedSendNanos = Long.MAX_VALUE;

    private int loadCount;
    private int sizeBytes;

    /** Returns false if the session needs another batch. An empty batch accepts any session. */
    boolean tryAddSession(DefaultSession session, List<ShardLoadReport> reports) {
        int newLoadCount = loadCount;
        int newSizeBytes =
                sizeBytes + FIELD_HEADER_BYTES + session.getReference().getSerializedSize();
        for (ShardLoadReport report : reports) {
            newLoadCount += report.getLoadsCount();
            newSizeBytes += FIELD_HEADER_BYTES + report.getSerializedSize();
        }
        boolean exceedsLimit = sessions.size() == MAX_SESSION_COUNT
                || newLoadCount > Limits.MAX_LOADS_PER_RENEWAL
                || (newLoadCount > 0 && newSizeBytes > MAX_BYTES_WITH_LOADS);
        if (exceedsLimit && !sessions.isEmpty()) {
            return false;
        }
        sessions.add(session);
        request.addSessions(session.getReference()).addAllShardLoads(reports);
        loadCount = newLoadCount;
        sizeBytes = newSizeBytes;
        return true;
    }
}

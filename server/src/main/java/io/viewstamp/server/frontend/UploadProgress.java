package io.viewstamp.server.frontend;

import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Response;
import java.util.concurrent.TimeUnit;

/** Decides when a client is told that its request is still arriving. Its ping waits behind that request, so it would take the node for dead. */
final class UploadProgress {
    static final Response NOTICE =
            Response.newBuilder().setUploadProgress(Empty.getDefaultInstance()).build();

    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private boolean isInsideFrame;
    private long nextNoticeNanos;

    /** Called when bytes have arrived that end inside a frame. */
    boolean pollNotice(long nowNanos) {
        boolean isDue = isInsideFrame && nowNanos - nextNoticeNanos >= 0;
        if (isDue || !isInsideFrame) {
            isInsideFrame = true;
            nextNoticeNanos = nowNanos + INTERVAL_NANOS;
        }
        return isDue;
    }

    void onFrameEnded() {
        isInsideFrame = false;
    }
}

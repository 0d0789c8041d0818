package io.viewstamp.client.core.connection;

import static io.viewstamp.client.core.runtime.Durations.MILLISECOND_NANOS;
import static io.viewstamp.client.core.runtime.Durations.SECOND_NANOS;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.viewstamp.protocol.Response;
import java.io.IOException;
import java.nio.ByteBuffer;

/** The frames that one connection is transferring. On a slow link a ping waits behind them, although the node is healthy. */
final class TransferProgress {
    /** Smaller requests reach the node before a ping is late, or raise the round trips by which that is judged. */
    private static final int LARGE_REQUEST_BYTES = 64 * 1024;

    /** Covers the retransmission of a packet between two reports of the node. */
    private static final long UPLOAD_TIMEOUT_NANOS = 500 * MILLISECOND_NANOS;

    private static final long DOWNLOAD_TIMEOUT_NANOS = SECOND_NANOS;
    private static final int RESPONSE_ID_TAG = Response.ID_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;

    private long uploadDeadlineNanos;
    private long downloadDeadlineNanos;

    /** False for an incomplete frame that is a later message of a stream. Calls need not wait behind that. */
    private boolean isAwaitedResponse;

    /** False after a large request until the next frame, so that sending alone postpones a failover only once. */
    private boolean mayExpectUpload = true;

    void onRequestSent(int requestBytes, long nowNanos) {
        if (requestBytes >= LARGE_REQUEST_BYTES && mayExpectUpload) {
            mayExpectUpload = false;
            onUploadProgress(nowNanos);
        }
    }

    void onUploadProgress(long nowNanos) {
        uploadDeadlineNanos = nowNanos + UPLOAD_TIMEOUT_NANOS;
    }

    void onPartialFrame(boolean isAwaited, long nowNanos) {
        downloadDeadlineNanos = nowNanos + DOWNLOAD_TIMEOUT_NANOS;
        isAwaitedResponse = isAwaited;
    }

    void onFrameEnded() {
        downloadDeadlineNanos = 0;
        isAwaitedResponse = false;
        mayExpectUpload = true;
    }

    void onDisconnected() {
        onFrameEnded();
        uploadDeadlineNanos = 0;
    }

    /** Returns the time until which a request or a response counts as being on its way. */
    long getTransferDeadlineNanos() {
        return Math.max(uploadDeadlineNanos, isAwaitedResponse ? downloadDeadlineNanos : 0);
    }

    /** True only inside a frame, so the events of a fast link do not hide a partition in the other direction. */
    boolean isDownloading(long nowNanos) {
        return nowNanos < downloadDeadlineNanos;
    }

    /** Returns 0 if {@code prefix} has no complete id. */
    static long readResponseId(ByteBuffer prefix) {
        try {
            CodedInputStream input = CodedInputStream.newInstance(prefix);
            return input.readTag() == RESPONSE_ID_TAG ? input.readUInt64() : 0;
        } catch (IOException e) {
            return 0;
        }
    }
}

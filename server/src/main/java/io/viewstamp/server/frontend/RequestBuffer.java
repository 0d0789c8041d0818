package io.viewstamp.server.frontend;

import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.server.runtime.Connection;
import io.viewstamp.server.transport.FramedChannel;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.codec.ClientRequest;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/** Charges each large request of one client connection to the node's heap, from its first byte to its response. */
final class RequestBuffer {
    /** A connection's only large request may overdraw the budget up to this size, which covers a batch of renewals. */
    private static final int MAX_OVERDRAFT_BYTES = 128 * 1024;

    /** A connection must leave this fraction of its own use free, so that its backlog refuses its own requests first. */
    private static final int SPARE_DIVISOR = 4;

    private final FramedChannel channel;
    private final ResourceBudget budget;
    private final Long2LongOpenHashMap bytesByRequestId = new Long2LongOpenHashMap(0);

    /** The size of the frame that is arriving, if it is charged. */
    private int frameBytes;

    /** The sum of {@link #bytesByRequestId}. */
    private long requestBytes;

    private long frameStartNanos;
    private boolean checkScheduled;

    RequestBuffer(FramedChannel channel, ResourceBudget budget) {
        this.channel = channel;
        this.budget = budget;
    }

    boolean tryReserveFrame(int bytes) {
        // A stopped loop has not handled the previous frame.
        discardFrame();
        if (!tryChargeFrame(bytes)) {
            return false;
        }
        frameStartNanos = channel.getLoop().getNanoTime();
        scheduleStallCheck();
        return true;
    }

    private boolean tryChargeFrame(int bytes) {
        if (bytes <= MAX_OVERDRAFT_BYTES
                && bytesByRequestId.isEmpty()
                && budget.getUsed() < budget.getLimit() / 2 * 3) {
            budget.acquire(bytes);
        } else if (budget.tryAcquire(bytes + requestBytes / SPARE_DIVISOR)) {
            budget.release(requestBytes / SPARE_DIVISOR);
        } else {
            return false;
        }
        frameBytes = bytes;
        return true;
    }

    /** Replaces the charge of the frame that has arrived. The limit of open requests bounds the renewals. */
    boolean tryReserveParsedRequest(ClientRequest request, int parsedBytes) {
        if (request.getBodyCase() == Request.BodyCase.RENEW_SESSIONS) {
            return true;
        }
        discardFrame();
        return parsedBytes <= Connection.INITIAL_MAX_FRAME_BYTES || tryChargeFrame(parsedBytes);
    }

    void discardFrame() {
        if (frameBytes > 0) {
            budget.release(frameBytes);
            frameBytes = 0;
        }
    }

    private void scheduleStallCheck() {
        if (!checkScheduled) {
            checkScheduled = true;
            channel.getLoop().schedule(ResponseBuffer.STALL_TIMEOUT_NANOS, this::checkStall);
        }
    }

    private void checkStall() {
        checkScheduled = false;
        if (frameBytes == 0) {
            return;
        }
        if (budget.isAboveHighWatermark()
                && channel.getLoop().getNanoTime() - frameStartNanos >= ResponseBuffer.STALL_TIMEOUT_NANOS) {
            channel.abort("the client does not complete its request, and " + budget.describeRefusal());
        } else {
            scheduleStallCheck();
        }
    }

    void onRequest(ClientRequest request) {
        if (request.getBodyCase() == Request.BodyCase.CANCEL_STREAM) {
            // A stream that is cancelled before its first response gets none.
            onResponse(request.id());
        }
        if (frameBytes == 0) {
            return;
        }
        if (GroupService.isStreamControl(request)) {
            budget.release(frameBytes);
        } else {
            bytesByRequestId.addTo(request.id(), frameBytes);
            requestBytes += frameBytes;
        }
        frameBytes = 0;
    }

    void onResponse(long requestId) {
        if (!bytesByRequestId.isEmpty()) {
            long releasedBytes = bytesByRequestId.remove(requestId);
            requestBytes -= releasedBytes;
            budget.release(releasedBytes);
        }
    }

    void close() {
        budget.release(frameBytes + requestBytes);
        requestBytes = 0;
        frameBytes = 0;
        bytesByRequestId.clear();
    }
}

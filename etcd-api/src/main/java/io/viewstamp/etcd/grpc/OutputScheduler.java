package io.viewstamp.etcd.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.util.ReferenceCountUtil;
import io.viewstamp.etcd.call.ClientConnection;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Writes a connection's frames after the event loop has handled its input. Calls take turns by frame, within the client's
 * flow-control windows and while the channel is writable, so a response stays in its call until the socket has room.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Adding a listener has no result.
final class OutputScheduler {
    /** Only control frames are written to an unwritable channel. A client that leaves more unread is disconnected. */
    private static final int MAX_UNREAD_BYTES = 1024 * 1024;

    /** The payload of the PING with which grpc-go estimates the bandwidth after each response. */
    private static final long BANDWIDTH_PING_PAYLOAD = 0x02041010090E0707L;

    private final ChannelHandlerContext context;
    private final ClientConnection connection;
    private final FrameWriter frames;
    private final Runnable flushTask = this::flushFrames;
    private final SequencedSet<GrpcCall<?>> readyCalls = new LinkedHashSet<>();

    /** The calls that wait only for {@link #windowBytes}. */
    private final SequencedSet<GrpcCall<?>> blockedCalls = new LinkedHashSet<>();

    private long windowBytes = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    private long initialStreamWindowBytes = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    private boolean isFlushScheduled;
    private boolean hasDeferredPing;

    OutputScheduler(ChannelHandlerContext context, ClientConnection connection) {
        this.context = context;
        this.connection = connection;
        frames = new FrameWriter(context.alloc());
    }

    /** Returns the writer for a control frame, and schedules a flush. */
    FrameWriter prepareWrite() {
        scheduleFlush();
        return frames;
    }

    void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            context.executor().execute(flushTask);
        }
    }

    /**
     * The acknowledgement of a bandwidth PING follows the next frame, if no response is under way. It would otherwise double
     * the system calls for a client that makes one call at a time. grpc-go has no timeout for it.
     */
    void acknowledgePing(long payload) {
        if (payload == BANDWIDTH_PING_PAYLOAD && !hasDeferredPing && blockedCalls.isEmpty()) {
            hasDeferredPing = true;
        } else {
            prepareWrite().writePing(payload, true);
        }
    }

    void scheduleCall(GrpcCall<?> call) {
        if (!blockedCalls.contains(call)) {
            readyCalls.add(call);
            scheduleFlush();
        }
    }

    void removeCall(GrpcCall<?> call) {
        readyCalls.remove(call);
        blockedCalls.remove(call);
    }

    void increaseWindow(int byteCount) {
        windowBytes += byteCount;
        resumeCalls();
    }

    /** The caller must then schedule each call that has output. */
    void setInitialStreamWindow(int byteCount) {
        initialStreamWindowBytes = byteCount;
    }

    void resumeCalls() {
        if (hasWritableCall()) {
            scheduleFlush();
        }
    }

    private boolean hasWritableCall() {
        return context.channel().isWritable() && (!readyCalls.isEmpty() || canUnblockCall());
    }

    private boolean canUnblockCall() {
        return windowBytes > 0 && !blockedCalls.isEmpty();
    }

    void flushFrames() {
        isFlushScheduled = false;
        Channel channel = context.channel();
        List<GrpcCall<?>> drainedCalls = new ArrayList<>(1);
        while (hasWritableCall() && frames.getBufferedBytes() < channel.bytesBeforeUnwritable()) {
            writeCall((canUnblockCall() ? blockedCalls : readyCalls).removeFirst(), drainedCalls);
        }
        if (hasDeferredPing && frames.getBufferedBytes() > 0) {
            hasDeferredPing = false;
            frames.writePing(BANDWIDTH_PING_PAYLOAD, true);
        }
        ByteBuf buffer = frames.takeBuffer();
        if (buffer == null) {
            return;
        }
        ChannelFuture write = context.writeAndFlush(buffer);
        if (write.isDone()) {
            finishWrite(write, drainedCalls);
        } else if (channel.bytesBeforeWritable() > MAX_UNREAD_BYTES) {
            connection.closeChannel();
        } else {
            // A write can complete inside a method of a call's listener, and those must not nest.
            write.addListener(_ -> context.executor().execute(() -> finishWrite(write, drainedCalls)));
        }
        resumeCalls();
    }

    /** Writes up to one DATA frame of {@code call}, and the header blocks around it. */
    private void writeCall(GrpcCall<?> call, List<GrpcCall<?>> drainedCalls) {
        ResponseQueue responses = call.responses;
        long streamWindowBytes = initialStreamWindowBytes + responses.getWindowOffsetBytes();
        int maxBytes = Math.clamp(Math.min(windowBytes, streamWindowBytes), 0, Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE);
        int writtenBytes = responses.writeFrames(frames, maxBytes);
        windowBytes -= writtenBytes;
        if (!responses.hasOutput()) {
            call.onResponsesDrained(frames);
            drainedCalls.add(call);
        } else if (streamWindowBytes > writtenBytes) {
            (windowBytes > 0 ? readyCalls : blockedCalls).add(call);
        }
    }

    private void finishWrite(ChannelFuture write, List<GrpcCall<?>> drainedCalls) {
        if (!write.isSuccess()) {
            connection.closeChannel();
            return;
        }
        for (GrpcCall<?> call : drainedCalls) {
            call.onResponsesWritten();
        }
    }

    void discardFrames() {
        ReferenceCountUtil.release(frames.takeBuffer());
    }
}

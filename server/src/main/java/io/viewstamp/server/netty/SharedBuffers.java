package io.viewstamp.server.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.IdentityHashMap;
import java.util.concurrent.TimeUnit;

/** The large arrays that one event loop sends to many connections, each copied to direct memory once. */
final class SharedBuffers {
    /** No budget covers this memory once its connections have sent it. */
    private static final long MAX_BYTES = 2L << 20;

    private static final long RETENTION_MILLIS = 1000;

    private static final FastThreadLocal<SharedBuffers> CURRENT = new FastThreadLocal<>() {
        @Override
        protected SharedBuffers initialValue() {
            return new SharedBuffers();
        }

        @Override
        protected void onRemoval(SharedBuffers value) {
            value.releaseBuffers();
        }
    };

    private final IdentityHashMap<byte[], ByteBuf> buffers = new IdentityHashMap<>();
    private long sizeBytes;
    private boolean isReleaseScheduled;

    static SharedBuffers getCurrent() {
        return CURRENT.get();
    }

    /** Returns a buffer with {@code content} that the caller must release. TLS cannot append to a slice. */
    ByteBuf retainSlice(byte[] content, Channel channel) {
        ByteBuf buffer = buffers.get(content);
        if (buffer == null) {
            buffer = channel.alloc().ioBuffer(content.length).writeBytes(content);
            if (content.length > MAX_BYTES) {
                return buffer;
            }
            if (sizeBytes + content.length > MAX_BYTES) {
                releaseBuffers();
            }
            buffers.put(content, buffer);
            sizeBytes += content.length;
            if (!isReleaseScheduled) {
                isReleaseScheduled = true;
                var _ = channel.eventLoop().schedule(this::onRetentionElapsed, RETENTION_MILLIS, TimeUnit.MILLISECONDS);
            }
        }
        return buffer.retainedSlice();
    }

    private void onRetentionElapsed() {
        isReleaseScheduled = false;
        releaseBuffers();
    }

    private void releaseBuffers() {
        buffers.values().forEach(ByteBuf::release);
        buffers.clear();
        sizeBytes = 0;
    }
}

package io.viewstamp.server.netty;

import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.viewstamp.server.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The readable client sockets of one loop, in the order in which they became readable. Netty would read all of them in each
 * iteration, however many there are. This queue intercepts their epoll events, and reads for at most {@link
 * EventLoop#READ_SLICE_NANOS} after the other sockets. With NIO it stays empty.
 *
 * <p>A socket in the middle of a large request gets only the rest of that time. Otherwise each small request would wait for a
 * read of every upload.
 */
final class ReadQueue {
    private record Read(Handle handle, IoRegistration registration, IoEvent event, long readableNanos) {}

    private final LongSupplier clock;
    private final IdentityHashMap<IoHandle, Handle> handlesBySocket = new IdentityHashMap<>();
    private final ArrayDeque<Read> reads = new ArrayDeque<>();
    private final ArrayDeque<Read> uploadReads = new ArrayDeque<>();

    ReadQueue(LongSupplier clock) {
        this.clock = clock;
    }

    /** Returns a factory for the one handler whose events this queue intercepts. */
    IoHandlerFactory wrapFactory(IoHandlerFactory factory) {
        return executor -> new Handler(factory.newHandler(executor));
    }

    /** Queues the reads of {@code socket} for as long as it is registered with this loop. */
    void deferReads(IoHandle socket, BooleanSupplier isUploading) {
        Handle handle = handlesBySocket.get(socket);
        if (handle != null) {
            handle.isUploading = isUploading;
        }
    }

    /** Returns true if sockets remain unread. */
    boolean runSlice() {
        if (getSize() == 0) {
            return false;
        }
        long endNanos = clock.getAsLong() + EventLoop.READ_SLICE_NANOS;
        readUntil(reads, endNanos);
        readUntil(uploadReads, endNanos);
        return getSize() > 0;
    }

    /** Reads at least one socket, if {@code queue} has any. */
    private void readUntil(ArrayDeque<Read> queue, long endNanos) {
        for (Read read = queue.poll(); read != null; read = clock.getAsLong() - endNanos < 0 ? queue.poll() : null) {
            read.handle().isQueued = false;
            if (read.registration().isValid()) {
                read.handle().socket.handle(read.registration(), read.event());
            }
        }
    }

    int getSize() {
        return reads.size() + uploadReads.size();
    }

    /** See {@link EventLoop#getUnreadNanos}. */
    long getUnreadNanos() {
        return reads.isEmpty() ? 0 : clock.getAsLong() - reads.getFirst().readableNanos();
    }

    @SuppressWarnings("try") // Netty declares the exception of close.
    private final class Handle implements EpollIoHandle {
        final EpollIoHandle socket;

        /** Null unless the socket's reads are deferred. */
        @Nullable
        BooleanSupplier isUploading;

        boolean isQueued;

        Handle(EpollIoHandle socket) {
            this.socket = socket;
        }

        /** Epoll reports an unread socket in every poll. */
        @Override
        public void handle(IoRegistration registration, IoEvent event) {
            if (isUploading == null || !((EpollIoEvent) event).ops().equals(EpollIoOps.EPOLLIN)) {
                socket.handle(registration, event);
            } else if (!isQueued) {
                isQueued = true;
                (isUploading.getAsBoolean() ? uploadReads : reads)
                        .add(new Read(this, registration, event, clock.getAsLong()));
            }
        }

        @Override
        public FileDescriptor fd() {
            return socket.fd();
        }

        @Override
        public void registered() {
            handlesBySocket.put(socket, this);
            socket.registered();
        }

        @Override
        public void unregistered() {
            handlesBySocket.remove(socket);
            socket.unregistered();
        }

        @Override
        public void close() throws Exception {
            socket.close();
        }
    }

    private final class Handler implements IoHandler {
        private final IoHandler delegate;

        Handler(IoHandler delegate) {
            this.delegate = delegate;
        }

        @Override
        public IoRegistration register(IoHandle handle) throws Exception {
            return delegate.register(handle instanceof EpollIoHandle socket ? new Handle(socket) : handle);
        }

        @Override
        public void initialize() {
            delegate.initialize();
        }

        @Override
        public int run(IoHandlerContext context) {
            return delegate.run(context);
        }

        @Override
        public void prepareToDestroy() {
            delegate.prepareToDestroy();
        }

        @Override
        public void destroy() {
            delegate.destroy();
        }

        @Override
        public void wakeup() {
            delegate.wakeup();
        }

        @Override
        public boolean isCompatible(Class<? extends IoHandle> handleType) {
            return delegate.isCompatible(handleType);
        }
    }
}

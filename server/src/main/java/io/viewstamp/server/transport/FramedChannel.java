package io.viewstamp.server.transport;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.viewstamp.protocol.ConnectionBudget;
import io.viewstamp.server.runtime.Connection;
import io.viewstamp.server.runtime.ConnectionHandler;
import io.viewstamp.server.runtime.ConnectionHandler.CloseCause;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection on a {@link Loop}: flushed once per iteration, and closed when the loop stops. */
public final class FramedChannel implements ConnectionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(FramedChannel.class);

    private final LogThrottle logThrottle;
    private final List<Runnable> closeActions = new ArrayList<>(0);
    private final long creationNanos;
    private Loop loop;
    private @Nullable ChannelListener listener;
    private @Nullable Connection connection;
    private boolean flushRequested;
    private boolean hasDelayedFrames;
    private boolean closed;
    private ConnectionBudget.@Nullable Permit permit;

    FramedChannel(Loop loop, LogThrottle logThrottle) {
        this.loop = loop;
        this.logThrottle = logThrottle;
        this.creationNanos = loop.getNanoTime();
    }

    public long getCreationNanos() {
        return creationNanos;
    }

    public Loop getLoop() {
        return loop;
    }

    /** Available once the channel is open. */
    public Connection getConnection() {
        return Objects.requireNonNull(connection);
    }

    void setListener(ChannelListener listener) {
        this.listener = listener;
    }

    /** Sets whether a loop at its connection limit may close this channel to admit another. */
    public void setEvictable(boolean evictable) {
        if (evictable && !closed) {
            loop.getEvictableChannels().add(this);
        } else {
            loop.getEvictableChannels().remove(this);
        }
    }

    /** Releases {@code newPermit} when the channel closes. */
    void setPermit(ConnectionBudget.Permit newPermit) {
        permit = newPermit;
        addCloseAction(newPermit::release);
    }

    /** Prevents the eviction of this channel for another host. */
    public void pinPermit() {
        if (permit != null) {
            permit.pin();
        }
    }

    /** Runs {@code action} when the channel closes, also if the listener is not told. */
    public void addCloseAction(Runnable action) {
        closeActions.add(action);
    }

    public void send(MessageLite message) {
        int length = message.getSerializedSize();
        byte[] buffer = loop.getScratch(length);
        try {
            message.writeTo(CodedOutputStream.newInstance(buffer, 0, length));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        send(buffer, 0, length);
    }

    public void send(byte[] buffer, int offset, int length) {
        if (!closed) {
            getConnection().send(buffer, offset, length);
            requestFlush();
        }
    }

    /** Adds a frame to the output. It leaves with the next flush, which the caller must request. */
    void sendWithoutFlush(byte[] buffer, int offset, int length) {
        if (!closed) {
            getConnection().send(buffer, offset, length);
            hasDelayedFrames = true;
        }
    }

    /** Returns true if frames would stay in the output after this iteration. */
    boolean hasUnflushedFrames() {
        return hasDelayedFrames && !flushRequested && !closed;
    }

    /** See {@link Connection#sendShared}. */
    public void sendShared(byte[] prefix, int prefixLength, byte[] shared) {
        if (!closed) {
            getConnection().sendShared(prefix, prefixLength, shared);
            requestFlush();
        }
    }

    void requestFlush() {
        if (!flushRequested) {
            flushRequested = true;
            loop.requestFlush(this, listener instanceof PeerChannel);
        }
    }

    void flush() {
        flushRequested = false;
        hasDelayedFrames = false;
        if (!closed) {
            getConnection().flush();
        }
    }

    /** Closes without telling the listener. An attempt that has not connected yet is closed when it does. */
    void close() {
        if (!closed) {
            markClosed();
            if (connection != null) {
                connection.close();
            }
        }
    }

    /** Closes because of a protocol violation or an exceeded limit, and tells the listener. */
    public void abort(String detail) {
        if (closed) {
            return;
        }
        if (logThrottle.tryAcquire("abort", loop.getNanoTime())) {
            LOG.warn("Closing the connection with {}: {}", getConnection().getRemoteAddress(), detail);
        }
        closeAndNotify(detail);
    }

    /** Like {@link #abort}, for an expected cause, which is not logged. */
    public void closeAndNotify(String detail) {
        if (!closed) {
            close();
            loop.runGuarded(() -> getListener().onClosed(CloseCause.UNREACHABLE, detail));
        }
    }

    /** Nothing may have been sent in this iteration. */
    void moveTo(Loop target, Runnable onMoved) {
        unregister();
        getConnection().moveTo(target.getEventLoop(), () -> {
            loop = target;
            register(onMoved);
        });
    }

    private void register(Runnable onRegistered) {
        if (closed || loop.isStopped()) {
            closed = true;
            getConnection().close();
        } else {
            loop.getChannels().add(this);
            loop.runGuarded(onRegistered);
        }
    }

    private void markClosed() {
        closed = true;
        unregister();
        closeActions.forEach(Runnable::run);
    }

    private void unregister() {
        loop.getChannels().remove(this);
        setEvictable(false);
    }

    private ChannelListener getListener() {
        return Objects.requireNonNull(listener);
    }

    @Override
    public void onOpen(Connection opened) {
        connection = opened;
        register(getListener()::onOpen);
    }

    @Override
    public void onFrame(byte[] buffer, int offset, int length) {
        loop.countStartedTask();
        if (closed || loop.isStopped()) {
            return;
        }
        try {
            getListener().onFrame(buffer, offset, length);
        } catch (IOException | IllegalArgumentException e) {
            LOG.debug("Cannot handle a frame of {} bytes", length, e);
            abort(e.toString());
        } catch (RuntimeException e) {
            // A replica fails by itself after an exception. Any other must not let one frame end the node.
            if (logThrottle.tryAcquire("frame", loop.getNanoTime())) {
                LOG.error("Closing a connection after an internal error in a frame of {} bytes", length, e);
            }
            abort(e.toString());
        }
    }

    @Override
    public boolean tryReserveFrame(int frameBytes) {
        return !closed && getListener().tryReserveFrame(frameBytes);
    }

    @Override
    public void onOversizedFrame(byte[] prefix, long frameBytes) {
        if (closed || loop.isStopped()) {
            return;
        }
        try {
            getListener().onOversizedFrame(prefix, frameBytes);
        } catch (IOException e) {
            abort(e.toString());
        }
    }

    @Override
    public void onPartialFrame() {
        if (!closed) {
            getListener().onPartialFrame();
        }
    }

    @Override
    public void onTlsFailure(String detail) {
        if (!closed && connection != null && logThrottle.tryAcquire("TLS", loop.getNanoTime())) {
            LOG.warn("TLS with {} failed: {}", connection.getRemoteAddress(), RemoteText.sanitize(detail));
        }
    }

    @Override
    public void onWritable() {
        if (!closed) {
            loop.runGuarded(getListener()::onWritable);
        }
    }

    @Override
    public void onClosed(CloseCause cause, String detail) {
        if (!closed) {
            markClosed();
            loop.runGuarded(() -> getListener().onClosed(cause, detail));
        }
    }
}

package io.viewstamp.server.runtime;

import io.viewstamp.security.Authenticator;
import java.util.Arrays;

/**
 * An ordered stream of frames in each direction. All methods are called on the connection's event loop, and none
 * calls the {@link ConnectionHandler} from within the call. After the connection has closed they do nothing.
 */
public interface Connection {
    /** The frame size limit of a new connection, which is enough for a handshake. */
    int INITIAL_MAX_FRAME_BYTES = 4096;

    /** Copies one frame, which may be empty, into the send buffer. */
    void send(byte[] buffer, int offset, int length);

    /** Sends the first {@code prefixLength} bytes of {@code prefix}, and {@code shared}, as one frame. {@code shared} never changes. */
    default void sendShared(byte[] prefix, int prefixLength, byte[] shared) {
        byte[] frame = Arrays.copyOf(prefix, prefixLength + shared.length);
        System.arraycopy(shared, 0, frame, prefixLength, shared.length);
        send(frame, 0, frame.length);
    }

    /** Hands the buffered frames to the network. */
    void flush();

    /** Returns false while the send buffer is full; {@link ConnectionHandler#onWritable} follows. */
    boolean isWritable();

    /** Returns the size of the send buffer. */
    long getUnsentBytes();

    /** Pauses or resumes receiving. Frames that have already been read may still arrive while paused. */
    void setReading(boolean reading);

    /** Lets this connection's reads wait for those of the others; see {@link EventLoop#READ_SLICE_NANOS}. It must not move afterwards. */
    default void deferReads() {}

    /** Sets the limit for the following frames; see {@link ConnectionHandler#onOversizedFrame}. */
    void setMaxFrameBytes(int maxFrameBytes);

    /**
     * Assigns the connection to {@code loop}, which may be its current one, and runs {@code onMoved} there. The
     * handler is not called in between, and neither are this connection's methods.
     */
    void moveTo(EventLoop loop, Runnable onMoved);

    /** Sends what the network accepts at once, and closes. The handler is not called again. */
    void close();

    /** Identifies the other end, once a frame has arrived. A runtime without TLS accepts everyone. */
    default Authenticator getAuthenticator() {
        return Authenticator.NONE;
    }

    /** Describes the other end, for log messages. */
    String getRemoteAddress();
}

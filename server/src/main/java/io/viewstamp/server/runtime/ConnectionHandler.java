package io.viewstamp.server.runtime;

/** The events of one {@link Connection}, delivered on its event loop. */
public interface ConnectionHandler {
    /** The connection is established; the first event unless {@link #onClosed} reports a failed attempt. */
    void onOpen(Connection connection);

    /** Handles one frame; {@code buffer} is valid only during the call. */
    void onFrame(byte[] buffer, int offset, int length);

    /** A frame above {@link Connection#INITIAL_MAX_FRAME_BYTES} begins. False treats it as oversized. */
    default boolean tryReserveFrame(int frameBytes) {
        return true;
    }

    /**
     * A frame exceeds the connection's limit. It is discarded, and later frames are delivered as usual.
     *
     * @param prefix the frame's first bytes, at most 32
     */
    void onOversizedFrame(byte[] prefix, long frameBytes);

    /** Bytes arrived that do not complete a frame, so the connection is slow but alive. Optional for a runtime. */
    default void onPartialFrame() {}

    /** The TLS handshake or a TLS record was invalid; {@link #onClosed} follows. */
    default void onTlsFailure(String detail) {}

    /** The send buffer is writable again. */
    default void onWritable() {}

    /** The last event, unless the node closed the connection itself. */
    void onClosed(CloseCause cause, String detail);

    /** Why a connection ended or could not be established. */
    enum CloseCause {
        /** The other host refused, reset or closed the connection. */
        CLOSED_BY_REMOTE,
        /** The address did not resolve, or the attempt got no answer. */
        UNREACHABLE
    }
}

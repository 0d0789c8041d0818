package io.viewstamp.server.transport;

import io.viewstamp.server.runtime.ConnectionHandler.CloseCause;
import java.io.IOException;

/** The protocol that runs on a {@link FramedChannel}. An exception from a frame closes that channel only. */
public interface ChannelListener {
    default void onOpen() {}

    /** {@code buffer} is valid only during the call. */
    void onFrame(byte[] buffer, int offset, int length) throws IOException;

    /** See {@link io.viewstamp.server.runtime.ConnectionHandler#tryReserveFrame}. */
    default boolean tryReserveFrame(int frameBytes) {
        return true;
    }

    default void onOversizedFrame(byte[] prefix, long frameBytes) throws IOException {
        throw new IOException("frameBytes=" + frameBytes + " exceeds the connection's limit");
    }

    default void onPartialFrame() {}

    default void onWritable() {}

    /** Not called after {@link FramedChannel#close}. */
    void onClosed(CloseCause cause, String detail);
}

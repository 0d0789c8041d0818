package io.viewstamp.client.spi;

import com.google.protobuf.MessageLite;
import java.nio.ByteBuffer;

/**
 * Ordered connections that carry frames. Every method and every listener runs on the {@link ClientLoop}, and no
 * listener runs inside a call to the transport.
 */
public interface Transport {
    /** Starts connecting to {@code address} (HOST:PORT). A failure is reported to {@link Listener#onClosed}. */
    Connection connect(String address, Listener listener);

    /** The sending side of a connection. */
    interface Connection {
        /** Sends {@code frame} with a length prefix; buffers it while the connection is being established. May keep the array. */
        void send(byte[] frame);

        default void send(MessageLite message) {
            send(message.toByteArray());
        }

        /** Returns true if the peer's host is known to have acknowledged every byte that was sent. */
        default boolean isAcknowledged() {
            return false;
        }

        /** Closes the connection. The client ignores later calls to the listener. */
        void close();
    }

    /** The receiving side of a connection. */
    interface Listener {
        /** Receives one frame without its length prefix. {@code frame} is valid only during this call. */
        void onFrame(ByteBuffer frame);

        /** Bytes have arrived that end inside a frame. {@code prefix} is its start, may be empty, and is valid only during this call. */
        default void onPartialFrame(ByteBuffer prefix) {}

        /** The host has accepted the connection, although the node may not have. */
        default void onConnected() {}

        void onClosed(String reason);

        /** Replaces {@link #onClosed} if either end has refused the other's certificate. */
        default void onAuthenticationFailed(String reason) {
            onClosed(reason);
        }
    }
}

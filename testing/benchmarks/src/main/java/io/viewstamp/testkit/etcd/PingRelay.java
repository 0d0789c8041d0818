package io.viewstamp.testkit.etcd;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/** Relays one HTTP/2 connection, and lets a test act while the node confirms that a call is not cancelled. */
public final class PingRelay implements AutoCloseable {
    private static final int FRAME_HEADER_BYTES = 9;
    private static final byte[] PING_PAYLOAD = "viewstmp".getBytes(US_ASCII);

    private final ServerSocket listener;

    /** {@code pingFilter} runs before each such PING reaches the client, and returns false to drop it. */
    public PingRelay(String nodeAddress, BooleanSupplier pingFilter) {
        try {
            listener = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        URI target = URI.create("http://" + nodeAddress);
        Thread.ofPlatform().daemon().start(() -> {
            try (Socket client = listener.accept();
                    Socket node = new Socket(InetAddress.ofLiteral(target.getHost()), target.getPort())) {
                Thread.ofPlatform().daemon().start(() -> copyRequests(client, node));
                copyFrames(new DataInputStream(node.getInputStream()), client.getOutputStream(), pingFilter);
            } catch (IOException _) {
                // One side has closed the connection.
            }
        });
    }

    public String getAddress() {
        return "127.0.0.1:" + listener.getLocalPort();
    }

    private static void copyRequests(Socket client, Socket node) {
        try (node) {
            client.getInputStream().transferTo(node.getOutputStream());
        } catch (IOException _) {
            // One side has closed the connection.
        }
    }

    private static void copyFrames(DataInputStream input, OutputStream output, BooleanSupplier pingFilter)
            throws IOException {
        byte[] header = new byte[FRAME_HEADER_BYTES];
        while (true) {
            input.readFully(header);
            byte[] payload = input.readNBytes(ByteBuffer.wrap(header).getInt() >>> Byte.SIZE);
            if (!Arrays.equals(payload, PING_PAYLOAD) || pingFilter.getAsBoolean()) {
                output.write(header);
                output.write(payload);
            }
        }
    }

    @Override
    public void close() {
        try {
            listener.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

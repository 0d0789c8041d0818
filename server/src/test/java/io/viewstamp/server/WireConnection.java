package io.viewstamp.server;

import com.google.protobuf.MessageLite;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.HelloReply;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;

/** A blocking loopback connection that speaks the wire protocol without the client library. */
public final class WireConnection implements AutoCloseable {
    public static final Hello CLIENT_HELLO =
            Hello.newBuilder().setProtocolVersion(Limits.PROTOCOL_VERSION).build();

    private final Socket socket;
    private final DataInputStream input;
    private long lastRequestId;

    public WireConnection(Socket socket) throws IOException {
        this.socket = socket;
        socket.setSoTimeout(60_000);
        socket.setTcpNoDelay(true);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    }

    public static WireConnection open(int port) throws IOException {
        return new WireConnection(new Socket(InetAddress.getLoopbackAddress(), port));
    }

    public static WireConnection openClient(int port) throws IOException {
        WireConnection connection = open(port);
        HelloReply reply = connection.exchangeHello(CLIENT_HELLO);
        if (reply.hasFailure()) {
            connection.close();
            throw new IOException(reply.getFailure().getMessage());
        }
        return connection;
    }

    public HelloReply exchangeHello(Hello hello) throws IOException {
        sendMessage(hello);
        return HelloReply.parseFrom(readFrame());
    }

    public void sendBytes(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    public void sendFrame(byte[] frame) throws IOException {
        sendBytes(ByteBuffer.allocate(Integer.BYTES + frame.length)
                .putInt(frame.length)
                .put(frame)
                .array());
    }

    public void sendMessage(MessageLite message) throws IOException {
        sendFrame(message.toByteArray());
    }

    /** Returns the id that it gave the request. */
    public long sendRequest(Request.Builder request) throws IOException {
        sendMessage(request.setId(++lastRequestId).build());
        return lastRequestId;
    }

    public byte[] readFrame() throws IOException {
        byte[] frame = new byte[input.readInt()];
        input.readFully(frame);
        return frame;
    }

    public Response readResponse() throws IOException {
        return Response.parseFrom(readFrame());
    }

    public Response call(Request.Builder request) throws IOException {
        sendRequest(request);
        return readResponse();
    }

    /** Blocks until the other end closes or sends a byte. */
    public boolean isClosedByRemote() throws IOException {
        try {
            return input.read() < 0;
        } catch (SocketException reset) {
            return true;
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}

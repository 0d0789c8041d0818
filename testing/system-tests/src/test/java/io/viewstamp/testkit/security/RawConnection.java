package io.viewstamp.testkit.security;

import com.google.protobuf.MessageLite;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.HelloReply;
import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.security.TlsFiles;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.net.ssl.SSLContext;

/** Frames of the native protocol on a blocking socket, without the checks of the client. */
public final class RawConnection implements AutoCloseable {
    static final int TIMEOUT_MILLIS = 60_000;

    private final Socket socket;
    private long nextRequestId = 1;

    RawConnection(Socket socket) throws IOException {
        this.socket = socket;
        socket.setSoTimeout(TIMEOUT_MILLIS);
    }

    public static RawConnection connect(String address, TlsFiles files) throws IOException, GeneralSecurityException {
        return connect(address, FixedKeyManager.createContext(files));
    }

    static RawConnection connect(String address, SSLContext context) throws IOException {
        return new RawConnection(context.getSocketFactory()
                .createSocket(
                        InetAddress.getLoopbackAddress(),
                        HostAndPort.parse(address).port()));
    }

    public HelloReply sendHello(Hello.Builder hello) throws IOException {
        sendFrame(hello.setProtocolVersion(Limits.PROTOCOL_VERSION).build());
        return HelloReply.parseFrom(readFrame());
    }

    public Response callNode(Request.Builder request) throws IOException {
        sendFrame(request.setId(nextRequestId++).build());
        return Response.parseFrom(readFrame());
    }

    void sendFrame(MessageLite message) throws IOException {
        byte[] bytes = message.toByteArray();
        socket.getOutputStream()
                .write(ByteBuffer.allocate(Integer.BYTES + bytes.length)
                        .putInt(bytes.length)
                        .put(bytes)
                        .array());
    }

    public byte[] readFrame() throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        byte[] frame = new byte[input.readInt()];
        input.readFully(frame);
        return frame;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}

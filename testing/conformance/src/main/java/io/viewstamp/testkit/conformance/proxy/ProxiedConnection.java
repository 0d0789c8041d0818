package io.viewstamp.testkit.conformance.proxy;

import com.google.protobuf.MessageLite;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.HelloReply;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.testkit.cluster.LocalNode;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One connection of a client through a {@link WireProxy}. A failure of either socket closes both. */
public final class ProxiedConnection {
    private final WireProxy proxy;
    private final LocalNode node;
    private final Socket clientSocket;
    private final Map<Long, Request> requestsById = new ConcurrentHashMap<>();
    private volatile @Nullable Socket nodeSocket;

    ProxiedConnection(WireProxy proxy, LocalNode node, Socket clientSocket) {
        this.proxy = proxy;
        this.node = node;
        this.clientSocket = clientSocket;
    }

    public String getNodeName() {
        return node.getName();
    }

    public void sendToNode(Request request) {
        requestsById.putIfAbsent(request.getId(), request);
        writeFrame(nodeSocket, request);
    }

    public void sendToClient(Response response) {
        proxy.getEmulator().recordDelivery(response);
        writeFrame(clientSocket, proxy.replaceAddresses(response));
    }

    public void sendToClientAfter(Duration delay, Response response) {
        CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS)
                .execute(() -> sendToClient(response));
    }

    public void sendFailure(long requestId, Failure.Builder failure) {
        sendToClient(Response.newBuilder().setId(requestId).setFailure(failure).build());
    }

    public boolean isClosed() {
        return clientSocket.isClosed();
    }

    public void close() {
        try (Socket _ = nodeSocket) {
            clientSocket.close();
        } catch (IOException e) {
            // The socket is closed although its TLS alert could not be sent.
        }
    }

    /** Returns when the connection has ended. */
    void relayMessages() {
        try {
            clientSocket.setTcpNoDelay(true);
            Hello hello = Hello.parseFrom(readFrame(clientSocket));
            Socket socket = proxy.connectToNode(node);
            nodeSocket = socket;
            socket.setTcpNoDelay(true);
            writeFrame(socket, hello);
            writeFrame(clientSocket, HelloReply.parseFrom(readFrame(socket)));
            Thread.startVirtualThread(() -> relayResponses(socket));
            while (true) {
                Request request = proxy.getEmulator().rewriteRequest(Request.parseFrom(readFrame(clientSocket)));
                proxy.getInterceptor().onRequest(this, request);
            }
        } catch (IOException e) {
            close();
        }
    }

    private void relayResponses(Socket socket) {
        try {
            while (true) {
                Response response = Response.parseFrom(readFrame(socket));
                Request request = requestsById.getOrDefault(response.getId(), Request.getDefaultInstance());
                proxy.getInterceptor().onResponse(this, request, response);
            }
        } catch (IOException e) {
            close();
        }
    }

    private static byte[] readFrame(Socket socket) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        byte[] frame = new byte[input.readInt()];
        input.readFully(frame);
        return frame;
    }

    private void writeFrame(@Nullable Socket socket, MessageLite message) {
        if (socket == null) {
            return;
        }
        byte[] body = message.toByteArray();
        byte[] frame = ByteBuffer.allocate(Integer.BYTES + body.length)
                .putInt(body.length)
                .put(body)
                .array();
        try {
            // A frame spans several TLS records, which those of another thread must not interrupt.
            synchronized (socket) {
                socket.getOutputStream().write(frame);
            }
        } catch (IOException e) {
            close();
        }
    }
}

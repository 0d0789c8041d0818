package io.viewstamp.client;

import com.google.protobuf.MessageLite;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.HelloReply;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.RouteMember;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;

/** A single node on a loopback socket that answers each request with a function. */
public final class LoopbackNode implements AutoCloseable {
    private final ServerSocket serverSocket =
            new ServerSocket(0, 50, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}));
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final Function<Request, Response.Builder> handler;

    /** {@code handler} returns null to leave a request unanswered. */
    public LoopbackNode(Function<Request, Response.Builder> handler) throws IOException {
        this.handler = handler;
        threads.execute(this::acceptConnections);
    }

    /** Netty does not recognize this short form of 127.0.0.1, so the client resolves it like a host name. */
    public String getAddress() {
        return "127.1:" + serverSocket.getLocalPort();
    }

    void dropConnections() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Override
    public void close() throws IOException {
        serverSocket.close();
        dropConnections();
        threads.shutdown();
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket socket = serverSocket.accept();
                socket.setTcpNoDelay(true);
                sockets.add(socket);
                threads.execute(() -> serveConnection(socket));
            }
        } catch (IOException | RejectedExecutionException e) {
            // The node was closed.
        }
    }

    private void serveConnection(Socket socket) {
        try (socket) {
            DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
            DataOutputStream output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
            Hello hello = Hello.parseFrom(input.readNBytes(input.readInt()));
            writeFrame(
                    output,
                    HelloReply.newBuilder()
                            .setFeatureLevel(FeatureLevel.CURRENT)
                            .setProtocolVersion(hello.getProtocolVersion())
                            .setClusterId(1)
                            .build());
            while (true) {
                Request request = Request.parseFrom(input.readNBytes(input.readInt()));
                Response.Builder response = request.hasResolve()
                        ? createRoute(request.getResolve().getNamespace())
                        : handler.apply(request);
                if (response != null) {
                    writeFrame(output, response.setId(request.getId()).build());
                }
            }
        } catch (IOException e) {
            // Either side closed the connection.
        }
    }

    private Response.Builder createRoute(String namespace) {
        return Response.newBuilder()
                .setRoute(Route.newBuilder()
                        .setNamespace(namespace)
                        .setGroupId(1)
                        .setPrimary("n")
                        .addMembers(RouteMember.newBuilder().setNode("n").setAddress(getAddress())));
    }

    private static void writeFrame(DataOutputStream output, MessageLite message) throws IOException {
        output.writeInt(message.getSerializedSize());
        message.writeTo(output);
        output.flush();
    }
}

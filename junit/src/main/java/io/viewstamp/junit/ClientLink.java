package io.viewstamp.junit;

import io.viewstamp.client.ClientBuilder;
import io.viewstamp.protocol.HostAndPort;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The network between some clients and the cluster, as a TCP proxy in front of each node. */
@SuppressWarnings("AddressSelection") // Every host is an IP address.
public final class ClientLink {
    private static final int BUFFER_BYTES = 16 * 1024;

    private final String endpoints;

    /** By node address. Not modified after the constructor. */
    private final Map<String, String> proxyAddresses = new HashMap<>();

    private final Set<Closeable> sockets = new HashSet<>();
    private boolean cutOff;
    private boolean closed;

    ClientLink(String endpoints) {
        this.endpoints = endpoints;
        try {
            for (String address : endpoints.split(",", -1)) {
                ServerSocket listener = addSocket(new ServerSocket(0, 0, InetAddress.getByName(NodeProcess.HOST)));
                proxyAddresses.put(address, NodeProcess.HOST + ":" + listener.getLocalPort());
                startThread(() -> acceptConnections(listener, HostAndPort.parse(address)));
            }
        } catch (IOException e) {
            close();
            throw new UncheckedIOException(e);
        }
    }

    /** Sets the endpoints and the address translator of {@code builder}, so that its clients use this link. */
    public ClientBuilder configureClient(ClientBuilder builder) {
        return builder.endpoints(endpoints).addressTranslator(address -> proxyAddresses.getOrDefault(address, address));
    }

    /** Stops all data in both directions, as a partition does. Neither end sees a closed connection. */
    public synchronized void cutOff() {
        cutOff = true;
    }

    /** Ends {@link #cutOff}. As with TCP after a partition, the delayed data is then delivered. */
    public synchronized void heal() {
        cutOff = false;
        notifyAll();
    }

    synchronized void close() {
        closed = true;
        sockets.forEach(Closeables::closeQuietly);
        notifyAll();
    }

    private void acceptConnections(ServerSocket listener, HostAndPort node) {
        try {
            while (true) {
                Socket client = addSocket(listener.accept());
                startThread(() -> serveConnection(client, node));
            }
        } catch (IOException e) {
            removeSocket(listener);
        }
    }

    private void serveConnection(Socket client, HostAndPort node) {
        try {
            waitUntilHealed();
            Socket server = addSocket(new Socket(node.host(), node.port()));
            startThread(() -> forwardData(server, client));
            forwardData(client, server);
        } catch (IOException | InterruptedException e) {
            removeSocket(client);
        }
    }

    private void forwardData(Socket source, Socket target) {
        byte[] buffer = new byte[BUFFER_BYTES];
        try {
            target.setTcpNoDelay(true);
            for (int length = readData(source, buffer); length >= 0; length = readData(source, buffer)) {
                target.getOutputStream().write(buffer, 0, length);
            }
        } catch (IOException | InterruptedException e) {
            // Both ends see the close below.
        }
        removeSocket(source);
        removeSocket(target);
    }

    /** A cut also delays the end of the stream and a reset. */
    private int readData(Socket source, byte[] buffer) throws IOException, InterruptedException {
        try {
            return source.getInputStream().read(buffer);
        } finally {
            waitUntilHealed();
        }
    }

    private synchronized void waitUntilHealed() throws InterruptedException {
        while (cutOff && !closed) {
            wait();
        }
    }

    private synchronized <T extends Closeable> T addSocket(T socket) throws IOException {
        if (closed) {
            socket.close();
            throw new SocketException("the link is closed");
        }
        sockets.add(socket);
        return socket;
    }

    private synchronized void removeSocket(Closeable socket) {
        sockets.remove(socket);
        Closeables.closeQuietly(socket);
    }

    private static void startThread(Runnable task) {
        Thread thread = new Thread(task, "viewstamp-junit-link");
        thread.setDaemon(true);
        thread.start();
    }
}

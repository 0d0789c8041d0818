package io.viewstamp.simulator.runtime;

import io.viewstamp.client.spi.ClientLoop;
import io.viewstamp.client.spi.Transport;
import io.viewstamp.server.runtime.Connection;
import io.viewstamp.server.runtime.ConnectionHandler;
import io.viewstamp.server.runtime.ConnectionHandler.CloseCause;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The environment of one client process. */
public final class SimulatedClientRuntime implements ClientLoop, Transport {
    private final SimulatedProcess process;
    private final SimulatedNetwork network;
    private final SimulatedLoop loop;
    private long wallClockOffsetMicros;
    private long receivedBytes;

    public SimulatedClientRuntime(SimulatedProcess process, SimulatedNetwork network) {
        this.process = process;
        this.network = network;
        loop = SimulatedLoop.createEventLoop(process);
    }

    public void setWallClockOffsetMicros(long offsetMicros) {
        wallClockOffsetMicros = offsetMicros;
    }

    public long getReceivedBytes() {
        return receivedBytes;
    }

    @Override
    public long nanoTime() {
        return process.getNanoTime();
    }

    @Override
    public long getWallClockMicros() {
        return process.getScheduler().getNowNanos() / Scheduler.MICROSECOND + wallClockOffsetMicros;
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(task);
    }

    @Override
    public Timer schedule(Runnable task, long delayNanos) {
        boolean[] cancelled = {false};
        loop.schedule(delayNanos, () -> {
            if (!cancelled[0]) {
                task.run();
            }
        });
        return () -> cancelled[0] = true;
    }

    @Override
    public Connection connect(String address, Listener listener) {
        ClientConnection connection = new ClientConnection(listener);
        network.connect(loop, address, connection);
        return connection;
    }

    private final class ClientConnection implements Connection, ConnectionHandler {
        private final Listener listener;
        private final List<byte[]> unsentFrames = new ArrayList<>();
        private io.viewstamp.server.runtime.@Nullable Connection socket;
        private boolean closed;

        ClientConnection(Listener listener) {
            this.listener = listener;
        }

        @Override
        public void send(byte[] frame) {
            unsentFrames.add(frame);
            if (unsentFrames.size() == 1) {
                loop.executeAfterIteration(this::flush);
            }
        }

        private void flush() {
            if (socket != null) {
                for (byte[] frame : unsentFrames) {
                    socket.send(frame, 0, frame.length);
                }
                unsentFrames.clear();
                socket.flush();
            }
        }

        @Override
        public void close() {
            closed = true;
            if (socket != null) {
                socket.close();
            }
        }

        @Override
        public void onOpen(io.viewstamp.server.runtime.Connection connection) {
            socket = connection;
            listener.onConnected();
            connection.setMaxFrameBytes(Integer.MAX_VALUE);
            if (closed) {
                connection.close();
            }
            flush();
        }

        @Override
        public void onFrame(byte[] buffer, int offset, int length) {
            receivedBytes += length;
            listener.onFrame(ByteBuffer.wrap(buffer, offset, length));
        }

        @Override
        public void onOversizedFrame(byte[] prefix, long frameBytes) {
            throw new AssertionError("frameBytes=" + frameBytes + " exceeds an unlimited connection's limit");
        }

        @Override
        public void onClosed(CloseCause cause, String detail) {
            listener.onClosed(detail);
        }
    }
}

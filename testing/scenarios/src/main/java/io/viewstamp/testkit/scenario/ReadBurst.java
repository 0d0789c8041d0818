package io.viewstamp.testkit.scenario;

import com.google.protobuf.MessageLite;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.testkit.scenario.run.ScenarioRun;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Sends pipelined native reads without flow control or retries, and reads their responses after a delay. */
final class ReadBurst {
    private static final int REQUESTS_PER_CONNECTION = 8;
    /** Shorter than the time after which a node closes a stalled connection. */
    private static final long READ_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int TIMEOUT_MILLIS = 60_000;

    private ReadBurst() {}

    /** Returns the messages of the failure responses. */
    static List<String> collectFailures(String address, Request read, int connectionCount) {
        HostAndPort target = HostAndPort.parse(address);
        Queue<String> failures = new ConcurrentLinkedQueue<>();
        ScenarioRun.runConcurrently(IntStream.range(0, connectionCount).boxed().toList(), _ -> {
            try (Socket socket = new Socket(target.host(), target.port())) {
                socket.setSoTimeout(TIMEOUT_MILLIS);
                sendRequests(socket, read);
                LockSupport.parkNanos(READ_DELAY_NANOS);
                readFailures(new DataInputStream(socket.getInputStream()), failures);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        return List.copyOf(failures);
    }

    private static void sendRequests(Socket socket, Request read) throws IOException {
        DataOutputStream output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
        writeFrame(
                output,
                Hello.newBuilder().setProtocolVersion(Limits.PROTOCOL_VERSION).build());
        for (int requestId = 1; requestId <= REQUESTS_PER_CONNECTION; requestId++) {
            writeFrame(output, read.toBuilder().setId(requestId).build());
        }
        output.flush();
    }

    private static void writeFrame(DataOutputStream output, MessageLite message) throws IOException {
        output.writeInt(message.getSerializedSize());
        output.write(message.toByteArray());
    }

    private static void readFailures(DataInputStream input, Queue<String> failures) throws IOException {
        try {
            // The HelloReply.
            input.skipNBytes(input.readInt());
            int responseCount = 0;
            while (responseCount < REQUESTS_PER_CONNECTION) {
                byte[] frame = new byte[input.readInt()];
                input.readFully(frame);
                Response response = Response.parseFrom(frame);
                if (response.getId() != 0) {
                    responseCount++;
                }
                if (response.hasFailure()) {
                    failures.add(response.getFailure().getMessage());
                }
            }
        } catch (EOFException | SocketException e) {
            // A node may close a connection that holds part of an exhausted budget.
        }
    }
}

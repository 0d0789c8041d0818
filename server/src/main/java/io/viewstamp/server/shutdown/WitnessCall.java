package io.viewstamp.server.shutdown;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.HelloReply;
import io.viewstamp.security.AuthenticationException;
import io.viewstamp.server.runtime.Connection;
import io.viewstamp.server.runtime.ConnectionHandler;
import io.viewstamp.server.runtime.ConnectionHandler.CloseCause;
import io.viewstamp.server.runtime.EventLoop;
import io.viewstamp.server.runtime.NodeRuntime;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One handshake that carries a witness request. It reports exactly one outcome. */
final class WitnessCall implements ConnectionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessCall.class);

    private final Hello hello;
    private final Consumer<Outcome> callback;
    private @Nullable Connection connection;
    private boolean finished;

    enum Outcome {
        ACCEPTED,
        REJECTED,
        /** The host refused or closed the connection. */
        CLOSED,
        UNREACHABLE
    }

    private WitnessCall(Hello hello, Consumer<Outcome> callback) {
        this.hello = hello;
        this.callback = callback;
    }

    static void start(NodeRuntime runtime, String address, Hello hello, long timeoutNanos, Consumer<Outcome> callback) {
        WitnessCall call = new WitnessCall(hello, callback);
        EventLoop loop = runtime.getControlLoop();
        loop.schedule(timeoutNanos, () -> call.finish(Outcome.UNREACHABLE, "the handshake timed out"));
        runtime.getNetwork().connect(loop, address, call);
    }

    @Override
    public void onOpen(Connection opened) {
        if (finished) {
            opened.close();
            return;
        }
        connection = opened;
        byte[] frame = hello.toByteArray();
        opened.send(frame, 0, frame.length);
        opened.flush();
    }

    @Override
    public void onFrame(byte[] buffer, int offset, int length) {
        try {
            HelloReply reply = HelloReply.parser().parseFrom(buffer, offset, length);
            Objects.requireNonNull(connection).getAuthenticator().authenticateNode(hello.getExpectedNodeName());
            finish(reply.getWitnessed() ? Outcome.ACCEPTED : Outcome.REJECTED, "it replied");
        } catch (InvalidProtocolBufferException | AuthenticationException e) {
            finish(Outcome.REJECTED, e.toString());
        }
    }

    @Override
    public void onOversizedFrame(byte[] prefix, long frameBytes) {
        finish(Outcome.REJECTED, "its reply has frameBytes=" + frameBytes);
    }

    @Override
    public void onClosed(CloseCause cause, String detail) {
        finish(cause == CloseCause.CLOSED_BY_REMOTE ? Outcome.CLOSED : Outcome.UNREACHABLE, detail);
    }

    private void finish(Outcome outcome, String detail) {
        if (!finished) {
            finished = true;
            LOG.debug("The call to witness {} ended as {}: {}", hello.getExpectedNodeName(), outcome, detail);
            if (connection != null) {
                connection.close();
            }
            callback.accept(outcome);
        }
    }
}

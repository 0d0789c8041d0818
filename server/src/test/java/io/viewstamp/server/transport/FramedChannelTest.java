package io.viewstamp.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.server.admission.TestLoop;
import io.viewstamp.server.runtime.Connection;
import io.viewstamp.server.runtime.ConnectionHandler.CloseCause;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Replaces {@link System#err}, which has the log. */
@Isolated
class FramedChannelTest {
    private final List<String> events = new ArrayList<>();

    @Test
    void internalErrorInAFrameIsLoggedAndClosesOnlyItsConnection() {
        FramedChannel channel = TestChannels.createChannel(new TestLoop().loop);
        channel.setListener(new FailingListener());
        channel.onOpen((Connection) Proxy.newProxyInstance(
                Connection.class.getClassLoader(), new Class<?>[] {Connection.class}, (_, method, _) -> {
                    events.add(method.getName());
                    return null;
                }));

        var log = new ByteArrayOutputStream();
        PrintStream standardError = System.err;
        System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
        try {
            channel.onFrame(new byte[3], 0, 3);
        } finally {
            System.setErr(standardError);
        }

        assertThat(events).containsSubsequence("close", "onClosed");
        assertThat(log.toString(StandardCharsets.UTF_8)).contains("ERROR", "FailingListener.onFrame");
    }

    private final class FailingListener implements ChannelListener {
        @Override
        public void onFrame(byte[] buffer, int offset, int length) {
            throw new IllegalStateException("injected failure");
        }

        @Override
        public void onClosed(CloseCause cause, String detail) {
            events.add("onClosed");
        }
    }
}

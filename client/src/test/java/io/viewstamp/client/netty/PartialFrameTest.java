package io.viewstamp.client.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.client.spi.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PartialFrameTest implements Transport.Listener {
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

    @Override
    public void onFrame(ByteBuffer frame) {
        events.add("frame " + ByteString.copyFrom(frame).toStringUtf8());
    }

    @Override
    public void onPartialFrame(ByteBuffer prefix) {
        events.add("prefix " + ByteString.copyFrom(prefix).toStringUtf8());
    }

    @Override
    public void onClosed(String reason) {
        events.add("closed: " + reason);
    }

    @Test
    void transportReportsThePrefixOfAnIncompleteFrame() throws IOException, InterruptedException {
        NettyEnvironment environment = new NettyEnvironment(null, (channel, address) -> {});
        try (ServerSocket node = new ServerSocket(0, 1, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}))) {
            environment.execute(() -> environment.connect("127.0.0.1:" + node.getLocalPort(), this));
            try (Socket socket = node.accept()) {
                socket.getOutputStream().write(new byte[] {0, 0, 0, 2, 'a'});
                assertThat(events.take()).isEqualTo("prefix a");
                socket.getOutputStream().write('b');
                assertThat(events.take()).isEqualTo("frame ab");
            }
        }
    }
}

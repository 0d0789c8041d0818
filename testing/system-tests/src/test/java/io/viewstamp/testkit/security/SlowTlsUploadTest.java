package io.viewstamp.testkit.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.Request;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class SlowTlsUploadTest extends SecuredClusterFixture {
    @Test
    void nodeReportsProgressWithinOneTlsRecord() throws Exception {
        int port = HostAndPort.parse(node.getAddress()).port();
        try (ThrottledSocket socket = new ThrottledSocket(port);
                RawConnection connection =
                        new RawConnection(FixedKeyManager.createContext(credentials.getFiles(toClient("reader")))
                                .getSocketFactory()
                                .createSocket(socket, "127.0.0.1", port, true))) {
            assertThat(connection
                            .sendHello(Hello.newBuilder().setFeatureLevel(FeatureLevel.CURRENT))
                            .hasFailure())
                    .isFalse();
            socket.isThrottled = true;
            Request.Builder request = Request.newBuilder()
                    .setRange(RangeRequest.newBuilder().setKey(ByteString.copyFrom(new byte[1000])));

            assertThat(connection.callNode(request).hasUploadProgress()).isTrue();
        }
    }

    /** Sends 20 bytes per second from when it is throttled until it has input. */
    private static final class ThrottledSocket extends Socket {
        boolean isThrottled;

        ThrottledSocket(int port) throws IOException {
            super(InetAddress.getLoopbackAddress(), port);
        }

        @Override
        public OutputStream getOutputStream() throws IOException {
            return new FilterOutputStream(super.getOutputStream()) {
                @Override
                public void write(int value) throws IOException {
                    isThrottled &= getInputStream().available() == 0;
                    if (isThrottled) {
                        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
                    }
                    out.write(value);
                }
            };
        }
    }
}

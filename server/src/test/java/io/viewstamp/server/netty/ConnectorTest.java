package io.viewstamp.server.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Errors;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import org.junit.jupiter.api.Test;

class ConnectorTest {
    private static final int NEGATED_ETIMEDOUT = -110;

    @Test
    void refusalByEpollIsRecognizedByItsErrno() {
        Epoll.ensureAvailability();
        assertThat(Connector.isRefusal(createEpollError(Errors.ERROR_ECONNREFUSED_NEGATIVE)))
                .isTrue();
        assertThat(Connector.isRefusal(createEpollError(Errors.ERRNO_ECONNRESET_NEGATIVE)))
                .isTrue();
        assertThat(Connector.isRefusal(createEpollError(NEGATED_ETIMEDOUT))).isFalse();
    }

    @Test
    void refusalByNioIsRecognizedByItsType() {
        assertThat(Connector.isRefusal(new ConnectException("Verbindungsaufbau abgelehnt")))
                .isTrue();
        assertThat(Connector.isRefusal(new ConnectTimeoutException("reset.test")))
                .isFalse();
        assertThat(Connector.isRefusal(new NoRouteToHostException("reset.test")))
                .isFalse();
    }

    /** Has Netty's message with a translated text, and a host name that resembles an English one. */
    private static ConnectException createEpollError(int negatedErrno) {
        String message = Errors.newIOException("connect", negatedErrno).getMessage();
        return new ConnectException(message.replaceFirst(": .*", ": Fehler: reset.test"));
    }
}

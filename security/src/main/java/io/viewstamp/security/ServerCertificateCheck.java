package io.viewstamp.security;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Verifies the server of a client's open connection again whenever the CA file or the revocation list has changed. */
final class ServerCertificateCheck {
    static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Channel channel;
    private final SslHandler handler;
    private final Supplier<ClusterTrustManager> currentTrustManager;

    /** The last one that has accepted the server. */
    private ClusterTrustManager trustManager;

    ServerCertificateCheck(
            Channel channel,
            SslHandler handler,
            ClusterTrustManager trustManager,
            Supplier<ClusterTrustManager> currentTrustManager) {
        this.channel = channel;
        this.handler = handler;
        this.trustManager = trustManager;
        this.currentTrustManager = currentTrustManager;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Adding a listener has no result.
    void start() {
        handler.handshakeFuture().addListener(handshake -> {
            if (handshake.isSuccess()) {
                Future<?> timer = channel.eventLoop()
                        .scheduleWithFixedDelay(
                                this::verifyServer, INTERVAL_NANOS, INTERVAL_NANOS, TimeUnit.NANOSECONDS);
                channel.closeFuture().addListener(future -> timer.cancel(false));
            }
        });
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A close has no result.
    private void verifyServer() {
        ClusterTrustManager current = currentTrustManager.get();
        if (current.equals(trustManager)) {
            return;
        }
        try {
            Certificate[] chain = handler.engine().getSession().getPeerCertificates();
            current.verifyServer(Arrays.copyOf(chain, chain.length, X509Certificate[].class));
            trustManager = current;
        } catch (CertificateException | SSLPeerUnverifiedException e) {
            // Not an SSLException, because calls must be retried: the node may have a new certificate by now.
            channel.pipeline().fireExceptionCaught(new IOException(e.getMessage(), e));
            channel.close();
        }
    }
}

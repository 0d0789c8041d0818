package io.viewstamp.security;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslHandler;
import io.viewstamp.security.Verifier.Grant;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;

/** The credentials that one TLS connection has presented. */
final class TlsAuthenticator implements Authenticator {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final String NO_TOKEN = "";

    private final Channel channel;
    private final SslHandler handler;
    private final X509Certificate ownCertificate;
    private final Supplier<Verifier> currentVerifier;
    private final long createdNanos = System.nanoTime();

    /** Each HTTP request can have another token. Only valid ones are kept, so the access file bounds the size. */
    private final Map<String, Grant> grantsByToken = new HashMap<>(2);

    private volatile boolean hasNegotiatedHttp2;
    private volatile boolean peerConnection;

    @SuppressWarnings("FutureReturnValueIgnored") // Adding a listener has no result.
    TlsAuthenticator(
            Channel channel, SslHandler handler, X509Certificate ownCertificate, Supplier<Verifier> currentVerifier) {
        this.ownCertificate = ownCertificate;
        this.channel = channel;
        this.handler = handler;
        this.currentVerifier = currentVerifier;
        handler.handshakeFuture()
                .addListener(handshake -> hasNegotiatedHttp2 =
                        handshake.isSuccess() && ApplicationProtocolNames.HTTP_2.equals(handler.applicationProtocol()));
    }

    @Override
    public Principal authenticateClient(String token) throws AuthenticationException {
        return getGrant(token).principal();
    }

    @Override
    public void authenticateNode(String nodeName) throws AuthenticationException {
        Identity identity = getGrant(NO_TOKEN).identity();
        if (identity == null
                || identity.kind() != Identity.Kind.NODE
                || !identity.name().equals(nodeName)) {
            throw new AuthenticationException("the certificate is that of " + identity + ", not of the claimed node");
        }
        peerConnection = true;
    }

    boolean isPeerConnection() {
        return peerConnection;
    }

    /** True if another node knows this end by a certificate other than {@code currentCertificate}. */
    boolean isOutdatedPeerConnection(X509Certificate currentCertificate) {
        return peerConnection && !ownCertificate.equals(currentCertificate);
    }

    private synchronized Grant getGrant(String token) throws AuthenticationException {
        Grant grant = grantsByToken.get(token);
        if (grant == null) {
            grant = currentVerifier.get().verifyCredentials(getPeerCertificates(), token);
            grantsByToken.put(token, grant);
        }
        return grant;
    }

    /** Returns true if the connection has negotiated HTTP/2, and no request has presented a valid credential yet. */
    synchronized boolean isUnusedHttp2Connection() {
        return grantsByToken.isEmpty() && hasNegotiatedHttp2;
    }

    /** Throws if the connection must be closed. Costs little unless the files have changed or a grant has expired. */
    synchronized void recheckGrants(Instant now) throws AuthenticationException {
        if (grantsByToken.isEmpty() && System.nanoTime() - createdNanos > TIMEOUT_NANOS) {
            if (!handler.handshakeFuture().isSuccess()) {
                throw new AuthenticationException("its TLS handshake timed out");
            }
            getGrant(NO_TOKEN);
        }
        Verifier verifier = currentVerifier.get();
        for (Map.Entry<String, Grant> entry : grantsByToken.entrySet()) {
            Grant previous = entry.getValue();
            if (previous.verifier().equals(verifier) && !now.isAfter(previous.expiry())) {
                continue;
            }
            Grant renewed = verifier.verifyCredentials(getPeerCertificates(), entry.getKey());
            if (!renewed.principal().equals(previous.principal())) {
                throw new AuthenticationException(
                        "the rights of client " + previous.principal().name() + " have changed");
            }
            entry.setValue(renewed);
        }
    }

    private X509Certificate[] getPeerCertificates() {
        try {
            if (handler.handshakeFuture().isSuccess()) {
                Certificate[] chain = handler.engine().getSession().getPeerCertificates();
                return Arrays.copyOf(chain, chain.length, X509Certificate[].class);
            }
        } catch (SSLPeerUnverifiedException e) {
            // The other end has sent no certificate.
        }
        return new X509Certificate[0];
    }

    /** Bypasses the TLS handler, which would go on reading until the other end has accepted its closing alert. */
    @SuppressWarnings("FutureReturnValueIgnored") // The next check repeats a close that has failed.
    void closeChannel() {
        ChannelHandlerContext context = channel.pipeline().context(handler);
        if (context != null) {
            context.close();
        }
    }
}

package io.viewstamp.security;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.math.BigInteger;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Set;

/** One version of a node's {@link TlsFiles}. */
record NodeCredentials(
        ClusterTrustManager trustManager,
        X509Certificate certificate,
        Instant expiry,
        SslContext outboundContext,
        SslContext inboundContext,
        SslContext inboundHttp2Context,
        ClientContextFactory clientContextFactory) {

    /** For the node's embedded clients. */
    interface ClientContextFactory {
        ClientTls.Context createContext(Set<BigInteger> revokedSerialNumbers) throws IOException;
    }

    /** Refuses a certificate that other nodes with the same CA file would refuse. */
    static NodeCredentials parseContents(String nodeName, TlsFiles files, byte[][] contents) throws IOException {
        ClusterTrustManager trustManager = new ClusterTrustManager(files.caFile(), contents[0]);
        List<X509Certificate> chain = Pem.parseCertificates(files.certificateFile(), contents[1]);
        PrivateKey key = Pem.parsePrivateKey(files.keyFile(), contents[2], chain.get(0));
        VerifiedChain verified;
        try {
            X509Certificate[] certificates = chain.toArray(X509Certificate[]::new);
            verified = trustManager.verifyChain(certificates, false);
            if (!verified.identity().equals(new Identity(Identity.Kind.NODE, nodeName))) {
                throw new CertificateException(
                        "it is the certificate of " + verified.identity() + ", not node " + nodeName);
            }
            trustManager.verifyChain(certificates, true);
        } catch (CertificateException e) {
            throw new IOException("cannot use " + files.certificateFile() + ": " + e.getMessage(), e);
        }
        // A client with a token has no certificate.
        SslContextBuilder inbound = TlsProviders.configureBuilder(
                        SslContextBuilder.forServer(key, chain), trustManager, chain)
                .clientAuth(ClientAuth.OPTIONAL);
        return new NodeCredentials(
                trustManager,
                chain.get(0),
                verified.expiry(),
                createOutboundContext(trustManager, key, chain),
                inbound.build(),
                // gRPC offers only HTTP/2. A client that offers both, such as curl, needs the JSON gateway.
                inbound.applicationProtocolConfig(
                                createAlpnConfig(ApplicationProtocolNames.HTTP_1_1, ApplicationProtocolNames.HTTP_2))
                        .build(),
                revoked -> {
                    ClusterTrustManager manager = new ClusterTrustManager(files.caFile(), contents[0], revoked);
                    return new ClientTls.Context(createOutboundContext(manager, key, chain), manager);
                });
    }

    private static SslContext createOutboundContext(
            ClusterTrustManager trustManager, PrivateKey key, List<X509Certificate> chain) throws IOException {
        return ClientTls.createBuilder(trustManager, chain)
                .keyManager(key, chain)
                .applicationProtocolConfig(createAlpnConfig(HandshakeScheduler.PEER_PROTOCOL_NAME))
                .build();
    }

    /** The handshake also succeeds if the other end supports none of {@code protocolNames}. */
    static ApplicationProtocolConfig createAlpnConfig(String... protocolNames) {
        return new ApplicationProtocolConfig(
                ApplicationProtocolConfig.Protocol.ALPN,
                ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                protocolNames);
    }

    String describeProvider() {
        if (inboundContext instanceof OpenSslContext) {
            return OpenSsl.versionString();
        }
        return "the JDK's slower implementation, because BoringSSL "
                + (OpenSsl.isAvailable()
                        ? "supports only RSA, P-256 and P-384 keys"
                        : "is unavailable: " + OpenSsl.unavailabilityCause());
    }

    /** Loads the classes of a handshake, which would otherwise stall an event loop long enough to look like a failure. */
    void runHandshakeInMemory() {
        EmbeddedChannel client = new EmbeddedChannel(outboundContext.newHandler(ByteBufAllocator.DEFAULT));
        EmbeddedChannel server = new EmbeddedChannel(inboundContext.newHandler(ByteBufAllocator.DEFAULT));
        while (!client.outboundMessages().isEmpty()) {
            transferMessages(client, server);
            transferMessages(server, client);
        }
        client.finishAndReleaseAll();
        server.finishAndReleaseAll();
    }

    private static void transferMessages(EmbeddedChannel source, EmbeddedChannel target) {
        for (Object message = source.readOutbound(); message != null; message = source.readOutbound()) {
            target.writeInbound(message);
        }
    }
}

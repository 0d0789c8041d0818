package io.viewstamp.security;

import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.util.List;
import java.util.stream.Stream;

/** Selects BoringSSL where it is available and supports the keys, otherwise the JDK's TLS. See journal/experiments/boringssl.md. */
final class TlsProviders {
    private static final int MAX_CURVE_BITS = 384;

    private TlsProviders() {}

    /** Applies the settings that clients and nodes share. {@code ownChain} is empty for a client with a token. */
    static SslContextBuilder configureBuilder(
            SslContextBuilder builder, ClusterTrustManager trustManager, List<X509Certificate> ownChain) {
        return builder.sslProvider(selectProvider(trustManager, ownChain))
                // The store exists only in memory. PKCS12 would run a key derivation to write it and to read it.
                .keyStoreType("JKS")
                .protocols("TLSv1.3")
                // Netty would run zlib on the chain in each handshake, which saves a few dozen bytes.
                .option(
                        OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                        OpenSslCertificateCompressionConfig.newBuilder().build())
                .trustManager(trustManager);
    }

    /**
     * The other end's key is unknown, so the CAs' keys represent it. The native memory of an {@code OPENSSL} context is
     * released once it is unreachable and its last channel has closed.
     */
    static SslProvider selectProvider(ClusterTrustManager trustManager, List<X509Certificate> ownChain) {
        boolean areKeysSupported = Stream.concat(Stream.of(trustManager.getAcceptedIssuers()), ownChain.stream())
                .map(X509Certificate::getPublicKey)
                .allMatch(TlsProviders::isSupportedByBoringSsl);
        return areKeysSupported && OpenSsl.isAvailable() && SslProvider.isTlsv13Supported(SslProvider.OPENSSL)
                ? SslProvider.OPENSSL
                : SslProvider.JDK;
    }

    private static boolean isSupportedByBoringSsl(PublicKey key) {
        return key instanceof ECPublicKey ecKey
                ? ecKey.getParams().getCurve().getField().getFieldSize() <= MAX_CURVE_BITS
                : key.getAlgorithm().equals("RSA");
    }
}

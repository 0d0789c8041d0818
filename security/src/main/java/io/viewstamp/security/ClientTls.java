package io.viewstamp.security;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The TLS settings of clients, which may share one instance. Each new connection reads the files again, on its I/O
 * thread, so they should be on a local disk. While they are invalid, the previous version stays in use.
 */
public final class ClientTls {
    private static final HandshakeScheduler HANDSHAKE_SCHEDULER =
            new HandshakeScheduler("viewstamp-client-handshake", Integer.MAX_VALUE);
    private static final int MAX_HANDSHAKES_PER_NODE = 64;
    private static final HandshakeLimiter HANDSHAKE_LIMITER = new HandshakeLimiter(MAX_HANDSHAKES_PER_NODE);

    private interface ContextFactory {
        SslContext createContext(byte[][] contents, Set<BigInteger> revokedSerialNumbers) throws IOException;
    }

    private final Supplier<SslContext> currentContext;

    ClientTls(Supplier<SslContext> currentContext) {
        this.currentContext = currentContext;
    }

    private ClientTls(ReloadableFiles<SslContext> files) {
        this(() -> {
            files.reloadFiles(false);
            return files.getValue();
        });
    }

    /** For a client that is identified by a token. */
    public static ClientTls loadFiles(Path caFile) throws IOException {
        return loadFiles(caFile, null);
    }

    /** For a client that is identified by a certificate. */
    public static ClientTls loadFiles(TlsFiles files) throws IOException {
        return loadFiles(files, null);
    }

    /** Like {@link #loadFiles(TlsFiles, Path)}, for a client that is identified by a token. */
    public static ClientTls loadFiles(Path caFile, @Nullable Path revocationListFile) throws IOException {
        return loadContext(
                List.of(caFile),
                revocationListFile,
                (contents, revoked) -> createBuilder(new ClusterTrustManager(caFile, contents[0], revoked), List.of())
                        .build());
    }

    /**
     * Also refuses new connections to the nodes in {@code revocationListFile}, which has one hexadecimal serial number per
     * line. A number that has been read stays revoked, so a half-written file trusts no node again.
     */
    public static ClientTls loadFiles(TlsFiles files, @Nullable Path revocationListFile) throws IOException {
        return loadContext(files.listPaths(), revocationListFile, (contents, revoked) -> {
            List<X509Certificate> chain = Pem.parseCertificates(files.certificateFile(), contents[1]);
            return createBuilder(new ClusterTrustManager(files.caFile(), contents[0], revoked), chain)
                    .keyManager(Pem.parsePrivateKey(files.keyFile(), contents[2], chain.get(0)), chain)
                    .build();
        });
    }

    /** A changed list creates a new context, because a resumed TLS session would skip the check of the certificate. */
    private static ClientTls loadContext(List<Path> files, @Nullable Path revocationListFile, ContextFactory factory)
            throws IOException {
        Set<BigInteger> revoked = new HashSet<>();
        return new ClientTls(new ReloadableFiles<>(
                Stream.concat(files.stream(), Stream.ofNullable(revocationListFile))
                        .toList(),
                contents -> {
                    if (revocationListFile != null) {
                        revoked.addAll(RevocationList.parseSerialNumbers(revocationListFile, contents[files.size()]));
                    }
                    return factory.createContext(contents, revoked);
                }));
    }

    static SslContextBuilder createBuilder(ClusterTrustManager trustManager, List<X509Certificate> ownChain) {
        return TlsProviders.configureBuilder(SslContextBuilder.forClient(), trustManager, ownChain)
                .endpointIdentificationAlgorithm(null);
    }

    /** Adds TLS to a new channel. Nothing is sent on it before the other end has proved to be a node. */
    public void secureChannel(Channel channel) {
        SslHandler handler = HANDSHAKE_SCHEDULER.addTlsHandler(channel, currentContext.get(), false);
        channel.pipeline().addLast(HANDSHAKE_LIMITER.createHandler(handler.handshakeFuture()));
    }
}

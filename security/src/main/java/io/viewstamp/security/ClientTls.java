package io.viewstamp.security;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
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

    private static ClientTls loadContext(List<Path> files, @Nullable Path revocationListFile, ContextFactory factory)
            throws IOException {
        return new ClientTls(new ContextLoader(files, revocationListFile, factory)::reloadContext);
    }

    /** Reloads the revocation list and the other files independently, so that neither is blocked while one is invalid. */
    private static final class ContextLoader {
        private final ContextFactory factory;
        private final @Nullable RevocationList revocationList;
        private final ReloadableFiles<byte[][]> files;
        private Set<BigInteger> revokedSerialNumbers;

        @SuppressWarnings("NullAway.Init") // The constructor of files calls applyContents.
        private SslContext context;

        ContextLoader(List<Path> paths, @Nullable Path revocationListFile, ContextFactory factory) throws IOException {
            this.factory = factory;
            revocationList = revocationListFile == null ? null : new RevocationList(revocationListFile);
            revokedSerialNumbers = revocationList == null ? Set.of() : revocationList.reloadSerialNumbers();
            files = new ReloadableFiles<>(paths, this::applyContents);
        }

        /** A changed list creates a new context, because a resumed TLS session would skip the check of the certificate. */
        synchronized SslContext reloadContext() {
            Set<BigInteger> revoked = revocationList == null ? Set.of() : revocationList.reloadSerialNumbers();
            if (!revoked.equals(revokedSerialNumbers)) {
                try {
                    context = factory.createContext(files.getValue(), revoked);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                revokedSerialNumbers = revoked;
            }
            files.reloadFiles(false);
            return context;
        }

        private byte[][] applyContents(byte[][] contents) throws IOException {
            context = factory.createContext(contents, revokedSerialNumbers);
            return contents;
        }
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

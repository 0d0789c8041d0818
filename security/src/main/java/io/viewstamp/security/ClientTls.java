package io.viewstamp.security;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The TLS settings of clients, which may share one instance. The files are read again for each new connection, and
 * periodically while one is open. That happens on an I/O thread, so they should be on a local disk. While they are invalid,
 * the previous version stays in use.
 */
public final class ClientTls {
    private static final HandshakeScheduler HANDSHAKE_SCHEDULER = new HandshakeScheduler("viewstamp-client-handshake");
    private static final int MAX_HANDSHAKES_PER_NODE = 64;
    private static final HandshakeLimiter HANDSHAKE_LIMITER = new HandshakeLimiter(MAX_HANDSHAKES_PER_NODE);

    /** {@code sslContext} verifies with {@code trustManager}. */
    record Context(SslContext sslContext, ClusterTrustManager trustManager) {}

    private interface ContextFactory {
        Context createContext(byte[][] contents, Set<BigInteger> revokedSerialNumbers) throws IOException;
    }

    private final Supplier<Context> currentContext;
    private final AtomicLong reloadTimeNanos = new AtomicLong(System.nanoTime());
    private volatile Context recentContext;

    ClientTls(Supplier<Context> currentContext) {
        this.currentContext = currentContext;
        recentContext = currentContext.get();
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
        return loadContext(List.of(caFile), revocationListFile, (contents, revoked) -> {
            ClusterTrustManager trustManager = new ClusterTrustManager(caFile, contents[0], revoked);
            return new Context(createBuilder(trustManager, List.of()).build(), trustManager);
        });
    }

    /**
     * Also refuses and closes connections to the nodes in {@code revocationListFile}, which has one hexadecimal serial number per
     * line. A number that has been read stays revoked, so a half-written file trusts no node again.
     */
    public static ClientTls loadFiles(TlsFiles files, @Nullable Path revocationListFile) throws IOException {
        return loadContext(files.listPaths(), revocationListFile, (contents, revoked) -> {
            List<X509Certificate> chain = Pem.parseCertificates(files.certificateFile(), contents[1]);
            ClusterTrustManager trustManager = new ClusterTrustManager(files.caFile(), contents[0], revoked);
            PrivateKey key = Pem.parsePrivateKey(files.keyFile(), contents[2], chain.get(0));
            return new Context(
                    createBuilder(trustManager, chain).keyManager(key, chain).build(), trustManager);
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
        private Context context;

        ContextLoader(List<Path> paths, @Nullable Path revocationListFile, ContextFactory factory) throws IOException {
            this.factory = factory;
            revocationList = revocationListFile == null ? null : new RevocationList(revocationListFile);
            revokedSerialNumbers = revocationList == null ? Set.of() : revocationList.reloadSerialNumbers();
            files = new ReloadableFiles<>(paths, this::applyContents);
        }

        /** A changed list creates a new context, because a resumed TLS session would skip the check of the certificate. */
        synchronized Context reloadContext() {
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
        Context context = reloadContext();
        SslHandler handler = HANDSHAKE_SCHEDULER.addTlsHandler(channel, context.sslContext(), false);
        channel.pipeline().addLast(HANDSHAKE_LIMITER.createHandler(handler.handshakeFuture()));
        new ServerCertificateCheck(channel, handler, context.trustManager(), this::getRecentTrustManager).start();
    }

    private synchronized Context reloadContext() {
        recentContext = currentContext.get();
        return recentContext;
    }

    /** Reads the files at most once per interval for all connections. */
    private ClusterTrustManager getRecentTrustManager() {
        long now = System.nanoTime();
        long previous = reloadTimeNanos.get();
        boolean isDue = now - previous >= ServerCertificateCheck.INTERVAL_NANOS / 2
                && reloadTimeNanos.compareAndSet(previous, now);
        return (isDue ? reloadContext() : recentContext).trustManager();
    }
}

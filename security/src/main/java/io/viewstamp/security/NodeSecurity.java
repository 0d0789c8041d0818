package io.viewstamp.security;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds TLS and authentication to all connections of one node. A thread of its own reloads the files, and closes each
 * connection whose credential has expired, has been revoked or has changed its rights, or that has presented none.
 */
public final class NodeSecurity implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeSecurity.class);
    private static final long CHECK_INTERVAL_MILLIS = 500;
    private static final long REPLACEMENT_INTERVAL_MILLIS = 100;
    private static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(14);

    /**
     * gRPC clients connect to all their endpoints, but present a token only with a call. This many such connections may
     * stay open without a credential.
     */
    private static final int MAX_UNUSED_HTTP2_CONNECTIONS = 4096;

    private final ReloadableFiles<NodeCredentials> credentials;
    private final ReloadableFiles<AccessPolicy> policy;
    private final BiFunction<AccessPolicy, String, AccessPolicy> revocationParser;
    private final ClientTls clientTls;
    private final Set<TlsAuthenticator> connections = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService checkExecutor;
    private final HandshakeScheduler handshakeScheduler;

    private volatile Verifier verifier;
    private volatile ClientTls.Context clientContext;
    private volatile boolean hasListedClient;
    private volatile BooleanSupplier isAccessFileIncomplete = () -> false;

    private NodeSecurity(
            String nodeName,
            TlsFiles files,
            Path accessFile,
            Function<String, AccessPolicy> accessFileParser,
            BiFunction<AccessPolicy, String, AccessPolicy> revocationParser)
            throws IOException {
        this.revocationParser = revocationParser;
        credentials = new ReloadableFiles<>(
                files.listPaths(), contents -> NodeCredentials.parseContents(nodeName, files, contents));
        policy = new ReloadableFiles<>(
                List.of(accessFile),
                contents -> parseAccessFile(accessFile, accessFileParser, contents[0]),
                (previous, contents) ->
                        revocationParser.apply(previous, new String(contents[0], StandardCharsets.UTF_8)));
        clientContext = createClientContext();
        clientTls = new ClientTls(() -> clientContext);
        verifier = new Verifier(credentials.getValue().trustManager(), policy.getValue());
        checkExecutor =
                Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory(nodeName + "-access", true));
        handshakeScheduler = new HandshakeScheduler(nodeName + "-handshake");
    }

    private ClientTls.Context createClientContext() throws IOException {
        return credentials
                .getValue()
                .clientContextFactory()
                .createContext(policy.getValue().revokedSerialNumbers());
    }

    /** A file that is being rewritten can stay empty for long, and must not end every client's sessions. */
    private AccessPolicy parseAccessFile(Path file, Function<String, AccessPolicy> parser, byte[] content)
            throws IOException {
        AccessPolicy parsed;
        try {
            parsed = parser.apply(new String(content, StandardCharsets.UTF_8));
        } catch (IllegalArgumentException e) {
            throw new IOException(file + ": " + e.getMessage(), e);
        }
        if (hasListedClient && parsed.clientsByName().isEmpty()) {
            throw new IOException(file + " names no client; to revoke all, keep one table without rights");
        }
        hasListedClient = !parsed.clientsByName().isEmpty();
        return parsed;
    }

    /**
     * Loads the files and starts to watch them.
     *
     * @param accessFileParser throws {@link IllegalArgumentException} for invalid text
     * @param revocationParser returns a policy without the rights that such an invalid text revokes
     * @throws IOException if a file is unreadable or invalid; the message names it
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The periodic tasks throw nothing.
    public static NodeSecurity start(
            String nodeName,
            TlsFiles files,
            Path accessFile,
            Function<String, AccessPolicy> accessFileParser,
            BiFunction<AccessPolicy, String, AccessPolicy> revocationParser)
            throws IOException {
        NodeSecurity security = new NodeSecurity(nodeName, files, accessFile, accessFileParser, revocationParser);
        LOG.info("TLS uses {}", security.credentials.getValue().describeProvider());
        security.credentials.getValue().runHandshakeInMemory();
        security.checkExecutor.scheduleWithFixedDelay(
                security::runChecks, CHECK_INTERVAL_MILLIS, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        security.checkExecutor.scheduleWithFixedDelay(security::warnOfExpiry, 0, 1, TimeUnit.HOURS);
        return security;
    }

    /** While {@code isIncomplete} returns true, only the serial numbers of the access file apply. One thread calls it. */
    public void setIncompleteAccessFileCheck(BooleanSupplier isIncomplete) {
        isAccessFileIncomplete = isIncomplete;
    }

    /** Appends the TLS handler to the pipeline of an accepted channel. */
    public Authenticator secureInbound(Channel channel) {
        return secureChannel(channel, NodeCredentials::inboundContext);
    }

    /** As {@link #secureInbound}, and selects HTTP/2 in the handshake if the client offers no HTTP/1.1. */
    public Authenticator secureInboundHttp2(Channel channel) {
        return secureChannel(channel, NodeCredentials::inboundHttp2Context);
    }

    /** Returns true if the first {@code input} of an accepted channel claims to come from a node. That is no proof. */
    public static boolean isPeerHello(ByteBuf input) {
        return HandshakeScheduler.isPeerHello(input);
    }

    /** Appends the TLS handler to the pipeline of a channel to another node. */
    public Authenticator secureOutbound(Channel channel) {
        return secureChannel(channel, NodeCredentials::outboundContext);
    }

    /** Returns the node's certificate for an embedded client, which has all rights and must check its callers'. */
    public ClientTls getClientTls() {
        return clientTls;
    }

    /** Returns the end of the validity of the node's current certificate, or that of one of its CAs if it is earlier. */
    public Instant getCertificateExpiry() {
        return credentials.getValue().expiry();
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private Authenticator secureChannel(Channel channel, Function<NodeCredentials, SslContext> contextSelector) {
        NodeCredentials current = credentials.getValue();
        SslContext context = contextSelector.apply(current);
        SslHandler handler = handshakeScheduler.addTlsHandler(channel, context, context.isClient());
        TlsAuthenticator authenticator = new TlsAuthenticator(channel, handler, current.certificate(), () -> verifier);
        connections.add(authenticator);
        channel.closeFuture().addListener(future -> connections.remove(authenticator));
        return authenticator;
    }

    /** A serial number is revoked by its presence, so the rest of the file cannot change its meaning. */
    private AccessPolicy addSerialNumbers(AccessPolicy previous, byte[][] contents) {
        AccessPolicy restricted = revocationParser.apply(previous, new String(contents[0], StandardCharsets.UTF_8));
        return new AccessPolicy(previous.clientsByName(), previous.tokensByHash(), restricted.revokedSerialNumbers());
    }

    private void runChecks() {
        X509Certificate previousCertificate = credentials.getValue().certificate();
        credentials.reloadFiles(true);
        if (!credentials.getValue().certificate().equals(previousCertificate)) {
            replaceNextPeerConnection();
        }
        if (isAccessFileIncomplete.getAsBoolean()) {
            policy.mergeIncompleteFiles(this::addSerialNumbers);
        } else {
            policy.reloadFiles(true);
        }
        Verifier loaded = new Verifier(credentials.getValue().trustManager(), policy.getValue());
        // An unchanged instance makes the comparison in each connection trivial.
        if (!loaded.equals(verifier)) {
            verifier = loaded;
            try {
                clientContext = createClientContext();
            } catch (IOException e) {
                LOG.error("The embedded clients keep their previous TLS settings", e);
            }
        }
        Instant now = Instant.now();
        int closedCount = 0;
        int closedPeerCount = 0;
        String reason = "";
        int unusedCount = 0;
        for (TlsAuthenticator connection : connections) {
            if (connection.isUnusedHttp2Connection() && ++unusedCount <= MAX_UNUSED_HTTP2_CONNECTIONS) {
                continue;
            }
            try {
                connection.recheckGrants(now);
            } catch (AuthenticationException | RuntimeException e) {
                connection.closeChannel();
                closedCount++;
                closedPeerCount += connection.isPeerConnection() ? 1 : 0;
                reason = String.valueOf(e.getMessage());
            }
        }
        if (closedCount > 0) {
            LOG.info(
                    "Closed {} connections ({} to other nodes); the last one because {}",
                    closedCount,
                    closedPeerCount,
                    reason);
        }
    }

    /**
     * Closes the peer connections that have an earlier certificate, one at a time. When it expires or its CA is removed,
     * all would close at once, and heartbeats would time out behind the handshakes.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The task fails only after close().
    private void replaceNextPeerConnection() {
        X509Certificate certificate = credentials.getValue().certificate();
        for (TlsAuthenticator connection : connections) {
            if (connection.isOutdatedPeerConnection(certificate)) {
                connection.closeChannel();
                checkExecutor.schedule(
                        this::replaceNextPeerConnection, REPLACEMENT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
                return;
            }
        }
        LOG.info("All connections to other nodes use the new certificate");
    }

    private void warnOfExpiry() {
        if (getCertificateExpiry().isBefore(Instant.now().plus(EXPIRY_WARNING_PERIOD))) {
            LOG.warn("The certificate of this node is valid only until {}", getCertificateExpiry());
        }
    }

    @Override
    public void close() {
        checkExecutor.shutdown();
    }
}

package io.viewstamp.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCounted;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Handshakes in memory, between BoringSSL and the JDK's TLS. */
class TlsProvidersTest {
    private static final String PASSWORD = "password";

    @TempDir
    static Path directory;

    private static Credential trusted;
    private static Credential foreign;

    private final List<Endpoint> endpoints = new ArrayList<>();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final HandshakeScheduler scheduler = new HandshakeScheduler(tasks::add, () -> 0);

    /** A self-signed node certificate. */
    private record Credential(PrivateKey key, List<X509Certificate> chain, ClusterTrustManager trustManager) {
        SslContextBuilder createServerBuilder(Credential ca) {
            return TlsProviders.configureBuilder(SslContextBuilder.forServer(key, chain), ca.trustManager, chain)
                    .clientAuth(ClientAuth.REQUIRE);
        }

        SslContextBuilder createClientBuilder(Credential ca) {
            return ClientTls.createBuilder(ca.trustManager, chain).keyManager(key, chain);
        }
    }

    private final class Endpoint extends ChannelInboundHandlerAdapter {
        final EmbeddedChannel channel = new EmbeddedChannel();
        final List<SSLException> failures = new ArrayList<>();
        final SslHandler handler;

        Endpoint(SslContextBuilder builder) throws SSLException {
            this(builder, false);
        }

        Endpoint(SslContextBuilder builder, boolean prioritized) throws SSLException {
            endpoints.add(this);
            SslContext context = builder.build();
            // As with a socket, a close does not remove the handlers at once.
            channel.pipeline().addLast(new ChannelOutboundHandlerAdapter() {
                @Override
                public void close(ChannelHandlerContext context, ChannelPromise promise) {}
            });
            handler = scheduler.addTlsHandler(channel, context, prioritized);
            channel.pipeline().addLast(this);
            if (context.isClient()) {
                var unused = channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            failures.add((SSLException) cause.getCause());
        }

        void sendOutput(Endpoint target) {
            while (!channel.outboundMessages().isEmpty()) {
                Object message = channel.readOutbound();
                target.channel.writeInbound(message);
            }
        }

        void runTasks() {
            while (!tasks.isEmpty()) {
                tasks.remove().run();
                channel.runPendingTasks();
            }
        }
    }

    @AfterEach
    void releaseBuffers() {
        for (Endpoint endpoint : endpoints) {
            if (endpoint.channel.pipeline().context(endpoint.handler) != null) {
                endpoint.channel.pipeline().remove(endpoint.handler);
            }
            endpoint.channel.releaseInbound();
            endpoint.channel.releaseOutbound();
        }
    }

    @BeforeAll
    static void createCredentials() throws Exception {
        trusted = createCredential("trusted", "EC", 256);
        foreign = createCredential("foreign", "EC", 256);
    }

    private static Credential createCredential(String name, String algorithm, int keyBits) throws Exception {
        Path file = directory.resolve(name);
        String options = "-genkeypair -alias key -dname CN=n1 -ext san=uri:viewstamp://node/n1 -storepass " + PASSWORD
                + " -keyalg " + algorithm + " -keysize " + keyBits;
        List<String> command = Stream.concat(
                        Stream.of(System.getProperty("java.home") + "/bin/keytool", "-keystore", file.toString()),
                        Stream.of(options.split(" ", -1)))
                .toList();
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        KeyStore store = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
        X509Certificate certificate = (X509Certificate) store.getCertificate("key");
        return new Credential(
                (PrivateKey) store.getKey("key", PASSWORD.toCharArray()),
                List.of(certificate),
                new ClusterTrustManager(file, certificate.getEncoded()));
    }

    private static void runRoundTrips(Endpoint client, Endpoint server, int roundTripCount) {
        for (int index = 0; index < roundTripCount; index++) {
            client.sendOutput(server);
            server.runTasks();
            server.sendOutput(client);
            client.runTasks();
        }
    }

    @ParameterizedTest
    @CsvSource({"EC, 384, OPENSSL", "RSA, 2048, OPENSSL", "EC, 521, JDK", "Ed25519, 255, JDK"})
    void keyTypeSelectsAProviderThatSupportsIt(String algorithm, int keyBits, SslProvider expected) throws Exception {
        Credential credential = createCredential(algorithm + keyBits, algorithm, keyBits);
        Endpoint server = new Endpoint(credential.createServerBuilder(credential));
        runRoundTrips(new Endpoint(credential.createClientBuilder(credential)), server, 2);

        assertThat(server.channel.inboundMessages()).hasSize(1);
        assertThat(TlsProviders.selectProvider(credential.trustManager, List.of()))
                .isEqualTo(expected);
        assertThat(TlsProviders.selectProvider(trusted.trustManager, credential.chain))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"JDK, JDK", "JDK, OPENSSL", "OPENSSL, JDK", "OPENSSL, OPENSSL"})
    void onlyAnUntrustedCertificateIsRejected(SslProvider clientProvider, SslProvider serverProvider) throws Exception {
        SslContextBuilder serverBuilder = trusted.createServerBuilder(trusted).sslProvider(serverProvider);
        Endpoint server = new Endpoint(serverBuilder);
        runRoundTrips(new Endpoint(trusted.createClientBuilder(trusted).sslProvider(clientProvider)), server, 2);
        assertThat(server.channel.inboundMessages()).hasSize(1);

        server = new Endpoint(serverBuilder);
        Endpoint client = new Endpoint(foreign.createClientBuilder(trusted).sslProvider(clientProvider));
        runRoundTrips(client, server, 2);
        assertThat(server.channel.inboundMessages()).isEmpty();
        assertThat(TlsFailures.describeFailure(server.failures.get(0))).startsWith("the CA file does not validate");
        assertThat(client.failures).first().matches(TlsFailures::isRejection);
    }

    @ParameterizedTest
    @CsvSource({"JDK, JDK", "JDK, OPENSSL", "OPENSSL, JDK", "OPENSSL, OPENSSL"})
    void handshakeOfAPeerPrecedesThatOfAnEarlierClient(SslProvider clientProvider, SslProvider serverProvider)
            throws Exception {
        SslContextBuilder serverBuilder = trusted.createServerBuilder(trusted).sslProvider(serverProvider);
        SslContextBuilder clientBuilder = trusted.createClientBuilder(trusted).sslProvider(clientProvider);
        Endpoint clientServer = new Endpoint(serverBuilder);
        Endpoint client = new Endpoint(clientBuilder);
        Endpoint peerServer = new Endpoint(serverBuilder);
        Endpoint peer = new Endpoint(
                clientBuilder.applicationProtocolConfig(
                        NodeCredentials.createAlpnConfig(HandshakeScheduler.PEER_PROTOCOL_NAME)),
                true);
        client.sendOutput(clientServer);
        peer.sendOutput(peerServer);
        List<HandshakeStatus> clientStatuses = new ArrayList<>();
        // This runs behind the peer's task, and before the first task of any client.
        scheduler.new ChannelExecutor(true).execute(() -> {
            assertThat(peerServer.handler.engine().getHandshakeStatus()).isEqualTo(HandshakeStatus.NEED_WRAP);
            clientStatuses.add(clientServer.handler.engine().getHandshakeStatus());
        });
        tasks.remove().run();
        assertThat(clientStatuses).containsExactly(HandshakeStatus.NEED_TASK);

        tasks.add(() -> {});
        runRoundTrips(peer, peerServer, 2);
        tasks.add(() -> {});
        runRoundTrips(client, clientServer, 2);
        assertThat(peerServer.channel.inboundMessages()).hasSize(1);
        assertThat(clientServer.channel.inboundMessages()).hasSize(1);
    }

    /** Nothing limits the handshakes per loop iteration, so the loop must only pass on their bytes. */
    @ParameterizedTest
    @EnumSource(names = {"JDK", "OPENSSL"})
    void serverComputesBothFlightsOffItsEventLoop(SslProvider serverProvider) throws Exception {
        Endpoint server = new Endpoint(trusted.createServerBuilder(trusted).sslProvider(serverProvider));
        Endpoint client = new Endpoint(trusted.createClientBuilder(trusted));
        client.sendOutput(server);
        assertThat(server.channel.outboundMessages()).isEmpty();
        tasks.remove().run();
        assertThat(server.handler.engine().getHandshakeStatus()).isEqualTo(HandshakeStatus.NEED_WRAP);

        server.channel.runPendingTasks();
        server.sendOutput(client);
        client.runTasks();
        client.sendOutput(server);
        assertThat(server.handler.engine().getHandshakeStatus()).isEqualTo(HandshakeStatus.NEED_TASK);
        server.runTasks();
        assertThat(server.channel.inboundMessages()).hasSize(1);
    }

    @Test
    void chainIsValidatedOncePerSideAndCaFile() throws Exception {
        X509Certificate[] chain = {trusted.chain.get(0)};
        VerifiedChain verified = trusted.trustManager.verifyChain(chain, false);

        assertThat(trusted.trustManager.verifyChain(chain, false)).isSameAs(verified);
        assertThat(trusted.trustManager.verifyChain(chain, true)).isNotSameAs(verified);
        assertThatThrownBy(() -> foreign.trustManager.verifyChain(chain, false))
                .hasMessageContaining("does not validate");
        assertThatThrownBy(() -> trusted.trustManager.verifyChain(new X509Certificate[] {foreign.chain.get(0)}, false))
                .hasMessageContaining("does not validate");
    }

    @Test
    void cachedChainIsRefusedOnceItIsRevoked() throws Exception {
        X509Certificate[] chain = {trusted.chain.get(0)};
        new Verifier(trusted.trustManager, new AccessPolicy(Map.of(), Map.of(), Set.of())).verifyCredentials(chain, "");
        AccessPolicy revoking = new AccessPolicy(Map.of(), Map.of(), Set.of(chain[0].getSerialNumber()));

        assertThatThrownBy(() -> new Verifier(trusted.trustManager, revoking).verifyCredentials(chain, ""))
                .hasMessageContaining("is revoked");
    }

    @Test
    void jdkServerThatClosesDuringTheHandshakeDoesNotRejectTheClient() throws Exception {
        Endpoint server = new Endpoint(trusted.createServerBuilder(trusted).sslProvider(SslProvider.JDK));
        Endpoint client = new Endpoint(trusted.createClientBuilder(trusted));
        client.sendOutput(server);
        var unused = server.handler.closeOutbound();
        server.runTasks();
        server.sendOutput(client);

        assertThat(client.failures).isNotEmpty().noneMatch(TlsFailures::isRejection);
    }

    @ParameterizedTest
    @EnumSource(names = {"JDK", "OPENSSL"})
    void jdkClientThatClosesDuringTheHandshakeHasCancelledIt(SslProvider serverProvider) throws Exception {
        Endpoint server = new Endpoint(trusted.createServerBuilder(trusted).sslProvider(serverProvider));
        Endpoint client = new Endpoint(trusted.createClientBuilder(trusted).sslProvider(SslProvider.JDK));
        client.sendOutput(server);
        server.runTasks();
        var unused = client.handler.closeOutbound();
        client.sendOutput(server);

        assertThat(server.failures).first().matches(TlsFailures::isCancellation);
    }

    @ParameterizedTest
    @EnumSource(names = {"JDK", "OPENSSL"})
    void inputBehindAFailedHandshakeIsDiscarded(SslProvider serverProvider) throws Exception {
        Endpoint server = new Endpoint(trusted.createServerBuilder(trusted).sslProvider(serverProvider));
        Endpoint client = new Endpoint(trusted.createClientBuilder(trusted));
        runRoundTrips(client, server, 1);
        client.sendOutput(server);
        var unused = ((Promise<?>) server.handler.handshakeFuture()).setFailure(new IOException("Broken pipe"));
        server.runTasks();

        assertThat(server.channel.inboundMessages()).isEmpty();
    }

    @Test
    void channelThatClosesDuringTheHandshakeReleasesItsNativeEngine() throws Exception {
        Endpoint server = new Endpoint(trusted.createServerBuilder(trusted));
        new Endpoint(trusted.createClientBuilder(trusted)).sendOutput(server);
        server.channel.pipeline().removeFirst();
        server.channel.finishAndReleaseAll();

        assertThat(((ReferenceCounted) server.handler.engine()).refCnt()).isZero();
    }
}

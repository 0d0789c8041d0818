package io.viewstamp.testkit.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.viewstamp.cli.security.CertificateAuthority;
import io.viewstamp.cli.security.Credential;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.Watch;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.Request;
import io.viewstamp.security.AccessPolicy;
import io.viewstamp.security.TlsFiles;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.etcd.EtcdClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What happens to open connections when their credential ends. */
class RevocationTest extends SecuredClusterFixture {
    /** Permits three attempts, with lifetimes of 10, 20 and 40 s. */
    private static final int LAST_ATTEMPT_LIFETIME_SECONDS = 40;

    private boolean isAccessFileReloaded;
    private boolean areStreamsOpen;

    @ParameterizedTest
    @ValueSource(
            strings = {"revocation", "removal", "restriction", "certificate-expiry", "token-expiry", "token-shortening"
            })
    void openStreamsEndWithTheirCredential(String name) throws Exception {
        for (int lifetimeSeconds = name.endsWith("expiry") ? 10 : 3600; !areStreamsOpen; lifetimeSeconds *= 2) {
            // A certificate stores whole seconds.
            Instant expiry = Instant.now().plusSeconds(lifetimeSeconds).truncatedTo(ChronoUnit.SECONDS);
            try {
                checkOpenStreams(name, name + "-" + lifetimeSeconds, expiry);
            } catch (IOException | RuntimeException | AssertionError e) {
                // Only a setup that has outlasted its credential is repeated. The reload uses no expiring credential.
                if (!isAccessFileReloaded
                        || lifetimeSeconds >= LAST_ATTEMPT_LIFETIME_SECONDS
                        || areStreamsOpen
                        || Instant.now().isBefore(expiry)) {
                    throw e;
                }
            }
        }
    }

    @Test
    void revocationOfACaAppliesToHoldersThatDoNotPresentIt() throws Exception {
        Path otherDirectory = Files.createDirectory(directory.resolve("other"));
        TlsFiles authorityFiles = Credential.getCaFiles(otherDirectory);
        TlsFiles files = Credential.getFiles(otherDirectory, toClient("reader"));
        CertificateAuthority authority = CertificateAuthority.generateAuthority();
        authority.credential().writeFiles(authorityFiles);
        authority
                .issueCertificate(toClient("reader"), List.of(), Instant.now().plus(Duration.ofDays(1)))
                .writeFiles(files);
        Files.write(caFile, Files.readAllBytes(authorityFiles.certificateFile()), StandardOpenOption.APPEND);
        Polling.waitUntil("the reload of the CA file", TIMEOUT, () -> isAccepted(files));

        try (RawConnection raw = connectRaw(files)) {
            assertThat(raw.sendHello(Hello.newBuilder()).hasFailure()).isFalse();
            revokeCertificate(authorityFiles);
            writeAccessFile();
            assertClosed(raw::readFrame);
        }
        assertThat(isAccepted(files)).isFalse();
        assertThat(isAccepted(credentials.getFiles(toClient("reader")))).isTrue();
    }

    private static boolean isAccepted(TlsFiles files) {
        try (RawConnection raw = connectRaw(files)) {
            return !raw.sendHello(Hello.newBuilder()).hasFailure();
        } catch (Exception e) {
            return false;
        }
    }

    private void checkOpenStreams(String name, String clientName, Instant expiry) throws Exception {
        String secret = "secret-of-" + clientName;
        String token = name.startsWith("token") ? "expiring-" + secret : "";
        String table =
                "[clients.%s]\nread = ['orders']\ntokens = [{ sha256 = '%s' }, { sha256 = '%s', expires = %s }]\n"
                        .formatted(
                                clientName,
                                AccessPolicy.hashToken(secret),
                                AccessPolicy.hashToken("expiring-" + secret),
                                expiry);
        isAccessFileReloaded = false;
        CLIENT_TABLES.add(table);
        writeAccessFile();
        for (LocalNode reloading : cluster.getNodes()) {
            try (EtcdCaller etcd = new EtcdCaller(reloading.getEtcdAddress(), caFile, null, secret)) {
                Polling.waitUntil(
                        "the reload", TIMEOUT, () -> etcd.readKey("orders").waitForCode() == Status.Code.OK);
            }
        }
        isAccessFileReloaded = true;
        TlsFiles files = token.isEmpty() ? credentials.issueCertificate(toClient(clientName), expiry) : null;
        try (ViewstampClient client = openClient(files, token);
                RawConnection raw = connectRaw(files);
                RawConnection unaffected = connectAs("reader");
                EtcdCaller etcd = new EtcdCaller(node.getEtcdAddress(), caFile, files, token)) {
            assertThat(raw.sendHello(Hello.newBuilder().setAccessToken(token)).hasFailure())
                    .isFalse();
            Watch watch = client.getNamespace("orders").watch("", _ -> {});
            EtcdClient.Call<Etcd.WatchResponse> etcdWatch = etcd.watchKey("orders");
            assertThat(etcdWatch.firstResponse().join().getCreated()).isTrue();
            areStreamsOpen = true;

            switch (name) {
                case "revocation" -> revokeCertificate(files);
                case "removal" -> CLIENT_TABLES.remove(table);
                case "restriction" -> CLIENT_TABLES.set(CLIENT_TABLES.indexOf(table), table.replace("orders", "other"));
                case "token-shortening" ->
                    CLIENT_TABLES.set(
                            CLIENT_TABLES.indexOf(table),
                            table.replace(
                                    expiry.toString(),
                                    Instant.now().plusSeconds(10).toString()));
                default -> {}
            }
            writeAccessFile();

            assertClosed(raw::readFrame);
            assertThat(etcdWatch.waitForCode()).isEqualTo(Status.Code.UNAVAILABLE);
            assertThat(etcd.readKey("orders").waitForCode()).isNotEqualTo(Status.Code.OK);
            if (name.equals("restriction")) {
                assertThatThrownBy(watch.whenEnded()::join).hasMessageContaining("no read right");
            }
            Namespace orders = client.getNamespace("orders").withTimeout(Duration.ofSeconds(1));
            Polling.waitUntil(
                    "the primary to refuse the client",
                    TIMEOUT,
                    () -> orders.getAsync("key")
                            .handle((_, failure) ->
                                    failure != null && !failure.getMessage().contains("no response"))
                            .join());
            Request.Builder ping = Request.newBuilder();
            ping.getPingBuilder();
            assertThat(unaffected.callNode(ping).hasPing()).isTrue();
        }
    }
}

package io.viewstamp.testkit.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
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
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What happens to open connections when their credential ends. */
class RevocationTest extends SecuredClusterFixture {
    @ParameterizedTest
    @ValueSource(strings = {"revocation", "removal", "restriction", "certificate-expiry", "token-expiry"})
    void openStreamsEndWithTheirCredential(String name) throws Exception {
        String secret = "secret-of-" + name;
        String table = "[clients.%s]\nread = ['orders']\ntokens = [{ sha256 = '%s' }]\n"
                .formatted(name, AccessPolicy.hashToken(secret));
        CLIENT_TABLES.add(table);
        writeAccessFile();
        for (LocalNode reloading : cluster.getNodes()) {
            try (EtcdCaller etcd = new EtcdCaller(reloading.getEtcdAddress(), caFile, null, secret)) {
                Polling.waitUntil(
                        "the reload", TIMEOUT, () -> etcd.readKey("orders").waitForCode() == Status.Code.OK);
            }
        }
        String token = name.equals("token-expiry") ? secret : "";
        // Only the opening of the streams must precede this expiry.
        Instant expiry = Instant.now().plusSeconds(name.equals("certificate-expiry") ? 30 : 3600);
        TlsFiles files = token.isEmpty() ? credentials.issueCertificate(toClient(name), expiry) : null;
        try (ViewstampClient client = openClient(files, token);
                RawConnection raw = connectRaw(files);
                RawConnection unaffected = connectAs("reader");
                EtcdCaller etcd = new EtcdCaller(node.getEtcdAddress(), caFile, files, token)) {
            assertThat(raw.sendHello(Hello.newBuilder().setAccessToken(token)).hasFailure())
                    .isFalse();
            Watch watch = client.getNamespace("orders").watch("", _ -> {});
            EtcdClient.Call<Etcd.WatchResponse> etcdWatch = etcd.watchKey("orders");
            assertThat(etcdWatch.firstResponse().join().getCreated()).isTrue();

            switch (name) {
                case "revocation" -> revokeCertificate(files);
                case "removal" -> CLIENT_TABLES.remove(table);
                case "restriction" -> CLIENT_TABLES.set(CLIENT_TABLES.indexOf(table), table.replace("orders", "other"));
                case "token-expiry" ->
                    CLIENT_TABLES.set(
                            CLIENT_TABLES.indexOf(table),
                            table.replace(" }", ", expires = " + Instant.now().plusSeconds(10) + " }"));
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

package io.viewstamp.testkit.conformance.cases;

import static io.viewstamp.testkit.conformance.fixture.Checks.checkEqual;
import static io.viewstamp.testkit.conformance.fixture.Checks.checkTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.viewstamp.client.Admin;
import io.viewstamp.protocol.Limits;
import io.viewstamp.security.TlsFiles;
import io.viewstamp.testkit.cluster.PortAllocator;
import io.viewstamp.testkit.conformance.fixture.CaseContext;
import io.viewstamp.testkit.conformance.fixture.Certificates;
import io.viewstamp.testkit.conformance.fixture.Invocation;
import io.viewstamp.testkit.conformance.fixture.RecordingClient;
import io.viewstamp.testkit.conformance.fixture.SuiteCluster;
import io.viewstamp.testkit.history.Call;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Errors must have the documented type and name their cause. */
final class ErrorCases {
    /** For calls that may retry until their timeout. A handshake must fit into it on a loaded machine. */
    private static final int SHORT_TIMEOUT_MILLIS = 12_000;

    private ErrorCases() {}

    static void checkBadArguments(CaseContext context) {
        context.sendConnect("endpoints", List.of("no-port")).awaitError("invalid_argument", "no-port");
        RecordingClient client = context.connect();
        Invocation handle = client.getHandle();
        handle.send("get", "key", "").awaitError("invalid_argument", "key");
        handle.send("open_session", "ttl_ms", 1).awaitError("invalid_argument", "ttl");
        Invocation session = client.openSession();
        session.send("campaign", "election", "", "value", "v").awaitError("invalid_argument", "election");
        session.send("join_shard_set", "shard_set", "s", "shard_count", 70_000, "worker", "w")
                .awaitError("invalid_argument", "70000");
        client.openSession(Duration.ofMinutes(2))
                .send("campaign", "election", "e", "value", "v")
                .awaitError("invalid_argument", "ttl");

        // An invalid write neither stops nor reorders those behind it.
        Invocation emptyKey = handle.send("put", "key", "", "value", "v");
        Invocation first = client.start(Call.put("k", "1"));
        Invocation largeValue = handle.send("put", "key", "large", "value", "v".repeat(Limits.MAX_VALUE_BYTES + 1));
        Invocation largeRequest = handle.send("put", "key", "large", "value", "v".repeat(Limits.MAX_REQUEST_BYTES));
        Invocation second = client.start(Call.put("k", "2"));
        emptyKey.awaitError("invalid_argument", "key");
        largeValue.awaitError("invalid_argument", "limit");
        largeRequest.awaitError("invalid_argument", "limit");
        first.awaitResult();
        second.awaitResult();

        Invocation missing = context.sendConnect("namespace", "no-such-namespace");
        missing.awaitResult();
        missing.send("put", "key", "k", "value", "v").awaitError("namespace_not_found", "no-such-namespace");
    }

    static void checkCredentials(CaseContext context) {
        SuiteCluster cluster = context.getCluster();
        TlsFiles foreign = cluster.getForeignFiles();
        Invocation unknownCa = sendPut(context, "ca_file", foreign.caFile().toString());
        Invocation foreignCertificate = sendPut(
                context,
                "certificate_file",
                foreign.certificateFile().toString(),
                "key_file",
                foreign.keyFile().toString());
        Invocation wrongToken = sendPut(context, "certificate_file", "", "key_file", "", "access_token", "wrong");
        // The CA has signed this server's certificate, but for a client.
        Invocation impostor = sendPut(
                context,
                "endpoints",
                context.startProxy(cluster.getImpostorFiles()).getEndpoints());

        Path revocationList = context.getTemporaryFile("revoked");
        context.writeFile(
                revocationList, "# the proxy\nserial=" + Certificates.readSerialNumber(cluster.getProxyFiles()) + "\n");
        List<String> revokedEndpoints =
                context.startProxy(cluster.getProxyFiles()).getEndpoints();
        Invocation revoked =
                sendPut(context, "endpoints", revokedEndpoints, "revocation_list_file", revocationList.toString());

        Invocation reader =
                context.sendConnect("certificate_file", "", "key_file", "", "access_token", cluster.getReaderToken());
        reader.awaitResult();
        reader.send("put", "key", "k", "value", "v").awaitError("permission_denied", "reader");
        reader.call("commit", "then", List.of(Map.of("op", "get", "key", "k")));

        unknownCa.awaitError("unauthenticated", "certificate");
        foreignCertificate.awaitError("unauthenticated", "certificate");
        wrongToken.awaitError("unauthenticated", "token");
        revoked.awaitError("unauthenticated", "revoked");
        impostor.awaitError("unauthenticated", "certificate");
        checkEqual(
                "the number of keys",
                reader.call("list", "prefix", "").path("entries").size(),
                0);
    }

    static void checkUnreachableCluster(CaseContext context) {
        try (PortAllocator ports = new PortAllocator()) {
            String address = "127.0.0.1:" + ports.allocatePort();
            sendPut(context, "endpoints", List.of(address)).awaitError("unavailable", address);

            String reachableAddress =
                    context.getCluster().getLocalCluster().getEndpoints().getFirst();
            Invocation client = context.sendConnect("endpoints", List.of(address, reachableAddress));
            client.awaitResult();
            client.call("put", "key", "k", "value", "v");
            client.call("close");
            client.send("put", "key", "k", "value", "v").awaitError("unavailable", "closed");
        }
    }

    static void checkReplacedNamespace(CaseContext context) {
        RecordingClient client = context.connect();
        Invocation handle = client.getHandle();
        handle.call("put", "key", "k", "value", "old");
        Invocation watch = handle.open("watch", "prefix", "", "start_revision", 0L);
        Invocation session = client.openSession(Duration.ofSeconds(15));
        Admin admin = context.getCluster().getLocalCluster().getAdmin();
        admin.deleteNamespace(context.getNamespaceName());
        admin.createNamespace(context.getNamespaceName(), 3);

        session.awaitEvent("ended");
        checkEqual(
                "the watch's error",
                watch.awaitEvent("error").path("error").path("type").asText(),
                "namespace_not_found");
        checkEqual(
                "the old keys",
                handle.call("list", "prefix", "").path("entries").size(),
                0);
        handle.call("put", "key", "k", "value", "new");
        JsonNode ephemeralPut = handle.send("put", "key", "e", "value", "v", "session", (int) session.getId())
                .awaitResponse();
        checkTrue(ephemeralPut.has("error"), "a session of the deleted namespace has written to its successor");
    }

    private static Invocation sendPut(CaseContext context, Object... connectArguments) {
        Invocation client = context.sendConnect(connectArguments);
        client.awaitResult();
        return client.send("put", "key", "k", "value", "v", "timeout_ms", SHORT_TIMEOUT_MILLIS);
    }
}

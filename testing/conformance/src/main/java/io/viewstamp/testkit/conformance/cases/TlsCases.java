package io.viewstamp.testkit.conformance.cases;

import static io.viewstamp.testkit.conformance.fixture.Certificates.formatCertificates;
import static io.viewstamp.testkit.conformance.fixture.Certificates.issueAuthority;
import static io.viewstamp.testkit.conformance.fixture.Checks.checkTrue;
import static io.viewstamp.testkit.conformance.fixture.Checks.waitUntil;
import static io.viewstamp.testkit.conformance.fixture.HandshakeServer.REFUSAL;

import io.viewstamp.cli.security.CertificateAuthority;
import io.viewstamp.cli.security.Credential;
import io.viewstamp.security.Identity;
import io.viewstamp.security.TlsFiles;
import io.viewstamp.testkit.conformance.fixture.CaseContext;
import io.viewstamp.testkit.conformance.fixture.HandshakeServer;
import io.viewstamp.testkit.conformance.fixture.Invocation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Which chains of certificates a client trusts, and how it reads its files. */
final class TlsCases {
    private static final String BYTE_ORDER_MARK = "\ufeff";

    private final CaseContext context;
    private final Instant expiry = Instant.now().plus(Duration.ofDays(1));
    private final Credential root = issueAuthority("root", generateKeys(), null, expiry);
    private final Credential issuer = issueAuthority("issuer", generateKeys(), root, expiry);
    private final Credential node = new CertificateAuthority(issuer)
            .issueCertificate(new Identity(Identity.Kind.NODE, "n1"), List.of(), expiry);

    TlsCases(CaseContext context) {
        this.context = context;
    }

    void checkChains() {
        Instant pastExpiry = Instant.now().minus(Duration.ofMinutes(30));
        Credential expiredRoot = issueAuthority("root", root, null, pastExpiry);
        Credential expiredIssuer = issueAuthority("issuer", issuer, root, pastExpiry);
        Credential unrelatedRoot = issueAuthority("root", generateKeys(), null, expiry);

        checkChain(List.of(issuer), List.of(node), null, REFUSAL);
        checkChain(List.of(root, issuer), List.of(node), unrelatedRoot, REFUSAL);
        checkChain(List.of(unrelatedRoot, root), List.of(node, issuer), unrelatedRoot, REFUSAL);
        checkChain(List.of(expiredRoot, root), List.of(node, issuer), null, REFUSAL);
        checkChain(List.of(expiredRoot), List.of(node, issuer), null, "certificate");
        checkChain(List.of(root), List.of(node, issuer), issuer, "revoked");
        checkChain(List.of(root), List.of(node, expiredIssuer, issuer), issuer, "revoked");
        checkChain(List.of(root, issuer), List.of(node), issuer, "revoked");
        checkChain(List.of(root, issuer), List.of(node), root, "revoked");
    }

    private void checkChain(
            List<Credential> authorities, List<Credential> chain, @Nullable Credential revoked, String messagePart) {
        try (HandshakeServer server = new HandshakeServer(chain)) {
            Invocation client = context.sendConnect(
                    "endpoints",
                    server.getEndpoints(),
                    "ca_file",
                    createFile(formatCertificates(authorities)).toString(),
                    "revocation_list_file",
                    createFile(revoked == null ? "" : formatSerialNumber(revoked))
                            .toString());
            client.awaitResult();
            client.send("get", "key", "k").awaitError("unauthenticated", messagePart);
            client.call("close");
        }
    }

    void checkFiles() {
        TlsFiles worker = context.getCluster().getWorkerFiles();
        String key = readFile(worker.keyFile());
        Path keyFile = createFile(BYTE_ORDER_MARK + key);
        Path revocationList = createFile("");
        try (HandshakeServer server = new HandshakeServer(List.of(node, issuer))) {
            Invocation client = context.sendConnect(
                    "endpoints",
                    server.getEndpoints(),
                    "ca_file",
                    createFile(BYTE_ORDER_MARK + formatCertificates(List.of(root)))
                            .toString(),
                    "certificate_file",
                    createFile(BYTE_ORDER_MARK + readFile(worker.certificateFile()))
                            .toString(),
                    "key_file",
                    keyFile.toString(),
                    "revocation_list_file",
                    revocationList.toString());
            client.awaitResult();
            client.send("get", "key", "k").awaitError("unauthenticated", REFUSAL);

            context.writeFile(keyFile, "");
            context.writeFile(revocationList, "former n7\n" + formatSerialNumber(node) + " former n1\nformer n8\n");
            waitUntil(
                    "the revocation beside an invalid key and invalid lines",
                    () -> client.send("get", "key", "k")
                            .awaitResponse()
                            .toString()
                            .contains("revoked"));
            client.call("close");
        }
        checkSecretIsNotPrinted("key_file", key, key.lines().toList().get(1));
        String token = "viewstamp_" + "x".repeat(43);
        checkSecretIsNotPrinted("revocation_list_file", createFile(token).toString(), token);
    }

    private void checkSecretIsNotPrinted(String argument, String value, String secret) {
        String error = context.sendConnect(argument, value)
                .awaitResponse()
                .path("error")
                .toString();
        checkTrue(
                !error.isEmpty() && !error.contains(secret),
                "the invalid " + argument + " was accepted, or its error contains the secret: " + error);
    }

    private static Credential generateKeys() {
        return CertificateAuthority.generateAuthority().credential();
    }

    private static String formatSerialNumber(Credential credential) {
        return "serial=%X".formatted(credential.certificate().getSerialNumber());
    }

    private Path createFile(String content) {
        Path file = context.getTemporaryFile(UUID.randomUUID().toString());
        context.writeFile(file, content);
        return file;
    }

    private static String readFile(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

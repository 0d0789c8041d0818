package io.viewstamp.testkit.conformance.cases;

import static io.viewstamp.testkit.conformance.fixture.Certificates.formatCertificates;
import static io.viewstamp.testkit.conformance.fixture.Certificates.issueAuthority;
import static io.viewstamp.testkit.conformance.fixture.Certificates.replaceExtension;
import static io.viewstamp.testkit.conformance.fixture.Checks.checkEqual;
import static io.viewstamp.testkit.conformance.fixture.Checks.checkTrue;
import static io.viewstamp.testkit.conformance.fixture.Checks.waitUntil;
import static io.viewstamp.testkit.conformance.fixture.HandshakeServer.REFUSAL;

import io.viewstamp.cli.security.CertificateAuthority;
import io.viewstamp.cli.security.Credential;
import io.viewstamp.security.Identity;
import io.viewstamp.security.TlsFiles;
import io.viewstamp.testkit.conformance.fixture.CaseContext;
import io.viewstamp.testkit.conformance.fixture.Certificates;
import io.viewstamp.testkit.conformance.fixture.HandshakeServer;
import io.viewstamp.testkit.conformance.fixture.Invocation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.jspecify.annotations.Nullable;

/** Which chains of certificates a client trusts, and how it reads its files. */
final class TlsCases {
    private static final String BYTE_ORDER_MARK = "\ufeff";
    private static final Identity NODE = new Identity(Identity.Kind.NODE, "n1");
    private static final Identity CLIENT = new Identity(Identity.Kind.CLIENT, "worker");

    /** For calls that are retried until their timeout. A case repeats such a call until it has the expected result. */
    private static final int SHORT_TIMEOUT_MILLIS = 1000;

    private final CaseContext context;
    private final Instant expiry = Instant.now().plus(Duration.ofDays(1));
    private final Credential root = issueAuthority("root", generateKeys(), null, expiry);
    private final Credential issuer = issueAuthority("issuer", generateKeys(), root, expiry);
    private final Credential node = issueCertificate(NODE, issuer, expiry);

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
        checkChain(List.of(issuer), List.of(node, issuer), null, REFUSAL);
        checkChain(List.of(root), List.of(node, issuer), node, "revoked");
        checkChain(List.of(unrelatedRoot), List.of(node, issuer, root), null, "certificate");
        checkChain(List.of(root), List.of(node, expiredIssuer), null, "certificate");
        checkChain(List.of(issuer), List.of(issueCertificate(NODE, issuer, pastExpiry)), null, "certificate");
        checkChain(List.of(unrelatedRoot, root, issuer), List.of(node), root, "revoked");
        checkChain(List.of(unrelatedRoot, root, issuer), List.of(node), unrelatedRoot, REFUSAL);
        Credential renewedRoot = issueAuthority("root", root, null, expiry);
        checkChain(List.of(renewedRoot, root), List.of(node, issuer), root, "revoked");
        checkNodeCertificates();
        checkProtocolIsRefused("TLSv1.2");
        checkProtocolIsRefused(null);
    }

    private void checkNodeCertificates() {
        Credential client = issueCertificate(CLIENT, issuer, expiry);
        GeneralNames twoNames = new GeneralNames(Stream.of(NODE, CLIENT)
                .map(identity -> new GeneralName(GeneralName.uniformResourceIdentifier, identity.toUri()))
                .toArray(GeneralName[]::new));
        ExtendedKeyUsage clientUsage = new ExtendedKeyUsage(KeyPurposeId.id_kp_clientAuth);
        Credential issuedByName = issueCertificate(NODE, node, expiry);
        Credential selfSigned = replaceExtension(issuedByName, issuedByName, Extension.authorityKeyIdentifier, null);
        for (List<Credential> chain : List.of(
                List.of(client),
                List.of(selfSigned),
                List.of(replaceExtension(node, issuer, Extension.subjectAlternativeName, twoNames)),
                List.of(replaceExtension(node, issuer, Extension.extendedKeyUsage, clientUsage)),
                List.of(issueCertificate(NODE, client, expiry), client))) {
            checkChain(List.of(issuer), chain, null, "certificate");
        }
    }

    private void checkProtocolIsRefused(@Nullable String protocol) {
        try (HandshakeServer server = new HandshakeServer(List.of(node), protocol)) {
            Invocation client = context.sendConnect(
                    "endpoints",
                    server.getEndpoints(),
                    "ca_file",
                    createFile(formatCertificates(List.of(issuer))).toString(),
                    "timeout_ms",
                    SHORT_TIMEOUT_MILLIS);
            client.awaitResult();
            waitUntil("a connection", () -> !readError(client).isEmpty() && server.hasClosedConnection());
            client.call("close");
            checkTrue(!server.hasReceivedHello(), "the client has sent its hello with protocol=" + protocol);
        }
    }

    /** The proxy keeps its connections open and serves them, as the holder of a stolen key would. */
    void checkOpenConnections() {
        TlsFiles proxy = context.getCluster().getProxyFiles();
        String authority = readFile(proxy.caFile());
        String otherAuthority = formatCertificates(List.of(root));
        Path revocationList = createFile("");
        Path caFile = createFile(otherAuthority + authority);
        Invocation revokingClient = connectToProxy("revocation_list_file", revocationList);
        Invocation rotatingClient = connectToProxy("ca_file", caFile);

        context.writeFile(revocationList, Certificates.readSerialNumber(proxy));
        context.writeFile(caFile, otherAuthority);
        waitUntil(
                "the end of the connections to a revoked node",
                () -> readError(revokingClient).contains("revoked"));
        waitUntil(
                "the end of the connections to a node of a removed CA",
                () -> readError(rotatingClient).contains("certificate"));

        context.writeFile(caFile, authority);
        waitUntil(
                "a connection with the restored CA",
                () -> readError(rotatingClient).isEmpty());
    }

    private Invocation connectToProxy(String argument, Path file) {
        List<String> endpoints =
                context.startProxy(context.getCluster().getProxyFiles()).getEndpoints();
        Invocation client = context.sendConnect(
                "endpoints", endpoints, argument, file.toString(), "timeout_ms", SHORT_TIMEOUT_MILLIS);
        client.awaitResult();
        waitUntil("a connection", () -> readError(client).isEmpty());
        return client;
    }

    /** Reads a key, and returns the error or an empty string. */
    private static String readError(Invocation client) {
        return client.send("get", "key", "k").awaitResponse().path("error").toString();
    }

    private void checkChain(
            List<Credential> authorities, List<Credential> chain, @Nullable Credential revoked, String messagePart) {
        Path revocationList = createFile(revoked == null ? "" : formatSerialNumber(revoked));
        checkHandshake(formatCertificates(authorities), chain, revocationList, messagePart);
    }

    private void checkHandshake(String authorities, List<Credential> chain, Path revocationList, String messagePart) {
        try (HandshakeServer server = new HandshakeServer(chain)) {
            Invocation client = context.sendConnect(
                    "endpoints",
                    server.getEndpoints(),
                    "ca_file",
                    createFile(authorities).toString(),
                    "revocation_list_file",
                    revocationList.toString());
            client.awaitResult();
            client.send("get", "key", "k").awaitError("unauthenticated", messagePart);
            client.call("close");
            checkEqual("the server's receipt of a hello", server.hasReceivedHello(), messagePart.equals(REFUSAL));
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
                    () -> readError(client).contains("revoked"));
            client.call("close");
        }
        checkSecretIsNotPrinted("key_file", key, key.lines().toList().get(1));
        String token = "viewstamp_" + "x".repeat(43);
        checkSecretIsNotPrinted("revocation_list_file", createFile(token).toString(), token);
        checkEncodings();
    }

    private void checkEncodings() {
        String authority = formatCertificates(List.of(issuer));
        String otherAuthority = formatCertificates(List.of(generateKeys()));
        List<Credential> chain = List.of(node);
        checkHandshake(BYTE_ORDER_MARK + authority + otherAuthority, chain, createFile(""), REFUSAL);
        checkHandshake(otherAuthority + BYTE_ORDER_MARK + authority, chain, createFile(""), REFUSAL);
        String windowsList = BYTE_ORDER_MARK + formatSerialNumber(node).toLowerCase(Locale.ROOT) + "\r\n";
        checkHandshake(authority, chain, createFile(windowsList), "revoked");
        checkHandshake(authority, chain, createFile("# n1\r" + formatSerialNumber(node) + "\r"), "revoked");
        checkHandshake(authority, chain, createFile("# \u0085 and \u2028 end no line\n"), REFUSAL);
        try {
            Path latin1List = Files.writeString(createFile(""), "# Z\u00fcrich\n", StandardCharsets.ISO_8859_1);
            checkHandshake(authority, chain, latin1List, REFUSAL);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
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

    private static Credential issueCertificate(Identity identity, Credential signer, Instant expiry) {
        return new CertificateAuthority(signer).issueCertificate(identity, List.of(), expiry);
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

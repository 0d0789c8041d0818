package io.viewstamp.testkit.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.cli.security.CertificateAuthority;
import io.viewstamp.cli.security.Credential;
import io.viewstamp.security.AccessPolicy;
import io.viewstamp.security.Identity;
import io.viewstamp.security.NodeSecurity;
import io.viewstamp.security.TlsFiles;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateExpiryTest {
    @Test
    void nodeReportsTheExpiryOfAnIntermediateThatPrecedesItsOwn(@TempDir Path directory) throws Exception {
        Instant expiry = Instant.now().plus(Duration.ofDays(2)).truncatedTo(ChronoUnit.SECONDS);
        Credential root = createAuthority("CN=root", null, expiry.plus(Duration.ofDays(3650)));
        Credential intermediate = createAuthority("CN=intermediate", root, expiry);
        Identity identity = new Identity(Identity.Kind.NODE, "n1");
        TlsFiles files = Credential.getFiles(directory, identity);
        TlsFiles intermediateFiles = Credential.getCaFiles(Files.createDirectory(directory.resolve("intermediate")));
        root.writeFiles(Credential.getCaFiles(directory));
        intermediate.writeFiles(intermediateFiles);
        new CertificateAuthority(intermediate)
                .issueCertificate(identity, List.of("127.0.0.1"), expiry.plus(Duration.ofDays(365)))
                .writeFiles(files);
        Files.write(
                files.certificateFile(),
                Files.readAllBytes(intermediateFiles.certificateFile()),
                StandardOpenOption.APPEND);

        try (NodeSecurity security = NodeSecurity.start(
                "n1",
                files,
                Files.createFile(directory.resolve("access.toml")),
                _ -> new AccessPolicy(Map.of(), Map.of(), Set.of()),
                (policy, _) -> policy)) {
            assertThat(security.getCertificateExpiry()).isEqualTo(expiry);
        }
    }

    /** With a null {@code issuer} the certificate is self-signed. */
    private static Credential createAuthority(String name, Credential issuer, Instant expiry) throws Exception {
        Credential authority = CertificateAuthority.generateAuthority().credential();
        X509v3CertificateBuilder builder = new JcaX509v3CertificateBuilder(
                        issuer == null
                                ? new X500Principal(name)
                                : issuer.certificate().getSubjectX500Principal(),
                        BigInteger.valueOf(name.length()),
                        authority.certificate().getNotBefore(),
                        Date.from(expiry),
                        new X500Principal(name),
                        authority.certificate().getPublicKey())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(true));
        return new Credential(
                new JcaX509CertificateConverter()
                        .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA")
                                .build((issuer == null ? authority : issuer).key()))),
                authority.key());
    }
}

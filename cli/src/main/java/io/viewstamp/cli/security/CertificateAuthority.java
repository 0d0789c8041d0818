package io.viewstamp.cli.security;

import io.netty.util.NetUtil;
import io.viewstamp.security.Identity;
import io.viewstamp.security.Pem;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Issues the certificates of one cluster, with keys on the curve P-256. */
public record CertificateAuthority(Credential credential) {
    public static final int VALIDITY_DAYS = 3650;

    /** Covers machines whose clocks are behind. */
    private static final Duration BACKDATING = Duration.ofHours(1);

    private static final int SERIAL_NUMBER_BITS = 127;
    private static final int MAX_COMMON_NAME_LENGTH = 64;
    private static final SecureRandom RANDOM = new SecureRandom();

    public static CertificateAuthority generateAuthority() {
        // During a rotation two CAs are trusted, and their names must differ.
        X500Name name = new X500Name("CN=Viewstamp CA %08x".formatted(RANDOM.nextInt()));
        try {
            KeyPair keys = generateKeys();
            X509v3CertificateBuilder builder = createBuilder(
                            name, name, keys, Instant.now().plus(Duration.ofDays(VALIDITY_DAYS)))
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            return new CertificateAuthority(signCertificate(builder, keys, keys.getPrivate()));
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot create a CA: " + e.getMessage(), e);
        }
    }

    /** {@code hosts} are the DNS names and IP addresses at which clients that check host names reach a node. */
    public Credential issueCertificate(Identity identity, List<String> hosts, Instant expiry) {
        List<GeneralName> names = new ArrayList<>();
        names.add(new GeneralName(GeneralName.uniformResourceIdentifier, identity.toUri()));
        for (String host : hosts) {
            boolean literal = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
            names.add(new GeneralName(literal ? GeneralName.iPAddress : GeneralName.dNSName, host));
        }
        KeyPurposeId[] purposes = identity.kind() == Identity.Kind.NODE
                ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth}
                : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
        // The space keeps clients from taking the common name for a host name.
        String commonName = identity.toString();
        X500Name subject =
                new X500Name("CN=" + commonName.substring(0, Math.min(commonName.length(), MAX_COMMON_NAME_LENGTH)));
        X500Name issuer = X500Name.getInstance(
                credential.certificate().getSubjectX500Principal().getEncoded());
        try {
            KeyPair keys = generateKeys();
            X509v3CertificateBuilder builder = createBuilder(issuer, subject, keys, expiry)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils()
                                    .createAuthorityKeyIdentifier(
                                            credential.certificate().getPublicKey()))
                    .addExtension(
                            Extension.subjectAlternativeName,
                            false,
                            new GeneralNames(names.toArray(GeneralName[]::new)));
            return signCertificate(builder, keys, credential.key());
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot create the certificate of " + identity + ": " + e.getMessage(), e);
        }
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Name issuer, X500Name subject, KeyPair keys, Instant expiry)
            throws GeneralSecurityException, IOException {
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(SERIAL_NUMBER_BITS, RANDOM).setBit(SERIAL_NUMBER_BITS - 1),
                        Date.from(Instant.now().minus(BACKDATING)),
                        Date.from(expiry),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static Credential signCertificate(X509v3CertificateBuilder builder, KeyPair keys, PrivateKey issuerKey)
            throws GeneralSecurityException, OperatorCreationException {
        return new Credential(
                new JcaX509CertificateConverter()
                        .getCertificate(builder.build(
                                new JcaContentSignerBuilder(Pem.getSignatureAlgorithm(issuerKey)).build(issuerKey))),
                keys.getPrivate());
    }
}

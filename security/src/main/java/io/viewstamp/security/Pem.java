package io.viewstamp.security;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses certificates and keys. A failure names {@code file}, the source of the content, and never quotes a key. */
public final class Pem {
    private static final Pattern PRIVATE_KEY =
            Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----");

    private Pem() {}

    /** Returns at least one certificate. */
    public static List<X509Certificate> parseCertificates(Path file, byte[] content) throws IOException {
        String text = new String(content, StandardCharsets.UTF_8);
        // The factory also accepts DER, which is not text.
        byte[] encoded = text.contains("-----BEGIN")
                ? ByteOrderMark.removeMarks(text).getBytes(StandardCharsets.UTF_8)
                : content;
        try {
            List<X509Certificate> certificates =
                    CertificateFactory.getInstance("X.509")
                            .generateCertificates(new ByteArrayInputStream(encoded))
                            .stream()
                            .map(X509Certificate.class::cast)
                            .toList();
            if (certificates.isEmpty()) {
                throw new IOException(file + " contains no certificate");
            }
            return certificates;
        } catch (CertificateException e) {
            throw new IOException(file + " is not a list of PEM certificates: " + e.getMessage(), e);
        }
    }

    /** Also checks that the key belongs to {@code certificate}, because the two files cannot be replaced at once. */
    public static PrivateKey parsePrivateKey(Path file, byte[] content, X509Certificate certificate)
            throws IOException {
        Matcher matcher = PRIVATE_KEY.matcher(new String(content, StandardCharsets.US_ASCII));
        if (!matcher.find()) {
            throw new IOException(
                    file + " contains no unencrypted PKCS#8 key; convert it with: openssl pkcs8 -topk8 -nocrypt");
        }
        String mismatch = file + " is not the key of the certificate of " + certificate.getSubjectX500Principal();
        try {
            PrivateKey key = KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
                    .generatePrivate(
                            new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(matcher.group(1))));
            Signature signature = Signature.getInstance(getSignatureAlgorithm(key));
            signature.initSign(key);
            byte[] signed = signature.sign();
            signature.initVerify(certificate.getPublicKey());
            if (!signature.verify(signed)) {
                throw new IOException(mismatch);
            }
            return key;
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IOException(mismatch, e);
        }
    }

    public static String getSignatureAlgorithm(PrivateKey key) {
        return switch (key.getAlgorithm()) {
            case "EC" -> "SHA256withECDSA";
            case "RSA" -> "SHA256withRSA";
            default -> key.getAlgorithm();
        };
    }
}

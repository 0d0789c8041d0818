package io.viewstamp.security;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * Trusts the CAs of one file. A server must have a node certificate, which replaces the check of its host name: all
 * nodes are equally trusted, and their addresses change.
 */
final class ClusterTrustManager implements X509TrustManager {
    /** TLS 1.3 does not derive a key type from the cipher suite. */
    private static final String AUTHENTICATION_TYPE = "UNKNOWN";

    private final List<X509Certificate> authorities;
    private final Set<BigInteger> revokedSerialNumbers;
    private volatile Anchors anchors;

    /** PKIX ignores the validity period of a trust anchor, so {@code delegate} gets only the CAs that are valid. */
    private record Anchors(List<X509Certificate> certificates, X509TrustManager delegate, ChainCache cache) {}

    ClusterTrustManager(Path caFile, byte[] content) throws IOException {
        this(caFile, content, Set.of());
    }

    ClusterTrustManager(Path caFile, byte[] content, Set<BigInteger> revokedSerialNumbers) throws IOException {
        this.revokedSerialNumbers = Set.copyOf(revokedSerialNumbers);
        authorities = Pem.parseCertificates(caFile, content);
        try {
            anchors = createAnchors(authorities);
        } catch (CertificateException e) {
            throw new IOException("cannot trust " + caFile + ": " + e.getMessage(), e);
        }
    }

    private static Anchors createAnchors(List<X509Certificate> certificates) throws CertificateException {
        try {
            KeyStore store = KeyStore.getInstance("JKS");
            store.load(null, null);
            for (X509Certificate certificate : certificates) {
                store.setCertificateEntry("ca" + store.size(), certificate);
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
            factory.init(store);
            return new Anchors(certificates, (X509TrustManager) factory.getTrustManagers()[0], new ChainCache());
        } catch (GeneralSecurityException | IOException e) {
            throw new CertificateException(e.getMessage(), e);
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authenticationType) throws CertificateException {
        verifyChain(chain, false);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authenticationType) throws CertificateException {
        verifyServer(chain);
    }

    void verifyServer(X509Certificate[] chain) throws CertificateException {
        VerifiedChain verified = verifyChain(chain, true);
        Identity identity = verified.identity();
        if (identity.kind() != Identity.Kind.NODE) {
            throw new CertificateException("the server has the certificate of " + identity + ", not of a node");
        }
        Optional<BigInteger> revoked = verified.findRevokedSerialNumber(revokedSerialNumbers);
        if (revoked.isPresent()) {
            throw new CertificateException("the certificate of %s is revoked: the revocation list has serial number %X"
                    .formatted(identity, revoked.get()));
        }
    }

    /** Throws unless {@code chain} is valid now, for the given side of a connection. Does not check for revocation. */
    VerifiedChain verifyChain(X509Certificate[] chain, boolean asServer) throws CertificateException {
        ByteBuffer key = ChainCache.computeKey(chain, asServer);
        Anchors current = anchors;
        VerifiedChain known = current.certificates().equals(listValidAuthorities())
                ? current.cache().findChain(key, Instant.now())
                : null;
        return known != null ? known : validateChain(chain, asServer, key);
    }

    private VerifiedChain validateChain(X509Certificate[] chain, boolean asServer, ByteBuffer key)
            throws CertificateException {
        Identity identity = Identity.fromCertificate(chain[0]);
        try {
            chain[0].checkValidity();
        } catch (CertificateException e) {
            throw new CertificateException(
                    "the certificate of " + identity + " is valid only from "
                            + chain[0].getNotBefore().toInstant() + " to "
                            + chain[0].getNotAfter().toInstant(),
                    e);
        }
        try {
            Anchors current = updateAnchors();
            if (asServer) {
                current.delegate().checkServerTrusted(chain, AUTHENTICATION_TYPE);
            } else {
                current.delegate().checkClientTrusted(chain, AUTHENTICATION_TYPE);
            }
            VerifiedChain verified = VerifiedChain.fromCertificates(identity, appendIssuers(chain, current));
            current.cache().addChain(key, verified);
            return verified;
        } catch (CertificateException e) {
            Throwable cause = e.getCause() == null ? e : e.getCause();
            throw new CertificateException(
                    "the CA file does not validate the certificate of " + identity + ": " + cause.getMessage(), e);
        }
    }

    private List<X509Certificate> listValidAuthorities() {
        return authorities.stream().filter(ClusterTrustManager::isValidNow).toList();
    }

    private Anchors updateAnchors() throws CertificateException {
        List<X509Certificate> valid = listValidAuthorities();
        if (valid.isEmpty()) {
            X509Certificate first = authorities.get(0);
            throw new CertificateException(
                    "its CA is valid only from " + first.getNotBefore().toInstant() + " to "
                            + first.getNotAfter().toInstant());
        }
        Anchors current = anchors;
        if (!current.certificates().equals(valid)) {
            current = createAnchors(valid);
            anchors = current;
        }
        return current;
    }

    /**
     * Returns a verified {@code chain} and the valid CAs above it, which its holder need not present. Their revocation or
     * expiry applies to the holder.
     */
    private List<X509Certificate> appendIssuers(X509Certificate[] chain, Anchors validAnchors) {
        List<X509Certificate> certificates = new ArrayList<>(List.of(chain));
        for (int index = 0; index < certificates.size(); index++) {
            for (X509Certificate authority : validAnchors.certificates()) {
                // The only CA is the anchor of every verified chain, which saves a check of a signature.
                if (!certificates.contains(authority)
                        && (authorities.size() == 1 || isIssuer(authority, certificates.get(index)))) {
                    certificates.add(authority);
                }
            }
        }
        return certificates;
    }

    private static boolean isIssuer(X509Certificate authority, X509Certificate certificate) {
        if (!certificate.getIssuerX500Principal().equals(authority.getSubjectX500Principal())) {
            return false;
        }
        try {
            certificate.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException e) {
            return false;
        }
    }

    private static boolean isValidNow(X509Certificate certificate) {
        Instant now = Instant.now();
        return !now.isBefore(certificate.getNotBefore().toInstant())
                && !now.isAfter(certificate.getNotAfter().toInstant());
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return authorities.toArray(X509Certificate[]::new);
    }
}

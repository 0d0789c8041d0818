package io.viewstamp.security;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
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

    private final X509TrustManager delegate;
    private final Set<BigInteger> revokedSerialNumbers;

    ClusterTrustManager(Path caFile, byte[] content) throws IOException {
        this(caFile, content, Set.of());
    }

    ClusterTrustManager(Path caFile, byte[] content, Set<BigInteger> revokedSerialNumbers) throws IOException {
        this.revokedSerialNumbers = Set.copyOf(revokedSerialNumbers);
        try {
            KeyStore store = KeyStore.getInstance("JKS");
            store.load(null, null);
            for (X509Certificate certificate : Pem.parseCertificates(caFile, content)) {
                store.setCertificateEntry("ca" + store.size(), certificate);
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
            factory.init(store);
            delegate = (X509TrustManager) factory.getTrustManagers()[0];
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot trust " + caFile + ": " + e.getMessage(), e);
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authenticationType) throws CertificateException {
        verifyChain(chain, false);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authenticationType) throws CertificateException {
        Identity identity = verifyChain(chain, true);
        if (identity.kind() != Identity.Kind.NODE) {
            throw new CertificateException("the server has the certificate of " + identity + ", not of a node");
        }
        for (X509Certificate certificate : chain) {
            if (revokedSerialNumbers.contains(certificate.getSerialNumber())) {
                throw new CertificateException(
                        "the certificate of %s is revoked: the revocation list has serial number %X"
                                .formatted(identity, certificate.getSerialNumber()));
            }
        }
    }

    /** Returns the holder of a chain that is valid now, for the given side of a connection. */
    Identity verifyChain(X509Certificate[] chain, boolean asServer) throws CertificateException {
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
            if (asServer) {
                delegate.checkServerTrusted(chain, AUTHENTICATION_TYPE);
            } else {
                delegate.checkClientTrusted(chain, AUTHENTICATION_TYPE);
            }
        } catch (CertificateException e) {
            Throwable cause = e.getCause() == null ? e : e.getCause();
            throw new CertificateException(
                    "the CA file does not validate the certificate of " + identity + ": " + cause.getMessage(), e);
        }
        return identity;
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return delegate.getAcceptedIssuers();
    }
}

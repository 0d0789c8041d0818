package io.viewstamp.security;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Judges credentials by one version of the CA file and of the access file. */
record Verifier(ClusterTrustManager trustManager, AccessPolicy policy) {
    /**
     * An accepted credential. It stays acceptable to {@code verifier} until {@code expiry}.
     *
     * @param identity the holder of the certificate; null if a token identifies the caller
     */
    record Grant(Verifier verifier, @Nullable Identity identity, Principal principal, Instant expiry) {}

    /** Either argument may be empty. With both, the certificate must be valid, and the token selects the client. */
    Grant verifyCredentials(X509Certificate[] chain, String token) throws AuthenticationException {
        VerifiedChain verified = chain.length == 0 ? null : verifyCertificate(chain);
        Identity identity = verified == null ? null : verified.identity();
        Instant expiry = verified == null ? Instant.MAX : verified.expiry();
        if (!token.isEmpty()) {
            AccessPolicy.Token known = verifyToken(token);
            return new Grant(this, null, known.principal(), known.expiry().isBefore(expiry) ? known.expiry() : expiry);
        }
        if (identity == null) {
            throw new AuthenticationException("the connection has no token and no certificate of a trusted CA");
        }
        Principal principal = identity.kind() == Identity.Kind.NODE
                ? Principal.UNRESTRICTED
                : policy.clientsByName().get(identity.name());
        if (principal == null) {
            throw new AuthenticationException(identity + " is not in the access file");
        }
        return new Grant(this, identity, principal, expiry);
    }

    /** The handshake's own check is not enough: a resumed session skips it, and the CA file can change. */
    private VerifiedChain verifyCertificate(X509Certificate[] chain) throws AuthenticationException {
        try {
            VerifiedChain verified = trustManager.verifyChain(chain, false);
            if (verified.findRevokedSerialNumber(policy.revokedSerialNumbers()).isPresent()) {
                throw new AuthenticationException("the certificate of " + verified.identity() + " is revoked");
            }
            return verified;
        } catch (CertificateException e) {
            throw new AuthenticationException(String.valueOf(e.getMessage()));
        }
    }

    private AccessPolicy.Token verifyToken(String token) throws AuthenticationException {
        AccessPolicy.Token known = policy.tokensByHash().get(AccessPolicy.hashToken(token));
        if (known == null) {
            throw new AuthenticationException("the token is not in the access file");
        }
        if (Instant.now().isAfter(known.expiry())) {
            throw new AuthenticationException(
                    "the token of client " + known.principal().name() + " expired at " + known.expiry());
        }
        return known;
    }
}

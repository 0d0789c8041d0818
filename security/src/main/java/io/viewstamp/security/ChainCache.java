package io.viewstamp.security;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The chains that one set of CAs has validated recently. A node needs each chain twice per connection, and the instances
 * of a service usually share one. Revocation is no part of a result. Thread-safe. See journal/decisions/handshake-cost.md.
 */
final class ChainCache {
    /** About 1 MB. More than the handshakes that a node has in progress. */
    static final int MAX_CHAIN_COUNT = 2048;

    /** By {@link #computeKey}, the least recently used first. */
    private final Map<ByteBuffer, VerifiedChain> chains = new LinkedHashMap<>(16, 0.75f, true);

    /** Returns a digest of the side and of all certificates. */
    static ByteBuffer computeKey(X509Certificate[] chain, boolean asServer) throws CertificateException {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update((byte) (asServer ? 1 : 0));
            for (X509Certificate certificate : chain) {
                byte[] encoding = certificate.getEncoded();
                digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, encoding.length));
                digest.update(encoding);
            }
            return ByteBuffer.wrap(digest.digest());
        } catch (NoSuchAlgorithmException e) {
            throw new CertificateException(e);
        }
    }

    /** Returns null unless the chain is known, and all its certificates are valid at {@code now}. */
    synchronized @Nullable VerifiedChain findChain(ByteBuffer key, Instant now) {
        VerifiedChain chain = chains.get(key);
        return chain != null && chain.isValidAt(now) ? chain : null;
    }

    synchronized void addChain(ByteBuffer key, VerifiedChain chain) {
        chains.put(key, chain);
        if (chains.size() > MAX_CHAIN_COUNT) {
            chains.remove(chains.keySet().iterator().next());
        }
    }
}

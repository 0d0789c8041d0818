package io.viewstamp.security;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;

/**
 * The content of an access file.
 *
 * @param tokensByHash see {@link #hashToken}
 * @param revokedSerialNumbers not fingerprints, because a holder can re-encode a signature and so change its fingerprint
 */
public record AccessPolicy(
        Map<String, Principal> clientsByName, Map<String, Token> tokensByHash, Set<BigInteger> revokedSerialNumbers) {
    /** What a token stands for, and until when. */
    public record Token(Principal principal, Instant expiry) {}

    public AccessPolicy {
        clientsByName = Map.copyOf(clientsByName);
        tokensByHash = Map.copyOf(tokensByHash);
        revokedSerialNumbers = Set.copyOf(revokedSerialNumbers);
    }

    /** Returns SHA-256 in lower-case hexadecimal. Tokens are random, so they need neither a salt nor a slow hash. */
    public static String hashToken(String token) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(token.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}

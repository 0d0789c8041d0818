package io.viewstamp.protocol;

import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;

/** The secret that lets an agent end one session, and the hash that the session stores. */
public final class SessionSecrets {
    public static final int SECRET_BYTES = 32;
    public static final int HASH_BYTES = 32;

    private SessionSecrets() {}

    public static ByteString createSecret() {
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        return ByteString.copyFrom(secret);
    }

    public static byte[] computeHash(ByteString secret) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(secret.toByteArray());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform has SHA-256", e);
        }
    }
}

package io.viewstamp.security;

/** A credential is missing or not acceptable. The message contains no secret, and may be sent to the caller. */
public final class AuthenticationException extends Exception {
    public AuthenticationException(String message) {
        super(message, null, false, false);
    }
}

package io.viewstamp.security;

/**
 * Identifies the other end of one connection, once data has arrived from it. A result holds for as long as the
 * connection is open: the connection is closed when an accepted credential expires, is revoked or changes its rights.
 */
public interface Authenticator {
    /** For a connection without TLS. */
    Authenticator NONE = new Authenticator() {
        @Override
        public Principal authenticateClient(String token) {
            return Principal.UNRESTRICTED;
        }

        @Override
        public void authenticateNode(String nodeName) {}
    };

    /** Returns the owner of {@code token}, or the owner of the connection's certificate if it is empty. */
    Principal authenticateClient(String token) throws AuthenticationException;

    /** Checks that the connection's certificate is a node certificate for {@code nodeName}. */
    void authenticateNode(String nodeName) throws AuthenticationException;
}

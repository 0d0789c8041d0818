package io.viewstamp.etcd.server;

import io.grpc.Attributes;
import io.grpc.Metadata;
import io.grpc.Status;
import io.viewstamp.etcd.call.Authorizer;
import io.viewstamp.etcd.call.ClientConnection;
import io.viewstamp.etcd.call.EtcdErrors;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.security.AuthenticationException;
import io.viewstamp.security.Principal;
import io.viewstamp.security.Right;
import java.util.Objects;

/** Checks the caller's own rights, because the embedded client has those of the node. */
final class CredentialAuthorizer implements Authorizer {
    /** Where etcd's clients put the result of Authenticate. */
    private static final Metadata.Key<String> TOKEN_HEADER = Metadata.Key.of("token", Metadata.ASCII_STRING_MARSHALLER);

    private static final Metadata.Key<String> AUTHORIZATION_HEADER =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);
    private static final String BEARER_PREFIX = "Bearer ";

    @Override
    public Principal checkAccess(Attributes connection, Metadata headers, String namespace, Access access) {
        String token = readToken(headers);
        // etcd's clients authenticate again after exactly these two errors.
        Principal principal = authenticateCaller(
                connection, token, token.isEmpty() ? EtcdErrors.USER_EMPTY : EtcdErrors.INVALID_TOKEN);
        if (!principal.hasRight(namespace, access == Access.READ ? Right.READ : Right.WRITE)) {
            throw EtcdErrors.PERMISSION_DENIED.asRuntimeException();
        }
        return principal;
    }

    /** As in etcd, the header {@code token} takes precedence, and the prefix of {@code authorization} is optional. */
    private static String readToken(Metadata headers) {
        String token = headers.get(TOKEN_HEADER);
        if (token != null) {
            return token;
        }
        String authorization = Objects.requireNonNullElse(headers.get(AUTHORIZATION_HEADER), "");
        return authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
                ? authorization.substring(BEARER_PREFIX.length())
                : authorization;
    }

    /** Serves Authenticate. The user is a client's name, and the password is its token, which the answer repeats. */
    static Etcd.AuthenticateResponse authenticateUser(Attributes connection, Etcd.AuthenticateRequest request) {
        String token = request.getPassword();
        if (token.isEmpty()
                || !authenticateCaller(connection, token, EtcdErrors.AUTHENTICATION_FAILED)
                        .name()
                        .equals(request.getName())) {
            throw EtcdErrors.addCause(EtcdErrors.AUTHENTICATION_FAILED, "the password is not a token of this client");
        }
        return Etcd.AuthenticateResponse.newBuilder()
                .setHeader(Etcd.ResponseHeader.getDefaultInstance())
                .setToken(token)
                .build();
    }

    private static Principal authenticateCaller(Attributes connection, String token, Status error) {
        ClientConnection client = connection.get(ClientConnection.ATTRIBUTE);
        if (client == null || client.authenticator == null) {
            throw Status.UNAUTHENTICATED
                    .withDescription("the connection has closed")
                    .asRuntimeException();
        }
        try {
            Principal principal = client.authenticator.authenticateClient(token);
            client.onAuthenticated();
            return principal;
        } catch (AuthenticationException e) {
            throw EtcdErrors.addCause(error, String.valueOf(e.getMessage()));
        }
    }
}

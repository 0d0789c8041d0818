package io.viewstamp.etcd.call;

import io.grpc.Attributes;
import io.grpc.Metadata;
import io.viewstamp.security.Principal;

/** Decides whether a call may proceed. Runs on an event loop before each request message, so it must not block. */
@FunctionalInterface
public interface Authorizer {
    Authorizer ALLOW_ALL = (connection, headers, namespace, access) -> Principal.UNRESTRICTED;

    enum Access {
        READ,
        WRITE
    }

    /** Returns the caller, or throws a {@link StatusRuntimeException} to end the call with its status. */
    Principal checkAccess(Attributes connection, Metadata headers, String namespace, Access access);
}

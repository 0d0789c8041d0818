package io.viewstamp.client;

import io.viewstamp.protocol.Failure;

/** The session has expired, or was closed or revoked. */
public final class SessionEndedException extends NotAppliedException {
    SessionEndedException(Failure failure) {
        super(failure);
    }
}

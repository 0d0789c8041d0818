package io.viewstamp.client;

import io.viewstamp.protocol.Failure;

/** The timeout elapsed, too many calls are pending, or the client is closed. The operation was not applied. */
public final class UnavailableException extends NotAppliedException {
    UnavailableException(Failure failure) {
        super(failure);
    }
}

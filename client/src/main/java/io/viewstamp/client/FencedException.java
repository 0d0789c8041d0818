package io.viewstamp.client;

import io.viewstamp.protocol.Failure;

/** The fencing token is not that of the election's current grant. */
public final class FencedException extends NotAppliedException {
    FencedException(Failure failure) {
        super(failure);
    }
}

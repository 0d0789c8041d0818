package io.viewstamp.client;

import io.viewstamp.protocol.Failure;

/** The operation changed nothing and never will. {@link #getCode()} names causes that have no subclass. */
public non-sealed class NotAppliedException extends ViewstampException {
    NotAppliedException(Failure failure) {
        super(failure);
    }
}

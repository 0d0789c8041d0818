package io.viewstamp.client;

import io.viewstamp.protocol.Failure;

/** The write took effect once or not at all, and may still take effect. Read the state to find out. */
public final class OutcomeUnknownException extends ViewstampException {
    OutcomeUnknownException(Failure failure) {
        super(failure);
    }
}

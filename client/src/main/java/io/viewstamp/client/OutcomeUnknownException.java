package io.viewstamp.client;

import io.viewstamp.protocol.Failure;

/**
 * The write took effect once or not at all, and may still take effect, also after a read that does not show it. It
 * never takes effect after a later write of this client to the namespace, so a read after such a write has succeeded
 * shows the final outcome.
 */
public final class OutcomeUnknownException extends ViewstampException {
    OutcomeUnknownException(Failure failure) {
        super(failure);
    }
}

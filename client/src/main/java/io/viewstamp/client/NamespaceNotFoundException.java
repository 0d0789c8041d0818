package io.viewstamp.client;

import io.viewstamp.protocol.Failure;

/** The namespace does not exist or was deleted. */
public final class NamespaceNotFoundException extends NotAppliedException {
    NamespaceNotFoundException(Failure failure) {
        super(failure);
    }
}

package io.viewstamp.client;

import io.viewstamp.protocol.Failure;

/** An argument is invalid or exceeds a fixed limit. */
public final class InvalidArgumentException extends NotAppliedException {
    InvalidArgumentException(Failure failure) {
        super(failure);
    }
}

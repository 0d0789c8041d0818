package io.viewstamp.client;

import io.viewstamp.protocol.Failure;

/** The write would exceed the namespace's quota. Deletions still succeed. */
public final class QuotaExceededException extends NotAppliedException {
    QuotaExceededException(Failure failure) {
        super(failure);
    }
}

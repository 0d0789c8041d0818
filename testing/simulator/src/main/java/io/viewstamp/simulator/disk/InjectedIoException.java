package io.viewstamp.simulator.disk;

import java.io.IOException;

/** A deliberate disk fault. Any other exception from the storage is a bug. */
public final class InjectedIoException extends IOException {
    InjectedIoException(String message) {
        super(message);
    }
}

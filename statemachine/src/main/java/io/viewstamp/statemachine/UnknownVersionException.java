package io.viewstamp.statemachine;

import java.io.IOException;

/** A snapshot has a format version that this build cannot read. It may be intact, so it must not be discarded. */
public final class UnknownVersionException extends IOException {
    private static final long serialVersionUID = 1;

    UnknownVersionException(int version, int supportedVersion) {
        super("snapshot version=" + version + " is unknown; this build reads version " + supportedVersion);
    }
}

package io.viewstamp.testkit.history;

import java.io.IOException;

/** A history file is malformed or has an unsupported version. */
public final class HistoryFormatException extends IOException {
    HistoryFormatException(String message) {
        super(message);
    }
}

package io.viewstamp.storage;

import java.io.IOException;

/** Another process has removed or changed a file of an open storage. */
public final class FileChangedException extends IOException {
    FileChangedException(String message) {
        super(message);
    }
}

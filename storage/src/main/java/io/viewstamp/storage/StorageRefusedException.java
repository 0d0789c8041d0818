package io.viewstamp.storage;

import java.io.IOException;

/** A directory is locked, belongs to another node, or has an unknown format or a wrong file type. Opening it again cannot help. */
public final class StorageRefusedException extends IOException {
    public StorageRefusedException(String message) {
        super(message);
    }
}

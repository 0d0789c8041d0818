package io.viewstamp.storage;

import java.io.IOException;

/** An existing file cannot be opened for reading, because of its permissions, its inode or the descriptor limit. */
public final class UnreadableFileException extends IOException {
    private static final long serialVersionUID = 1;

    public UnreadableFileException(IOException cause) {
        super("cannot open a file of the data directory: " + cause, cause);
    }
}

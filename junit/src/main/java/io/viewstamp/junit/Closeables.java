package io.viewstamp.junit;

import java.io.Closeable;
import java.io.IOException;
import org.slf4j.LoggerFactory;

/** Closes sockets and pipes, whose descriptor is released even if the call fails. */
final class Closeables {
    private Closeables() {}

    static void closeQuietly(Closeable resource) {
        try {
            resource.close();
        } catch (IOException e) {
            LoggerFactory.getLogger(Closeables.class).debug("closing {} failed", resource, e);
        }
    }
}

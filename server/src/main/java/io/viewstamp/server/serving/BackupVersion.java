package io.viewstamp.server.serving;

import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * A number of one run of a node. It changes before any replica that has sent a {@code BackupState} acts in another role,
 * view or epoch. So an unchanged version repeats all those messages. Thread-safe.
 */
public final class BackupVersion {
    /** No run has this version. */
    public static final long NONE = 0;

    private final AtomicLong version;

    public BackupVersion(RandomGenerator random) {
        version = new AtomicLong(random.nextLong(1, Long.MAX_VALUE / 2));
    }

    long get() {
        return version.get();
    }

    void increment() {
        version.incrementAndGet();
    }
}

package io.viewstamp.server.capacity;

/** The size classes of writes, by their cost in bytes. */
final class WriteSizes {
    static final int MAX_SMALL_WRITE_BYTES = 16 * 1024;

    /** The slack of a node covers one such write beyond the window: the largest request with the largest result. */
    static final long MAX_ORDINARY_WRITE_BYTES = 8L << 20;

    private WriteSizes() {}
}

package io.viewstamp.protocol;

/**
 * Numbers the additions to the wire formats and to the state machine. Each end of a connection announces its level in
 * the handshake, and is sent nothing above it. A group logs its level once all nodes support it.
 */
public final class FeatureLevel {
    /** Of a node that has completed no handshake with this process. */
    public static final int UNKNOWN = 0;

    /** Of the first release, which announces no level. */
    public static final int INITIAL = 1;

    public static final int CURRENT = 4;

    private FeatureLevel() {}

    /** Returns the level that both ends support, given the {@code feature_level} of the other end's handshake. */
    public static int negotiate(int announcedLevel) {
        return (int) Math.max(INITIAL, Math.min(Integer.toUnsignedLong(announcedLevel), CURRENT));
    }
}

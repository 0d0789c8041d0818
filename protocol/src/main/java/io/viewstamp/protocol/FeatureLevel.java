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

    /** A client of this level understands route notices, and can therefore be served by a backup. */
    public static final int ROUTE_NOTICES = 2;

    /** A client of this level understands the notices of a slow upload's progress. */
    public static final int UPLOAD_NOTICES = 3;

    /** Of release 0.3.0, the only earlier release whose nodes can run beside this one. */
    public static final int PREVIOUS = 3;

    public static final int CURRENT = 4;

    private FeatureLevel() {}

    /** Returns the lowest level of a node with which a node or client of {@code ownLevel} works: that of the previous release. */
    public static int getMinNodeLevel(int ownLevel) {
        return ownLevel - 1;
    }

    /** Returns the level that both ends support, given the {@code feature_level} of the other end's handshake. */
    public static int negotiate(int announcedLevel) {
        return (int) Math.max(INITIAL, Math.min(Integer.toUnsignedLong(announcedLevel), CURRENT));
    }
}

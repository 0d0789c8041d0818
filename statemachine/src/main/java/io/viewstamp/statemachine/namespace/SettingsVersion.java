package io.viewstamp.statemachine.namespace;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.format.SnapshotHeader;

/**
 * Counts the successful administrative commands since {@link FeatureLevel#SETTINGS_VERSIONS}, and refuses a command that
 * could undo one that has executed since its client read the version. Commands of one commuting kind cannot undo each other.
 */
public final class SettingsVersion {
    /** The kind of a command that conflicts with every other. */
    public static final int EXCLUSIVE_KIND = 0;

    private long version;

    /** Every command since {@link #commutingStartVersion} had this kind. */
    private int commutingKind = EXCLUSIVE_KIND;

    private long commutingStartVersion;

    public long getVersion() {
        return version;
    }

    public void checkVersion(long expectedVersion, int kind) {
        long minVersion = kind != EXCLUSIVE_KIND && kind == commutingKind ? commutingStartVersion : version;
        if (expectedVersion < minVersion || expectedVersion > version) {
            throw new RequestException(
                    FailureCode.SETTINGS_CHANGED,
                    "expected_settings_version=" + Long.toUnsignedString(expectedVersion)
                            + ", and the namespace has settings_version=" + version);
        }
    }

    public void recordCommand(int kind) {
        if (kind != commutingKind) {
            commutingKind = kind;
            commutingStartVersion = version;
        }
        version++;
    }

    public void captureState(SnapshotHeader.Builder header) {
        header.setSettingsVersion(version)
                .setCommutingKind(commutingKind)
                .setCommutingStartVersion(commutingStartVersion);
    }

    public void restoreState(SnapshotHeader header) {
        version = header.getSettingsVersion();
        commutingKind = header.getCommutingKind();
        commutingStartVersion = header.getCommutingStartVersion();
    }
}

package io.viewstamp.replication;

import java.util.List;

/**
 * The primary's window for clients' commands: the narrowest among its own, those that a quorum needs, and those that
 * have narrowed recently. A backup with a narrower window is sent no entries, so it keeps its remaining room.
 */
final class WriteWindow {
    /** The rate of bulk writes while a transfer keeps more log than the host has memory for. */
    private static final int TRANSFER_BYTES_PER_MILLISECOND = 100;

    /** Exceeds the interval of the ticks that advance the clock. */
    private static final long TRANSFER_BURST_MILLIS = 100;

    /** The longest wait after one large command at that rate. */
    private static final long MAX_TRANSFER_DELAY_MILLIS = 1_000;

    private final ReplicaContext context;
    private final List<BackupProgress> backups;
    private String limitingMember;
    private boolean isPacedByTransfer;
    private long pacedUntilMillis;

    WriteWindow(ReplicaContext context, List<BackupProgress> backups) {
        this.context = context;
        this.backups = backups;
        limitingMember = context.self;
    }

    ReceiveWindow computeWindow() {
        ReceiveWindow window = context.host.getReceiveWindow();
        if (isPacedByTransfer && context.clock.getMillis() + TRANSFER_BURST_MILLIS < pacedUntilMillis) {
            window = window.narrowTo(ReceiveWindow.RESTRICTED);
        }
        limitingMember = context.self;
        for (int index = 0; index < backups.size(); index++) {
            BackupProgress backup = backups.get(index);
            if (backup.getWindow().isNarrowerThan(window) && isAwaited(backup)) {
                window = backup.getWindow();
                limitingMember = backup.node;
            }
        }
        return window;
    }

    /** Returns the member that has determined the last result of {@link #computeWindow}. */
    String getLimitingMember() {
        return limitingMember;
    }

    /** Returns true if the primary sends entries to {@code backup}. */
    boolean includesBackup(BackupProgress backup) {
        ReceiveWindow window = backup.getWindow();
        return window == ReceiveWindow.OPEN
                || (window != ReceiveWindow.CLOSED && (isAwaited(backup) || !window.isNarrowerThan(computeWindow())));
    }

    private boolean isAwaited(BackupProgress backup) {
        if (backup.getNarrowedMillis() < Timeouts.WINDOW_WAIT_MILLIS && backup.isCaughtUp()) {
            return true;
        }
        int widerMemberCount = 1;
        for (BackupProgress other : backups) {
            widerMemberCount += other.isAvailable() && backup.getWindow().isNarrowerThan(other.getWindow()) ? 1 : 0;
        }
        return backup.isAvailable() && widerMemberCount < context.getQuorumSize();
    }

    boolean isPacedByTransfer() {
        return isPacedByTransfer;
    }

    void onAppended(int commandBytes) {
        if (isPacedByTransfer) {
            long nowMillis = context.clock.getMillis();
            pacedUntilMillis = Math.min(
                    nowMillis + MAX_TRANSFER_DELAY_MILLIS,
                    Math.max(nowMillis, pacedUntilMillis) + Math.ceilDiv(commandBytes, TRANSFER_BYTES_PER_MILLISECOND));
        }
    }

    void tick() {
        isPacedByTransfer = context.stateSource.exceedsRetentionLimit();
    }
}

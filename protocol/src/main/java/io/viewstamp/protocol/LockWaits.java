package io.viewstamp.protocol;

import io.viewstamp.protocol.LockWaitInfo.State;
import java.util.List;
import java.util.Optional;

/**
 * The arithmetic and the messages of the wait for earlier locks. Logged responses contain these messages, so a change of
 * their text needs a new feature level.
 */
public final class LockWaits {
    public static final LockWaitInfo NONE = LockWaitInfo.getDefaultInstance();

    private static final int CLOCK_DRIFT_DIVISOR = 20;

    private LockWaits() {}

    public static LockWaitInfo createUnstated(long knownTtlMillis) {
        return LockWaitInfo.newBuilder()
                .setState(State.UNSTATED)
                .setKnownTtlMillis(knownTtlMillis)
                .build();
    }

    /** Returns {@link #NONE} if {@code waitMillis} is 0. */
    public static LockWaitInfo createRunning(long waitMillis, long knownTtlMillis) {
        return waitMillis == 0
                ? NONE
                : LockWaitInfo.newBuilder()
                        .setState(State.RUNNING)
                        .setWaitMillis(Math.min(waitMillis, Limits.MAX_LOCK_WAIT_MILLIS))
                        .setKnownTtlMillis(knownTtlMillis)
                        .build();
    }

    /** Returns true if {@code request} states that all earlier holders have stopped, which leaves no wait that a node could ignore. */
    public static boolean isWaived(AdminRequestOrBuilder request) {
        return request.hasLockWait() && request.getLockWait().getWaitMillis() == 0;
    }

    /** Returns a wait that ends no earlier than either argument. */
    public static LockWaitInfo combineWaits(LockWaitInfo first, LockWaitInfo second) {
        long ttlMillis = Math.max(getInheritedTtlMillis(first), getInheritedTtlMillis(second));
        return first.getState() == State.UNSTATED || second.getState() == State.UNSTATED
                ? createUnstated(ttlMillis)
                : createRunning(ttlMillis, ttlMillis);
    }

    /** Returns the TTL that {@code wait} contributes to the next replacement. A statement supersedes the known TTL. */
    public static long getInheritedTtlMillis(LockWaitInfo wait) {
        return wait.getState() == State.UNSTATED ? wait.getKnownTtlMillis() : wait.getWaitMillis();
    }

    /** Returns a duration that is at least {@code waitMillis} on any other correct clock. */
    public static long addClockDrift(long waitMillis) {
        return waitMillis + waitMillis / CLOCK_DRIFT_DIVISOR;
    }

    /** Returns the reason if {@code statement} is below {@code knownTtlMillis} and does not override it. */
    public static Optional<String> findConflict(LockWaitStatement statement, long knownTtlMillis) {
        return statement.getOverridesKnownTtl() || statement.getWaitMillis() >= knownTtlMillis
                ? Optional.empty()
                : Optional.of("the lock wait of " + formatDuration(statement.getWaitMillis())
                        + " is below the longest known TTL of " + formatDuration(knownTtlMillis)
                        + "; state at least that, or pass --yes if the earlier lock holders have stopped");
    }

    /** Continues a sentence after the name of a namespace, with its restriction and the remedy. */
    public static String describeWait(LockWaitInfo wait) {
        String knownTtl = wait.getKnownTtlMillis() == 0
                ? "no TTL is known"
                : "the longest known TTL is " + formatDuration(wait.getKnownTtlMillis());
        String command = formatRemedy(wait.getNamespace().isEmpty() ? "NAME" : wait.getNamespace());
        return wait.getState() == State.UNSTATED
                ? "refuses leases and leased keys until an operator states how long earlier lock holders can still act ("
                        + knownTtl + "); run: " + command
                : "refuses leases and leased keys for a lock wait of " + formatDuration(wait.getWaitMillis())
                        + ", while earlier locks expire (" + knownTtl + "); to change the wait, run: " + command;
    }

    /** Explains why the catalog's {@code removedMembers} of an earlier release prevent the replacement of a namespace. */
    public static String describeOutdatedCatalogMembers(List<String> removedMembers) {
        return "a deletion, restore or forced recovery is refused while the removed nodes " + removedMembers
                + ", which have a feature_level below " + FeatureLevel.STATED_LOCK_WAIT
                + ", are members of the catalog; start further nodes or resize _catalog until they are replaced, or follow"
                + " the remedy for _catalog in: viewstamp status";
    }

    public static String formatRemedy(String namespace) {
        return "viewstamp namespace set-lock-wait " + namespace + " DURATION";
    }

    /** Uses the syntax of the command's options. */
    public static String formatDuration(long millis) {
        return millis % 1000 == 0 ? millis / 1000 + "s" : millis + "ms";
    }
}

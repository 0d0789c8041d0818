package io.viewstamp.statemachine.shards;

import io.viewstamp.statemachine.format.WorkerState;
import io.viewstamp.statemachine.log.LoggedTimers;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a crash loop from extending a worker's reservation: a member that fails or expires soon after its return gets
 * only the rest of the reservation from which it returned. Exists from feature level 4, for a worker with a rejoin timeout.
 */
final class ReservationLimit {
    private static final long MAX_RETURN_MILLIS = 60_000;

    private final LoggedTimers timers;
    private final Runnable onDeadline;

    /** Ends with the last full reservation, even if the worker has returned meanwhile. */
    private LoggedTimers.@Nullable Timer reservationTimer;

    /** Runs while the member's return is recent. */
    private LoggedTimers.@Nullable Timer returnTimer;

    /** Runs for one TTL longer, because the session of a killed member expires that much later. */
    private LoggedTimers.@Nullable Timer expiryTimer;

    ReservationLimit(LoggedTimers timers, Runnable onDeadline) {
        this.timers = timers;
        this.onDeadline = onDeadline;
    }

    void recordReturn(long rejoinTimeoutMillis, long ttlMillis) {
        cancelReturnTimers();
        long recentMillis = Math.min(rejoinTimeoutMillis, MAX_RETURN_MILLIS);
        returnTimer = timers.start(recentMillis, this::endReturn);
        expiryTimer = timers.start(recentMillis + ttlMillis, this::cancelTimers);
    }

    /** Records the departure of the worker's {@code member}, if it had one, and returns true if its shards are reserved. */
    boolean tryReserve(long rejoinTimeoutMillis, @Nullable ShardMember member) {
        if (member != null
                && ((member.hasFailed && returnTimer != null) || (member.isExpired && expiryTimer != null))) {
            cancelReturnTimers();
        } else {
            cancelTimers();
            reservationTimer = timers.start(rejoinTimeoutMillis, this::endReservation);
        }
        return reservationTimer != null;
    }

    private void endReturn() {
        returnTimer = null;
    }

    private void endReservation() {
        reservationTimer = null;
        onDeadline.run();
    }

    void cancelTimers() {
        timers.cancel(reservationTimer);
        reservationTimer = null;
        cancelReturnTimers();
    }

    private void cancelReturnTimers() {
        timers.cancel(returnTimer);
        timers.cancel(expiryTimer);
        returnTimer = null;
        expiryTimer = null;
    }

    void encodeState(WorkerState.Builder state) {
        state.setReservationTimer(LoggedTimers.encodeTimer(reservationTimer))
                .setReturnTimer(LoggedTimers.encodeTimer(returnTimer))
                .setExpiryTimer(LoggedTimers.encodeTimer(expiryTimer));
    }

    void restoreState(WorkerState state) {
        reservationTimer = timers.restoreTimer(state.getReservationTimer(), this::endReservation);
        returnTimer = timers.restoreTimer(state.getReturnTimer(), this::endReturn);
        expiryTimer = timers.restoreTimer(state.getExpiryTimer(), this::cancelTimers);
    }
}

package io.viewstamp.statemachine.shards;

import io.viewstamp.statemachine.format.WorkerState;
import io.viewstamp.statemachine.log.LoggedTimers;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a crash loop from extending a worker's reservation: a member that reports a failure soon after its return gets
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

    ReservationLimit(LoggedTimers timers, Runnable onDeadline) {
        this.timers = timers;
        this.onDeadline = onDeadline;
    }

    void recordReturn(long rejoinTimeoutMillis) {
        timers.cancel(returnTimer);
        returnTimer = timers.start(Math.min(rejoinTimeoutMillis, MAX_RETURN_MILLIS), this::cancelTimers);
    }

    /** Records the departure of the worker's member, and returns true if its shards are reserved. */
    boolean tryReserve(long rejoinTimeoutMillis, boolean hasFailed) {
        if (hasFailed && returnTimer != null) {
            timers.cancel(returnTimer);
            returnTimer = null;
        } else {
            cancelTimers();
            reservationTimer = timers.start(rejoinTimeoutMillis, this::endReservation);
        }
        return reservationTimer != null;
    }

    private void endReservation() {
        reservationTimer = null;
        onDeadline.run();
    }

    void cancelTimers() {
        timers.cancel(reservationTimer);
        timers.cancel(returnTimer);
        reservationTimer = null;
        returnTimer = null;
    }

    void encodeState(WorkerState.Builder state) {
        state.setReservationTimer(LoggedTimers.encodeTimer(reservationTimer))
                .setReturnTimer(LoggedTimers.encodeTimer(returnTimer));
    }

    void restoreState(WorkerState state) {
        reservationTimer = timers.restoreTimer(state.getReservationTimer(), this::endReservation);
        returnTimer = timers.restoreTimer(state.getReturnTimer(), this::cancelTimers);
    }
}

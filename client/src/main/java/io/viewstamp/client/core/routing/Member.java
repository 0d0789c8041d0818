package io.viewstamp.client.core.routing;

import static io.viewstamp.client.core.runtime.Durations.MILLISECOND_NANOS;
import static io.viewstamp.client.core.runtime.Durations.SECOND_NANOS;

import io.viewstamp.client.core.connection.NodeConnection;
import io.viewstamp.client.core.runtime.ClientRuntime;
import io.viewstamp.client.core.runtime.Durations;
import io.viewstamp.protocol.Failure;
import io.viewstamp.timing.ExponentialBackoff;

/** What one namespace knows about one member of its group. */
public final class Member {
    private static final ExponentialBackoff RETRY_DELAY_NANOS =
            new ExponentialBackoff(5 * MILLISECOND_NANOS, 500 * MILLISECOND_NANOS);
    private static final long REFUSAL_PERIOD_NANOS = 5 * SECOND_NANOS;

    /** A view change can explain fewer refusals in a row. */
    private static final int OUTAGE_REFUSAL_COUNT = 2;

    /** A member that has refused nothing for this long may have accepted the probe, which a slow disk can delay further. */
    private static final long MAX_PROBE_NANOS = SECOND_NANOS;

    public final NodeConnection connection;

    /** The calls whose latest attempt waits for this member. */
    private int callCount;

    /** When {@link #callCount} last became positive. */
    private long firstCallNanos;

    private long waitingSinceNanos;
    private long lateUntilNanos;
    private long retryNanos;
    private long refusingUntilNanos;
    private int refusalCount;
    private boolean connected;

    /** According to the latest notice of another member. */
    boolean isSick;

    Member(NodeConnection connection) {
        this.connection = connection;
        this.connected = connection.isReady();
    }

    /** Returns true once after an established connection has ended. */
    boolean pollDisconnected() {
        boolean wasConnected = connected;
        connected = connection.isReady();
        return wasConnected && !connected;
    }

    public void addCall(long nowNanos) {
        if (callCount++ == 0) {
            waitingSinceNanos = nowNanos;
            firstCallNanos = nowNanos;
        }
    }

    public void removeCall() {
        callCount--;
    }

    boolean hasCalls() {
        return callCount > 0;
    }

    /** Returns the time at which its calls will have had no response for {@code timeoutNanos}, and none is on its way. */
    long getLateNanos(long timeoutNanos) {
        return Math.max(waitingSinceNanos + timeoutNanos, connection.getTransferDeadlineNanos());
    }

    /** True if its calls should also be sent to another member. */
    public boolean isLate(long nowNanos) {
        return connection.isSuspected() || nowNanos < lateUntilNanos;
    }

    /** Ends earlier if the member responds. */
    void markLateUntil(long timeNanos) {
        lateUntilNanos = timeNanos;
        waitingSinceNanos = timeNanos;
    }

    boolean isHealthy(long nowNanos) {
        return !isSick && !isLate(nowNanos) && !isRefusing(nowNanos);
    }

    /** True if it is healthy, connected and not stopping. */
    public boolean isUsable(long nowNanos) {
        return connection.isReady() && !connection.isStopping() && isHealthy(nowNanos);
    }

    /** True if it is connected, and at worst slow. */
    boolean isWorking(long nowNanos) {
        return connection.isReady()
                && !connection.isUnresponsive()
                && !connection.isStopping()
                && !isSick
                && !isRefusing(nowNanos);
    }

    boolean isRefusing(long nowNanos) {
        return nowNanos < refusingUntilNanos;
    }

    boolean isRefusingRepeatedly(long nowNanos) {
        return refusalCount >= OUTAGE_REFUSAL_COUNT && isRefusing(nowNanos);
    }

    /** Returns the time until which the member gets no further call, while one is finding out if it serves. */
    long getProbeEndNanos(boolean isInLongOutage) {
        if (!hasCalls()) {
            return 0;
        } else if (refusalCount >= OUTAGE_REFUSAL_COUNT) {
            return retryNanos + MAX_PROBE_NANOS;
        }
        return isInLongOutage ? firstCallNanos + MAX_PROBE_NANOS : 0;
    }

    /** Returns the time before which the member gets no further attempt. */
    long getRetryNanos() {
        return retryNanos;
    }

    public void recordResponse(long nowNanos) {
        waitingSinceNanos = nowNanos;
        lateUntilNanos = 0;
    }

    /** All refusals during one delay count as one. */
    void recordRefusal(ClientRuntime runtime, Failure failure, long nowNanos) {
        refusingUntilNanos = nowNanos + REFUSAL_PERIOD_NANOS;
        if (nowNanos >= retryNanos) {
            retryNanos = nowNanos
                    + Durations.fromUnsignedMillis(failure.getRetryDelayMillis())
                    + RETRY_DELAY_NANOS.getJitteredDelay(refusalCount++, runtime.getRandom());
        }
    }

    /** Postpones the next attempt if the member has refused the last. */
    void extendRefusal(long timeNanos, long nowNanos) {
        if (isRefusing(nowNanos)) {
            retryNanos = Math.max(retryNanos, timeNanos);
            refusingUntilNanos = Math.max(refusingUntilNanos, timeNanos);
        }
    }

    public void clearRefusals() {
        refusingUntilNanos = 0;
        retryNanos = 0;
        refusalCount = 0;
    }
}

package io.viewstamp.client.internal;

import io.viewstamp.client.core.runtime.Alarm;
import io.viewstamp.client.core.runtime.ClientRuntime;
import io.viewstamp.client.core.runtime.Durations;
import io.viewstamp.protocol.JoinShardSetRequest;

/** The first join of a client with an instance id. Its time orders processes across namespaces. Confined to the loop. */
final class ProcessStart {
    /** Bounds how long an outage of the first join's namespace delays joins in others. */
    private static final long RESULT_TIMEOUT_NANOS = 2 * Durations.SECOND_NANOS;

    private final String namespace;
    private final Signal settled = new Signal();
    private final Alarm resultAlarm;
    private long timeMicros;
    private boolean isFirstJoinRefused;
    private boolean isSharedWithAnotherNamespace;
    private boolean hasFirstSessionEnded;

    ProcessStart(ClientRuntime runtime, String namespace) {
        this.namespace = namespace;
        this.timeMicros = runtime.getLoop().getWallClockMicros();
        this.resultAlarm = new Alarm(runtime, () -> settled.fire(null));
    }

    /** Returns true if a join in {@code joinNamespace} must wait for the first join's result, and then runs {@code resume}. */
    boolean deferJoin(String joinNamespace, long nowNanos, Runnable resume) {
        isSharedWithAnotherNamespace |= !joinNamespace.equals(namespace);
        if (settled.hasFired() || joinNamespace.equals(namespace)) {
            return false;
        }
        resultAlarm.wakeAt(nowNanos + RESULT_TIMEOUT_NANOS);
        settled.addListener(failure -> resume.run());
        return true;
    }

    /** A set raises the time of a first join above that of its predecessor, whose clock may be ahead. */
    void recordResult(long resultMicros) {
        timeMicros = Math.max(timeMicros, resultMicros);
        resultAlarm.cancel();
        settled.fire(null);
    }

    void recordRefusal(String joinNamespace) {
        isFirstJoinRefused |= joinNamespace.equals(namespace);
    }

    /** True if a join in another namespace has followed the refused first join, which therefore must not be repeated. */
    boolean isFirstJoinConsumed(String joinNamespace) {
        return isFirstJoinRefused && isSharedWithAnotherNamespace && joinNamespace.equals(namespace);
    }

    /**
     * The first join may have been delayed by a partition, so the holder of the instance id can be this process's
     * predecessor or its successor. Only {@link #timeMicros} distinguishes them.
     */
    void recordSessionEnd(String joinNamespace) {
        hasFirstSessionEnded |= joinNamespace.equals(namespace);
    }

    void addToRequest(JoinShardSetRequest.Builder join, String joinNamespace) {
        boolean isElsewhere = !joinNamespace.equals(namespace);
        if (!isSharedWithAnotherNamespace) {
            // This join supersedes a refused one.
            isFirstJoinRefused = false;
        }
        join.setStartMicros(timeMicros).setStartedElsewhere(isElsewhere || isFirstJoinRefused || hasFirstSessionEnded);
    }
}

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

    ProcessStart(ClientRuntime runtime, String namespace) {
        this.namespace = namespace;
        this.timeMicros = runtime.getLoop().getWallClockMicros();
        this.resultAlarm = new Alarm(runtime, () -> settled.fire(null));
    }

    /** Returns true if a join in {@code joinNamespace} must wait for the first join's result, and then runs {@code resume}. */
    boolean deferJoin(String joinNamespace, long nowNanos, Runnable resume) {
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

    void addToRequest(JoinShardSetRequest.Builder join, String joinNamespace) {
        join.setStartMicros(timeMicros).setStartedElsewhere(!joinNamespace.equals(namespace));
    }
}

package io.viewstamp.client.internal.worker;

import io.viewstamp.client.core.runtime.ClientRuntime;
import io.viewstamp.client.core.runtime.DeadlineTimer;
import io.viewstamp.client.core.runtime.Durations;
import io.viewstamp.client.internal.concurrent.Signal;
import io.viewstamp.protocol.JoinShardSetRequest;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The first join of a client with an instance id. All joins that follow it repeat its time and, within a namespace, one
 * incarnation, so that every set orders two processes alike. Confined to the loop.
 */
final class ProcessStart {
    /** Bounds how long an outage of the first join's namespace delays joins in others. */
    private static final long RESULT_TIMEOUT_NANOS = 2 * Durations.SECOND_NANOS;

    private final ClientRuntime runtime;
    private final DeadlineTimer resultTimer;

    /** By namespace. Absent until a join there has ended otherwise than by a refusal. */
    private final Map<String, Long> incarnations = new HashMap<>(2);

    /**
     * By namespace, the session generation of a refused first join that a concurrent join in another namespace has
     * superseded. Below feature level 3, a repetition without an incarnation would displace a successor.
     */
    private final Map<String, Long> refusedGenerations = new HashMap<>(0);

    /** By namespace, the end of the pending join that was sent without an incarnation. */
    private final Map<String, Signal> pendingIncarnations = new HashMap<>(2);

    /** By namespace, the last membership that the application has received. */
    private final Map<String, DefaultShardMembership> latestMemberships = new HashMap<>(2);

    private @Nullable DefaultShardMembership latestMembership;

    /** Fires when the first join has ended or {@link #RESULT_TIMEOUT_NANOS} has elapsed. */
    private Signal settled = new Signal();

    private @Nullable String firstNamespace;
    private long timeMicros;
    private int pendingJoinCount;

    /**
     * The first join may have been delayed by a partition, so the holder of the instance id can be this process's
     * predecessor or its successor. Only {@link #timeMicros} distinguishes them.
     */
    private boolean hasFirstJoinFailed;

    ProcessStart(ClientRuntime runtime) {
        this.runtime = runtime;
        this.resultTimer = new DeadlineTimer(runtime, () -> settled.fire(null));
    }

    /** Returns true if a join in {@code namespace} must wait for an earlier join's result, and then runs {@code resume}. */
    boolean deferJoin(String namespace, Runnable resume) {
        Signal awaited = pendingIncarnations.get(namespace);
        if (awaited == null) {
            if (firstNamespace == null || settled.hasFired()) {
                return false;
            }
            resultTimer.wakeAt(runtime.getNowNanos() + RESULT_TIMEOUT_NANOS);
            awaited = settled;
        }
        awaited.addListener(failure -> resume.run());
        return true;
    }

    long getIncarnation(String namespace, long defaultIncarnation) {
        return isUnused()
                ? 0
                : incarnations.getOrDefault(namespace, refusedGenerations.getOrDefault(namespace, defaultIncarnation));
    }

    /** True if every join so far was refused and has had no effect, so that the next one is the first. */
    private boolean isUnused() {
        return incarnations.isEmpty() && pendingJoinCount == 0;
    }

    /** Completes {@code join}, whose incarnation is set. The caller sends it, and later calls {@link #endJoin}. */
    void startJoin(JoinShardSetRequest.Builder join, String namespace) {
        if (isUnused()) {
            firstNamespace = namespace;
            timeMicros = runtime.getLoop().getWallClockMicros();
            hasFirstJoinFailed = false;
            settled = new Signal();
        }
        if (join.getIncarnation() == 0) {
            pendingIncarnations.put(namespace, new Signal());
        }
        pendingJoinCount++;
        join.setStartMicros(timeMicros).setStartedElsewhere(hasFirstJoinFailed || !namespace.equals(firstNamespace));
    }

    void recordIncarnation(String namespace, long incarnation) {
        incarnations.put(namespace, incarnation);
    }

    /** A set raises the time of a first join above that of its predecessor, whose clock may be ahead. */
    void raiseTime(long resultMicros) {
        timeMicros = Math.max(timeMicros, resultMicros);
    }

    void recordMembership(DefaultShardMembership membership) {
        latestMembership = membership;
        latestMemberships.put(membership.getSetId().namespace(), membership);
    }

    /** Resumes the joins that have waited for {@code join}, whose outcome must have been recorded. */
    void endJoin(JoinShardSetRequest join, String namespace, boolean isAccepted) {
        pendingJoinCount--;
        Signal incarnationKnown = join.getIncarnation() == 0 ? pendingIncarnations.remove(namespace) : null;
        if (join.getIncarnation() == 0 && !join.getStartedElsewhere()) {
            hasFirstJoinFailed = !isAccepted;
            if (!incarnations.containsKey(namespace)) {
                refusedGenerations.put(namespace, join.getSession().getGeneration());
            }
            resultTimer.cancel();
            settled.fire(null);
        }
        if (incarnationKnown != null) {
            incarnationKnown.fire(null);
        }
        if (isUnused()) {
            refusedGenerations.clear();
        }
    }

    /** True if the previous set, and the previous one in {@code namespace}, were left in order. */
    boolean hasLeftInOrder(String namespace) {
        return pendingJoinCount == 0
                && latestMembership != null
                && latestMembership.hasLeftInOrder()
                && latestMemberships.getOrDefault(namespace, latestMembership).hasLeftInOrder();
    }
}

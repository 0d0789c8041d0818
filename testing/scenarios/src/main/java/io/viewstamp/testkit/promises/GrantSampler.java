package io.viewstamp.testkit.promises;

import io.viewstamp.client.FencingToken;
import io.viewstamp.testkit.promises.Event.Call;
import io.viewstamp.testkit.promises.Event.Grant;
import java.util.function.BooleanSupplier;

/** Measures how long a client considers itself the holder of a grant. Thread-safe. */
final class GrantSampler {
    private final RunRecord record;
    private final RecordingNamespace holder;
    private final FencingToken token;
    private long firstNanos = Event.NEVER;
    private long lastNanos;

    GrantSampler(RunRecord record, RecordingNamespace holder, FencingToken token) {
        this.record = record;
        this.holder = holder;
        this.token = token;
    }

    FencingToken getToken() {
        return token;
    }

    /**
     * Returns the result of isHolder. The grant must have been received already, and its loss is final, so a true result
     * also holds for the time taken before the call, however long this thread is descheduled.
     */
    synchronized boolean takeSample(BooleanSupplier isHolder) {
        long nanos = record.getNanos();
        if (!isHolder.getAsBoolean()) {
            return false;
        }
        firstNanos = Math.min(firstNanos, nanos);
        lastNanos = nanos;
        return true;
    }

    /** Records nothing if no sample was true, because then the client never led. */
    synchronized void recordGrant(boolean shard, boolean revoked, long endAcknowledgedNanos) {
        if (firstNanos != Event.NEVER) {
            Call held = new Call(holder.getClientName(), holder.getNamespace().getName(), firstNanos, lastNanos);
            record.addEvent(new Grant(held, token.election(), token.token(), shard, revoked, endAcknowledgedNanos));
        }
    }
}

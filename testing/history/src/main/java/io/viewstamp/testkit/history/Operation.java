package io.viewstamp.testkit.history;

/**
 * One call with its answer. Times are on one monotonic clock.
 *
 * @param sequence if positive, writes of this client in this namespace must take effect in this order; the writes of
 *     one transaction share a number and may share a revision
 * @param scheduledNanos when an open-loop generator should have sent the call; used for latency only
 */
public record Operation(
        String client,
        String namespace,
        long sequence,
        Call call,
        long scheduledNanos,
        long invokeNanos,
        long completeNanos,
        Outcome outcome,
        Result result) {

    /** Returns an operation that has no answer yet. */
    public static Operation invoke(
            String client, String namespace, long sequence, Call call, long scheduledNanos, long nowNanos) {
        return new Operation(
                client, namespace, sequence, call, scheduledNanos, nowNanos, nowNanos, Outcome.UNKNOWN, Result.NONE);
    }

    /** Returns an acknowledged operation without a duration, such as a watch event. */
    public static Operation observe(String client, String namespace, Call call, Result result, long nowNanos) {
        return new Operation(client, namespace, 0, call, nowNanos, nowNanos, nowNanos, Outcome.OK, result);
    }

    public Operation complete(Outcome finalOutcome, Result finalResult, long nowNanos) {
        return new Operation(
                client, namespace, sequence, call, scheduledNanos, invokeNanos, nowNanos, finalOutcome, finalResult);
    }

    public Operation withScheduledNanos(long nanos) {
        return new Operation(client, namespace, sequence, call, nanos, invokeNanos, completeNanos, outcome, result);
    }

    public OperationKind kind() {
        return call.kind();
    }

    public boolean isOk() {
        return outcome == Outcome.OK;
    }

    /** Returns one line with the arguments and the result. */
    @Override
    public String toString() {
        return JsonHistory.describeOperation(this);
    }
}

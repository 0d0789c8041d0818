package io.viewstamp.simulator.workload;

import com.google.protobuf.ByteString;
import io.viewstamp.client.RawNamespace;
import io.viewstamp.protocol.Command;
import io.viewstamp.simulator.runtime.Scheduler;
import java.util.function.LongConsumer;

/** Keeps trying to take one lock with a new lease, which it neither renews nor releases, as an etcd client would. */
final class LockContender {
    static final long MAX_TTL_MILLIS = 45_000;

    private static final ByteString KEY = ByteString.copyFromUtf8("truck");

    /** Simulated clocks drift by up to 2%. */
    private static final long RELIED_TTL_PERCENT = 97;

    private final ClientProcess process;
    private final RawNamespace namespace;
    private final LongConsumer acquisitionListener;

    /** @param acquisitionListener receives the simulated time until which this client relies on a lock that it has just taken */
    LockContender(ClientProcess process, String namespaceName, LongConsumer acquisitionListener) {
        this.process = process;
        this.namespace = process.client.getNamespace(namespaceName).getRaw();
        this.acquisitionListener = acquisitionListener;
    }

    void scheduleAttempt() {
        process.scheduleTask(50, 1000, this::grantLease);
    }

    private void grantLease() {
        long leaseId = process.random.nextLong(1, Long.MAX_VALUE);
        long ttlMillis = process.random.nextLong(1_000, MAX_TTL_MILLIS + 1);
        long deadlineNanos =
                process.scheduler.getNowNanos() + ttlMillis * Scheduler.MILLISECOND * RELIED_TTL_PERCENT / 100;
        Command.Builder open = Command.newBuilder();
        open.getOpenSessionBuilder().setSessionId(leaseId).setTtlMillis(ttlMillis);
        process.onCompletion(
                namespace.execute(open.build()), _ -> putKey(leaseId, deadlineNanos), _ -> scheduleAttempt());
    }

    private void putKey(long leaseId, long deadlineNanos) {
        Command.Builder lock = Command.newBuilder();
        lock.getTxnBuilder().addComparesBuilder().setKey(KEY).setCreateRevision(0);
        lock.getTxnBuilder().addSuccessBuilder().getPutBuilder().setKey(KEY).setSessionId(leaseId);
        process.onCompletion(
                namespace.execute(lock.build()),
                result -> {
                    if (result.getTxn().getSucceeded() && process.scheduler.getNowNanos() < deadlineNanos) {
                        acquisitionListener.accept(deadlineNanos);
                    }
                    scheduleAttempt();
                },
                _ -> scheduleAttempt());
    }
}

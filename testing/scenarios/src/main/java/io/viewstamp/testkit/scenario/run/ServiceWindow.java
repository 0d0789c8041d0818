package io.viewstamp.testkit.scenario.run;

import io.viewstamp.testkit.history.CompactHistory;
import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.history.OperationKind;

/** What the load's clients saw of one namespace, counting only the reads and writes that they sent in a window. */
final class ServiceWindow {
    private final long startNanos;
    private final long endNanos;
    private long readCount;
    private long writeCount;
    private long servedCount;
    private long firstServedNanos = Long.MAX_VALUE;

    ServiceWindow(long startNanos, long endNanos) {
        this.startNanos = startNanos;
        this.endNanos = endNanos;
    }

    static ServiceWindow measure(CompactHistory history, String namespace, long startNanos, long endNanos) {
        ServiceWindow window = new ServiceWindow(startNanos, endNanos);
        history.forEachScheduledBetween(namespace, startNanos, endNanos, window::addOperation);
        return window;
    }

    void addOperation(Operation operation) {
        boolean write = operation.kind().isWrite();
        if ((!write && operation.kind() != OperationKind.GET)
                || operation.invokeNanos() < startNanos
                || operation.invokeNanos() >= endNanos) {
            return;
        }
        if (write) {
            writeCount++;
        } else {
            readCount++;
        }
        if (operation.isOk() && operation.completeNanos() < endNanos) {
            servedCount++;
            firstServedNanos = Math.min(firstServedNanos, operation.completeNanos());
        }
    }

    boolean hasReadsAndWrites() {
        return readCount > 0 && writeCount > 0;
    }

    /** Returns how many operations succeeded before the window ended. */
    long getServedCount() {
        return servedCount;
    }

    /** Returns the time from {@code originNanos} to the first success; infinity if there was none in the window. */
    double getMillisToFirstSuccess(long originNanos) {
        return servedCount == 0 ? Double.POSITIVE_INFINITY : (firstServedNanos - originNanos) / 1e6;
    }
}

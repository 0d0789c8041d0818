package io.viewstamp.testkit.load;

import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;

/** Latencies, of which those of failed operations are infinite. Not thread-safe. */
public final class LatencyDistribution {
    private final Histogram micros = new Histogram(3);
    private long failedCount;

    public void recordLatency(long latencyNanos) {
        micros.recordValue(Math.max(0, Math.ceilDiv(latencyNanos, 1000)));
    }

    public void recordFailure() {
        failedCount++;
    }

    void addAll(LatencyDistribution other) {
        micros.add(other.micros);
        failedCount += other.failedCount;
    }

    /** Adds a histogram of a {@link LatencyLog}. */
    void addLogged(Histogram logged) {
        for (HistogramIterationValue bucket : logged.recordedValues()) {
            if (bucket.getValueIteratedTo() >= LatencyLog.FAILURE_MICROS) {
                failedCount += bucket.getCountAtValueIteratedTo();
            } else {
                micros.recordValueWithCount(bucket.getValueIteratedTo(), bucket.getCountAtValueIteratedTo());
            }
        }
    }

    public long getCount() {
        return micros.getTotalCount() + failedCount;
    }

    public long getFailedCount() {
        return failedCount;
    }

    /** Returns infinity if the percentile falls on a failure, and NaN if there are no samples. */
    public double getPercentileMillis(double percentile) {
        if (getCount() == 0) {
            return Double.NaN;
        }
        long rank = (long) Math.ceil(percentile * getCount() / 100);
        if (rank > micros.getTotalCount()) {
            return Double.POSITIVE_INFINITY;
        }
        return micros.getValueAtPercentile(100.0 * rank / micros.getTotalCount()) / 1000.0;
    }
}

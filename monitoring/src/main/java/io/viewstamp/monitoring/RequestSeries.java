package io.viewstamp.monitoring;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.server.api.RequestOperation;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The latencies and errors of one namespace, or of all that have no series of their own. */
@SuppressWarnings({"EnumOrdinal", "ProtocolBufferOrdinal"}) // The ordinals index counters, and are never exported.
final class RequestSeries {
    private static final long[] BOUNDS_MICROS = {
        500,
        1_000,
        2_500,
        5_000,
        10_000,
        25_000,
        50_000,
        100_000,
        250_000,
        500_000,
        1_000_000,
        2_500_000,
        10_000_000,
        Long.MAX_VALUE
    };
    private static final double[] BOUNDS_SECONDS = Arrays.stream(BOUNDS_MICROS)
            .mapToDouble(micros -> micros == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : micros / 1e6)
            .toArray();
    private static final List<RequestOperation> OPERATIONS = List.of(RequestOperation.values());
    private static final List<FailureCode> CODES = List.of(FailureCode.values());

    /** Each operation has its sum of latencies, and then its buckets. */
    private static final int HISTOGRAM_LENGTH = 1 + BOUNDS_MICROS.length;

    final String name;
    private final LoopCounters histograms = new LoopCounters(OPERATIONS.size() * HISTOGRAM_LENGTH);
    private final LoopCounters errors = new LoopCounters(OPERATIONS.size() * CODES.size());

    RequestSeries(String name) {
        this.name = name;
    }

    void recordRequest(
            int loopIndex, RequestOperation operation, @Nullable FailureCode failureCode, long latencyMicros) {
        int bucket = 0;
        while (latencyMicros > BOUNDS_MICROS[bucket]) {
            bucket++;
        }
        int offset = operation.ordinal() * HISTOGRAM_LENGTH;
        histograms.addAmount(loopIndex, offset, latencyMicros);
        histograms.addAmount(loopIndex, offset + 1 + bucket, 1);
        if (failureCode != null) {
            errors.addAmount(loopIndex, operation.ordinal() * CODES.size() + failureCode.ordinal(), 1);
        }
    }

    long countRequests() {
        return OPERATIONS.stream()
                .flatMapToLong(operation -> Arrays.stream(readBuckets(operation)))
                .sum();
    }

    private long[] readBuckets(RequestOperation operation) {
        return IntStream.range(0, BOUNDS_MICROS.length)
                .mapToLong(bucket -> histograms.getTotal(operation.ordinal() * HISTOGRAM_LENGTH + 1 + bucket))
                .toArray();
    }

    /** Omits the operations and codes that have not occurred. */
    void addDataPoints(HistogramSnapshot.Builder latencies, CounterSnapshot.Builder errorCounts) {
        for (RequestOperation operation : OPERATIONS) {
            long[] buckets = readBuckets(operation);
            if (Arrays.stream(buckets).allMatch(count -> count == 0)) {
                continue;
            }
            Labels labels = Labels.of("name", name, "operation", EventMetrics.formatLabel(operation));
            latencies.dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                    .labels(labels)
                    .classicHistogramBuckets(ClassicHistogramBuckets.of(BOUNDS_SECONDS, buckets))
                    .sum((double) histograms.getTotal(operation.ordinal() * HISTOGRAM_LENGTH) / 1e6)
                    .build());
            for (FailureCode code : CODES) {
                long count = errors.getTotal(operation.ordinal() * CODES.size() + code.ordinal());
                if (count > 0) {
                    errorCounts.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                            .labels(labels.add("code", EventMetrics.formatLabel(code)))
                            .value((double) count)
                            .build());
                }
            }
        }
    }
}

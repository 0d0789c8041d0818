package io.viewstamp.monitoring;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Route;
import io.viewstamp.server.api.RequestOperation;
import io.viewstamp.server.api.RequestRecorder;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Latency and errors by operation and namespace. The first {@link #MAX_NAMED_COUNT} namespaces with a request get a series,
 * and the others share one. A scrape gives the series of a quiet namespace to one that samples show to be much busier.
 */
final class RequestMetrics implements RequestRecorder {
    static final int MAX_NAMED_COUNT = 20;

    private static final int SHARED_INDEX = 0;
    private static final int SAMPLE_COUNT = 256;

    /** With these limits, an even load replaces no series, and a shifting one only a few per scrape. */
    private static final int MIN_SAMPLE_COUNT = 8;

    private static final int MIN_RATE_RATIO = 4;
    private static final int MAX_REPLACEMENT_COUNT = 2;

    private final AtomicReferenceArray<RequestSeries> series = new AtomicReferenceArray<>(1 + MAX_NAMED_COUNT);
    private final long[] scrapedRequestCounts = new long[series.length()];

    /** The group ids of recent requests to the shared series. The loops write it without synchronization. */
    private final AtomicLongArray sampledGroupIds = new AtomicLongArray(SAMPLE_COUNT);

    /** Never changes after its publication. Its default value is {@link #SHARED_INDEX}. */
    private volatile Long2IntOpenHashMap indexesByGroupId = new Long2IntOpenHashMap();

    private volatile int seriesCount = 1;
    private volatile LongFunction<@Nullable Route> sampledRoutes = _ -> null;

    RequestMetrics() {
        series.set(SHARED_INDEX, new RequestSeries("_other"));
    }

    @Override
    public int getSeriesIndex(int loopIndex, long groupId, LongFunction<@Nullable Route> routes) {
        int index = indexesByGroupId.get(groupId);
        if (index != SHARED_INDEX || groupId == 0) {
            return index;
        }
        if (seriesCount < series.length()) {
            Route route = routes.apply(groupId);
            return route == null ? SHARED_INDEX : addNamespace(groupId, route.getNamespace());
        }
        // Writing only a few samples keeps their cache lines from moving between the loops.
        int slot = ThreadLocalRandom.current().nextInt(SAMPLE_COUNT * 16);
        if (slot < SAMPLE_COUNT || sampledGroupIds.getPlain(slot % SAMPLE_COUNT) == 0) {
            sampledGroupIds.setOpaque(slot % SAMPLE_COUNT, groupId);
            sampledRoutes = routes;
        }
        return SHARED_INDEX;
    }

    private synchronized int addNamespace(long groupId, String name) {
        if (name.isEmpty()) {
            return SHARED_INDEX;
        }
        int index = findSeriesIndex(name);
        if (index == SHARED_INDEX && seriesCount < series.length()) {
            index = seriesCount;
            series.set(index, new RequestSeries(name));
            seriesCount = index + 1;
        }
        if (index != SHARED_INDEX) {
            assignGroup(index, groupId);
        }
        return index;
    }

    private int findSeriesIndex(String name) {
        return IntStream.range(1, seriesCount)
                .filter(index -> series.get(index).name.equals(name))
                .findAny()
                .orElse(SHARED_INDEX);
    }

    /** A recreated namespace keeps the series of its name. */
    private void assignGroup(int index, long groupId) {
        Long2IntOpenHashMap indexes = indexesByGroupId.clone();
        indexes.values().rem(index);
        indexes.put(groupId, index);
        indexesByGroupId = indexes;
    }

    @Override
    public void recordRequest(
            int loopIndex,
            int seriesIndex,
            RequestOperation operation,
            @Nullable FailureCode failureCode,
            long latencyMicros) {
        series.get(seriesIndex).recordRequest(loopIndex, operation, failureCode, latencyMicros);
    }

    synchronized List<MetricSnapshot> createMetrics() {
        HistogramSnapshot.Builder latencies = HistogramSnapshot.builder()
                .name("viewstamp_request_duration_seconds")
                .help("Time from the arrival of a client's request until its response, failures included.");
        CounterSnapshot.Builder errors = CounterSnapshot.builder()
                .name("viewstamp_request_errors")
                .help("Failures sent to clients, including those that they retry.");
        long[] recentCounts = new long[seriesCount];
        for (int index = 0; index < recentCounts.length; index++) {
            series.get(index).addDataPoints(latencies, errors);
            long count = series.get(index).countRequests();
            recentCounts[index] = count - scrapedRequestCounts[index];
            scrapedRequestCounts[index] = count;
        }
        replaceQuietSeries(recentCounts);
        return List.of(latencies.build(), errors.build());
    }

    /** {@code recentCounts} has the requests of each series since the previous scrape. */
    private void replaceQuietSeries(long[] recentCounts) {
        Map<Long, Long> countsByGroupId = IntStream.range(0, SAMPLE_COUNT)
                .mapToObj(slot -> sampledGroupIds.getAndSet(slot, 0))
                .filter(groupId -> groupId != 0)
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
        long sampleCount =
                countsByGroupId.values().stream().mapToLong(Long::longValue).sum();
        List<Map.Entry<Long, Long>> candidates = countsByGroupId.entrySet().stream()
                .filter(entry -> entry.getValue() >= MIN_SAMPLE_COUNT)
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(MAX_REPLACEMENT_COUNT)
                .toList();
        for (Map.Entry<Long, Long> candidate : candidates) {
            Route route = sampledRoutes.apply(candidate.getKey());
            if (route == null
                    || route.getNamespace().isEmpty()
                    || addNamespace(candidate.getKey(), route.getNamespace()) != SHARED_INDEX) {
                continue;
            }
            long estimatedCount = recentCounts[SHARED_INDEX] * candidate.getValue() / sampleCount;
            int quietIndex = IntStream.range(1, recentCounts.length)
                    .boxed()
                    .min(Comparator.comparingLong(index -> recentCounts[index]))
                    .orElseThrow();
            if (estimatedCount > MIN_RATE_RATIO * recentCounts[quietIndex]) {
                series.set(quietIndex, new RequestSeries(route.getNamespace()));
                assignGroup(quietIndex, candidate.getKey());
                scrapedRequestCounts[quietIndex] = 0;
                recentCounts[quietIndex] = estimatedCount;
            }
        }
    }
}

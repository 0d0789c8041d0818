package io.viewstamp.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.viewstamp.protocol.Route;
import io.viewstamp.server.api.RequestOperation;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestMetricsTest {
    private final RequestMetrics metrics = new RequestMetrics();

    /** The groups 1 and 1001 have the same name. */
    private void addRequests(long groupId, int count) {
        for (int index = 0; index < count; index++) {
            int seriesIndex = metrics.getSeriesIndex(
                    index % 2,
                    groupId,
                    id -> Route.newBuilder().setNamespace("ns" + id % 1000).build());
            metrics.recordRequest(index % 2, seriesIndex, RequestOperation.GET, null, 3000);
        }
    }

    private Map<String, Long> scrapeCounts() {
        return ((HistogramSnapshot) metrics.createMetrics().getFirst())
                .getDataPoints().stream()
                        .collect(Collectors.toMap(point -> point.getLabels().get("name"), point -> point.getCount()));
    }

    @Test
    void evenLoadOnManyNamespacesKeepsTheSameBoundedSeriesAndCountsEveryRequest() {
        Set<String> firstNames = null;
        for (int round = 1; round <= 5; round++) {
            for (int repetition = 0; repetition < 20; repetition++) {
                IntStream.rangeClosed(1, 500).forEach(groupId -> addRequests(groupId, 1));
            }
            Map<String, Long> counts = scrapeCounts();
            firstNames = round == 1 ? counts.keySet() : firstNames;
            assertThat(counts.keySet())
                    .isEqualTo(firstNames)
                    .hasSize(RequestMetrics.MAX_NAMED_COUNT + 1)
                    .contains("_other");
            assertThat(counts.values().stream().mapToLong(Long::longValue).sum())
                    .isEqualTo(round * 10_000L);
        }
    }

    @Test
    void busyNamespaceTakesTheSeriesOfAQuietOneAndARecreatedOneKeepsItsOwn() {
        IntStream.rangeClosed(1, 30).forEach(groupId -> addRequests(groupId, 1));
        addRequests(1, 100);
        addRequests(30, 1000);
        addRequests(1001, 1000);
        assertThat(scrapeCounts()).doesNotContainKey("ns30");

        addRequests(30, 7);
        addRequests(1001, 5);

        assertThat(scrapeCounts())
                .containsEntry("ns30", 7L)
                .containsEntry("ns1", 106L)
                .hasSize(RequestMetrics.MAX_NAMED_COUNT + 1);
    }
}

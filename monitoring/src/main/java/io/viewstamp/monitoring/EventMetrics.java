package io.viewstamp.monitoring;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import io.viewstamp.replication.ProtocolEvent;
import io.viewstamp.server.api.NodeObserver;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Counts what happens on one node. Outside {@link RequestMetrics}, every label value is an enum constant. */
@SuppressWarnings({"EnumOrdinal", "ProtocolBufferOrdinal"}) // The ordinals index counters, and are never exported.
final class EventMetrics implements NodeObserver {
    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final RequestMetrics requestMetrics = new RequestMetrics();
    private final LoopCounters requests = createCounters(
            "viewstamp_requests_total", "Requests from clients.", "kind", List.of(Request.BodyCase.values()));
    private final LoopCounters failures = createCounters(
            "viewstamp_request_failures_total",
            "Failures sent to clients, including redirects that they retry.",
            "code",
            List.of(FailureCode.values()));
    private final LoopCounters bytes = createCounters(
            "viewstamp_client_bytes_total",
            "Size of clients' requests and of their responses.",
            "direction",
            List.of(Direction.values()));
    private final Counter viewChanges =
            createCounter("viewstamp_view_changes_total", "View changes that a local replica has entered.");
    private final Counter recoveries =
            createCounter("viewstamp_recoveries_total", "Recoveries that a local replica has completed.");
    private final Counter reconfigurations =
            createCounter("viewstamp_reconfigurations_total", "Epochs that a local replica has entered.");
    private final Counter storageFailures =
            createCounter("viewstamp_storage_failures_total", "Failures of the storage, and of attempts to reopen it.");
    private final Counter internalErrors =
            createCounter("viewstamp_internal_errors_total", "Bugs that restarted a replica or the node from disk.");
    private final Histogram walSyncs = Histogram.builder()
            .name("viewstamp_wal_sync_seconds")
            .help("Time to encode, write and sync one batch of the write-ahead log.")
            .classicOnly()
            .classicExponentialUpperBounds(0.00025, 2, 16)
            .withoutExemplars()
            .register(registry);

    private enum Direction {
        RECEIVED,
        SENT
    }

    @Override
    public RequestMetrics getRequestRecorder() {
        return requestMetrics;
    }

    PrometheusRegistry getRegistry() {
        return registry;
    }

    static String formatLabel(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    private Counter createCounter(String name, String help) {
        return Counter.builder().name(name).help(help).withoutExemplars().register(registry);
    }

    private LoopCounters createCounters(String name, String help, String label, List<? extends Enum<?>> constants) {
        LoopCounters counters = new LoopCounters(constants.size());
        CounterWithCallback.builder()
                .name(name)
                .help(help)
                .labelNames(label)
                .callback(samples -> constants.forEach(constant ->
                        samples.call((double) counters.getTotal(constant.ordinal()), formatLabel(constant))))
                .register(registry);
        return counters;
    }

    @Override
    public void onRequestReceived(int loopIndex, Request.BodyCase kind, int sizeBytes) {
        requests.addAmount(loopIndex, kind.ordinal(), 1);
        bytes.addAmount(loopIndex, Direction.RECEIVED.ordinal(), sizeBytes);
    }

    @Override
    public void onResponseSent(int loopIndex, @Nullable FailureCode failureCode, int sizeBytes) {
        bytes.addAmount(loopIndex, Direction.SENT.ordinal(), sizeBytes);
        if (failureCode != null) {
            failures.addAmount(loopIndex, failureCode.ordinal(), 1);
        }
    }

    @Override
    public void onWalSynced(long durationNanos) {
        walSyncs.observe(Unit.nanosToSeconds(durationNanos));
    }

    @Override
    public void onProtocolEvent(long groupId, ProtocolEvent event) {
        switch (event) {
            case VIEW_CHANGE_STARTED -> viewChanges.inc();
            case RECOVERY_COMPLETED -> recoveries.inc();
            case EPOCH_ENTERED, EPOCH_ENTERED_RECOVERING -> reconfigurations.inc();
            default -> {}
        }
    }

    @Override
    public void onStorageFailed(Throwable cause) {
        storageFailures.inc();
    }

    @Override
    public void onReplicaFailed(long groupId, Throwable cause) {
        internalErrors.inc();
    }

    @Override
    public void onInternalError(Throwable cause) {
        internalErrors.inc();
    }
}

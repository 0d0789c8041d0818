package io.viewstamp.cli.agent;

import io.viewstamp.protocol.ReportExitRequest;
import io.viewstamp.protocol.Response;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the reports of exits. While a group has registered sessions it also gets probes, which are reports without a
 * session: they load the code, keep the route and the connection current, and reveal a wrong configuration early.
 */
final class ExitReporter {
    private static final Logger LOG = LoggerFactory.getLogger(ExitReporter.class);
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int MAX_PROBED_GROUP_COUNT = 1024;

    /** The cluster does not count its own outages against a TTL, so a report can be useful for much longer than that. */
    private static final long REPORT_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);

    private static final long RETRY_DELAY_MILLIS = 1000;

    /** Per process and group, so that the reports of a process with many sessions do not delay those of others. */
    static final int MAX_PENDING_REPORT_COUNT = 32;

    private final Function<ReportExitRequest, CompletableFuture<Response>> sender;

    /** By probe, whether its last attempt has failed. */
    private Map<ReportExitRequest, AtomicBoolean> probes = new HashMap<>();

    private long lastProbeNanos = System.nanoTime();

    ExitReporter(Function<ReportExitRequest, CompletableFuture<Response>> sender) {
        this.sender = sender;
    }

    /** Runs a report that is never sent. Linking that code would otherwise delay the first exit's reports by 13 to 18 ms. */
    static void loadReportCode() {
        new ExitReporter(_ -> new CompletableFuture<>()).reportExit(0, List.of(ReportExitRequest.getDefaultInstance()));
    }

    static String describeSession(ReportExitRequest report) {
        return "session " + report.getSession().getSessionId() + " of namespace " + report.getNamespace();
    }

    void reportExit(int pid, Collection<ReportExitRequest> reports) {
        long exitNanos = System.nanoTime();
        Map<Long, Queue<ReportExitRequest>> queuesByGroupId = reports.stream()
                .collect(Collectors.groupingBy(
                        ReportExitRequest::getGroupId, Collectors.toCollection(ConcurrentLinkedQueue::new)));
        for (Queue<ReportExitRequest> queue : queuesByGroupId.values()) {
            for (int count = 0; count < MAX_PENDING_REPORT_COUNT && !queue.isEmpty(); count++) {
                sendNextReport(pid, queue, exitNanos);
            }
        }
    }

    private void sendNextReport(int pid, Queue<ReportExitRequest> queue, long exitNanos) {
        ReportExitRequest report = queue.poll();
        if (report == null) {
            return;
        }
        var _ = sender.apply(report).whenComplete((response, error) -> {
            long delayNanos = System.nanoTime() - exitNanos;
            if (error == null) {
                LOG.info(
                        "Process {} has exited; {} {} after {} ms",
                        pid,
                        describeSession(report),
                        response.getReportExit().getEnded() ? "was ended" : "was not found",
                        TimeUnit.NANOSECONDS.toMillis(delayNanos));
                sendNextReport(pid, queue, exitNanos);
            } else if (delayNanos < REPORT_TIMEOUT_NANOS) {
                queue.add(report);
                CompletableFuture.delayedExecutor(RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS)
                        .execute(() -> sendNextReport(pid, queue, exitNanos));
            } else {
                LOG.warn(
                        "Cannot end {}, whose process {} has exited: {}",
                        describeSession(report),
                        pid,
                        error.getMessage());
            }
        });
    }

    void probeIfNew(ReportExitRequest report) {
        addProbe(report, Map.of());
    }

    /** Consumes {@code sessions} only if the probes are due. */
    void probeIfDue(Stream<ReportExitRequest> sessions) {
        if (System.nanoTime() - lastProbeNanos >= PROBE_INTERVAL_NANOS) {
            lastProbeNanos = System.nanoTime();
            Map<ReportExitRequest, AtomicBoolean> previousProbes = probes;
            probes = new HashMap<>();
            sessions.forEach(report -> addProbe(report, previousProbes));
        }
    }

    private void addProbe(ReportExitRequest report, Map<ReportExitRequest, AtomicBoolean> previousProbes) {
        ReportExitRequest probe =
                report.toBuilder().clearSession().clearSecret().build();
        if (probes.containsKey(probe) || probes.size() >= MAX_PROBED_GROUP_COUNT) {
            return;
        }
        AtomicBoolean hasFailed = previousProbes.getOrDefault(probe, new AtomicBoolean());
        probes.put(probe, hasFailed);
        var _ = sender.apply(probe).whenComplete((_, error) -> {
            if (!hasFailed.getAndSet(error != null) && error != null) {
                LOG.warn("Cannot report exits to namespace {}: {}", probe.getNamespace(), error.getMessage());
            }
        });
    }
}

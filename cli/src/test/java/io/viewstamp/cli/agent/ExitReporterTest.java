package io.viewstamp.cli.agent;

import static io.viewstamp.cli.agent.ExitReporter.MAX_PENDING_REPORT_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.ReportExitRequest;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.SessionRef;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ExitReporterTest {
    private record Call(ReportExitRequest report, CompletableFuture<Response> response) {}

    private final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();
    private final ExitReporter reporter = new ExitReporter(report -> {
        Call call = new Call(report, new CompletableFuture<>());
        calls.add(call);
        return call.response();
    });

    private static List<ReportExitRequest> createReports(long groupId, int firstSessionId, int sessionCount) {
        return LongStream.range(firstSessionId, firstSessionId + sessionCount)
                .mapToObj(sessionId -> ReportExitRequest.newBuilder()
                        .setGroupId(groupId)
                        .setSession(SessionRef.newBuilder().setSessionId(sessionId))
                        .build())
                .toList();
    }

    private List<ReportExitRequest> answerAllCalls() {
        List<ReportExitRequest> reports = new ArrayList<>();
        for (Call call = calls.poll(); call != null; call = calls.poll()) {
            reports.add(call.report());
            call.response().complete(Response.getDefaultInstance());
        }
        return reports;
    }

    @Test
    void processWithManySessionsDoesNotDelayTheNextProcess() {
        List<ReportExitRequest> manyReports = createReports(1, 1, 200);
        List<ReportExitRequest> laterReports = createReports(1, 1000, 1);
        reporter.reportExit(1, manyReports);
        reporter.reportExit(2, laterReports);

        List<ReportExitRequest> sentReports = answerAllCalls();

        assertThat(sentReports.remove(MAX_PENDING_REPORT_COUNT)).isEqualTo(laterReports.getFirst());
        assertThat(sentReports).isEqualTo(manyReports);
    }

    @Test
    void groupThatDoesNotAnswerDelaysNoOtherGroup() {
        List<ReportExitRequest> reports = new ArrayList<>(createReports(1, 1, 200));
        reports.addAll(createReports(2, 1, 1));

        reporter.reportExit(1, reports);

        assertThat(calls).extracting(Call::report).contains(reports.getLast());
    }

    @Test
    void failedReportIsSentAgain() throws InterruptedException {
        List<ReportExitRequest> reports = createReports(1, 1, 1);
        reporter.reportExit(1, reports);

        calls.remove().response().completeExceptionally(new IOException("unreachable"));

        assertThat(calls.poll(1, TimeUnit.MINUTES)).extracting(Call::report).isEqualTo(reports.getFirst());
    }
}

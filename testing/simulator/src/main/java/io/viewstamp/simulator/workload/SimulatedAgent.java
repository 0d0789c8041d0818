package io.viewstamp.simulator.workload;

import static io.viewstamp.simulator.runtime.Randomness.drawElement;
import static io.viewstamp.simulator.runtime.Randomness.drawLogUniform;

import com.google.protobuf.ByteString;
import io.viewstamp.client.spi.SessionRegistrar;
import io.viewstamp.protocol.ReportExitRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.SessionSecrets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The agent of one host. It reports the exit of its worker, often late, and sends reports for live sessions that are
 * wrong in one field and must end nothing.
 */
final class SimulatedAgent implements SessionRegistrar {
    private static final long MAX_REPORT_DELAY_MILLIS = 8000;

    private final ClientProcess process;
    private final List<ReportExitRequest> sessions = new ArrayList<>();

    SimulatedAgent(ClientProcess process) {
        this.process = process;
    }

    @Override
    public ByteString createSecret() {
        byte[] secret = new byte[SessionSecrets.SECRET_BYTES];
        process.random.nextBytes(secret);
        return ByteString.copyFrom(secret);
    }

    @Override
    public void registerSession(ReportExitRequest report) {
        sessions.add(report);
    }

    @Override
    public void unregisterSession(ReportExitRequest report) {
        sessions.remove(report);
    }

    /** Call this once the worker has been terminated. */
    void reportExit() {
        for (ReportExitRequest report : sessions) {
            long delayMillis = drawLogUniform(process.random, 1, MAX_REPORT_DELAY_MILLIS);
            process.scheduleTask(
                    delayMillis,
                    delayMillis + 1,
                    () -> sendReport(
                            report,
                            hasEnded -> process.scheduler.incrementCounter(
                                    hasEnded ? "agent.session_ended" : "agent.report_late")));
        }
        sessions.clear();
    }

    void sendWrongReport() {
        if (sessions.isEmpty()) {
            return;
        }
        ReportExitRequest.Builder report = drawElement(process.random, sessions).toBuilder();
        switch (process.random.nextInt(4)) {
            case 0 -> report.setSecret(createSecret());
            case 1 -> report.setSecret(ByteString.copyFrom(SessionSecrets.computeHash(report.getSecret())));
            case 2 -> report.setGroupId(-report.getGroupId());
            default -> report.getSessionBuilder().setGeneration(0);
        }
        sendReport(report.build(), hasEnded -> {
            if (hasEnded) {
                throw new AssertionError("a wrong report has ended a session: " + report);
            }
            process.scheduler.incrementCounter("agent.wrong_report");
        });
    }

    private void sendReport(ReportExitRequest report, Consumer<Boolean> onResponse) {
        process.onCompletion(
                process.client
                        .getNamespace(report.getNamespace())
                        .getRaw()
                        .call(Request.newBuilder().setReportExit(report).build()),
                response -> onResponse.accept(response.getReportExit().getEnded()),
                _ -> {});
    }
}

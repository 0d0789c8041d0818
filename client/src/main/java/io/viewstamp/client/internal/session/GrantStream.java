package io.viewstamp.client.internal.session;

import io.viewstamp.client.LossReason;
import io.viewstamp.client.core.call.Call;
import io.viewstamp.client.core.runtime.Completion;
import io.viewstamp.client.core.runtime.Durations;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.WatchGrantsRequest;
import org.jspecify.annotations.Nullable;

/** The stream of one session's grants. It resumes after a failover. After {@link #open} it lists all grants, which repairs a missed report. */
final class GrantStream implements Completion {
    private static final long MAX_IDLE_NANOS = 60 * Durations.SECOND_NANOS;

    /** One refusal per renewal, so a session that awaits grants holds them unreported for about one TTL at most. */
    private static final int MAX_REFUSAL_COUNT = 3;

    private final DefaultSession session;
    private int refusalCount;

    /** Each campaign opens the stream too, so refusals before this time are not counted. */
    private long nextCountedRefusalNanos;

    private @Nullable Call call;
    private long resumeRevision;

    /** {@link Durations#NEVER} while the stream is not needed or waits for its first update. */
    private long reopenNanos = Durations.NEVER;

    GrantStream(DefaultSession session) {
        this.session = session;
    }

    void open() {
        if (call == null) {
            reopenNanos = Durations.NEVER;
            resumeRevision = 0;
            call = Call.createStream(
                            session.getNamespace().getChannel(),
                            () -> Request.newBuilder()
                                    .setWatchGrants(WatchGrantsRequest.newBuilder()
                                            .setSession(session.getReference())
                                            .setResumeRevision(resumeRevision)),
                            this)
                    .pinToGroup(session.getGroupId())
                    .markUrgent();
            call.start();
        }
    }

    void close() {
        reopenNanos = Durations.NEVER;
        if (call != null) {
            call.cancelStream();
            call = null;
        }
    }

    void reopenIfIdle(long nowNanos) {
        if (nowNanos >= reopenNanos) {
            close();
            open();
        }
    }

    @Override
    public void onSuccess(Response response) {
        refusalCount = 0;
        resumeRevision = response.getWatchGrants().getResumeRevision();
        reopenNanos = session.getContext().getNowNanos() + MAX_IDLE_NANOS;
        session.dispatchUpdate(response.getWatchGrants());
    }

    @Override
    public void onFailure(Failure failure) {
        long nowNanos = session.getContext().getNowNanos();
        if (nowNanos >= nextCountedRefusalNanos) {
            refusalCount++;
            nextCountedRefusalNanos = nowNanos + session.getTtlNanos() / (MAX_REFUSAL_COUNT + 1);
        }
        if (DefaultSession.isSessionGone(failure) || refusalCount > MAX_REFUSAL_COUNT) {
            session.end(LossReason.SESSION_ENDED, failure);
            return;
        }
        call = null;
        reopenNanos = 0;
        // The next renewal reopens the stream if it is needed, but only a limit of streams is sure to let renewals
        // pass.
        if (failure.getCode() != FailureCode.LIMIT_EXCEEDED) {
            session.getContext()
                    .getRuntime()
                    .getLoop()
                    .schedule(session::openGrantStream, session.getTtlNanos() / MAX_REFUSAL_COUNT);
        }
    }
}

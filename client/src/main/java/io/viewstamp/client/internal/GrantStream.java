package io.viewstamp.client.internal;

import io.viewstamp.client.LossReason;
import io.viewstamp.client.core.call.Call;
import io.viewstamp.client.core.runtime.Completion;
import io.viewstamp.client.core.runtime.Durations;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.WatchGrantsRequest;
import org.jspecify.annotations.Nullable;

/** The stream of one session's grants. Its first update lists them all, so reopening it repairs a missed report. */
final class GrantStream implements Completion {
    private static final long MAX_IDLE_NANOS = 60 * Durations.SECOND_NANOS;

    private final DefaultSession session;
    private @Nullable Call call;

    /** {@link Durations#NEVER} while the stream is closed or waits for its first update. */
    private long reopenNanos = Durations.NEVER;

    GrantStream(DefaultSession session) {
        this.session = session;
    }

    void open() {
        if (call == null) {
            call = Call.createStream(
                            session.getNamespace().getChannel(),
                            () -> Request.newBuilder()
                                    .setWatchGrants(
                                            WatchGrantsRequest.newBuilder().setSession(session.getReference())),
                            this)
                    .pinToGroup(session.getGroupId());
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
        reopenNanos = session.getContext().getNowNanos() + MAX_IDLE_NANOS;
        session.dispatchUpdate(response.getWatchGrants());
    }

    @Override
    public void onFailure(Failure failure) {
        session.end(LossReason.SESSION_ENDED, failure);
    }
}

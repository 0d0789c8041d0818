package io.viewstamp.client.core.call;

import io.viewstamp.client.core.connection.OpenRequest;
import io.viewstamp.client.core.routing.Member;
import io.viewstamp.protocol.Response;
import org.jspecify.annotations.Nullable;

/** One request of a {@link Call}. It stays open when the call is also sent to another member, and the first result counts. */
final class Attempt extends OpenRequest {
    final Member member;

    /** {@link RouteTracker#getViewCount} when it was sent. */
    final int viewCount;

    /** Null once the call no longer needs this attempt's response. */
    @Nullable
    Call call;

    /** The call's next older open attempt. */
    @Nullable
    Attempt previous;

    private final NamespaceChannel channel;
    private final Call.Kind callKind;

    Attempt(Call call, Member member, int viewCount) {
        super(call.kind == Call.Kind.STREAM ? Kind.STREAM : Kind.PROMPT);
        this.call = call;
        this.channel = call.channel;
        this.callKind = call.kind;
        this.member = member;
        this.viewCount = viewCount;
    }

    @Override
    protected boolean isAbandoned() {
        return call == null;
    }

    @Override
    protected void onResponse(Response response, long nowNanos) {
        if (call != null) {
            channel.onResponse(call, this, response, nowNanos);
            return;
        }
        channel.onLateResponse(callKind, this, response, nowNanos);
    }
}

package io.viewstamp.testkit.conformance.proxy;

import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.RenewSessionsResponse;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.SessionInfo;
import java.time.Duration;

/** Gives each session a longer TTL than its client knows, so that its grants move well after the client's deadline. */
public final class TtlExtender implements Interceptor {
    private final long extensionMillis;

    public TtlExtender(Duration extension) {
        this.extensionMillis = extension.toMillis();
    }

    @Override
    public void onRequest(ProxiedConnection connection, Request request) {
        Request.Builder extended = request.toBuilder();
        if (request.getWrite().getCommand().hasOpenSession()) {
            OpenSessionRequest.Builder open =
                    extended.getWriteBuilder().getCommandBuilder().getOpenSessionBuilder();
            open.setTtlMillis(open.getTtlMillis() + extensionMillis);
        }
        connection.sendToNode(extended.build());
    }

    @Override
    public void onResponse(ProxiedConnection connection, Request request, Response response) {
        Response.Builder restored = response.toBuilder();
        if (response.getWrite().hasSession()) {
            SessionInfo.Builder session = restored.getWriteBuilder().getSessionBuilder();
            session.setTtlMillis(restoreTtl(session.getTtlMillis()));
        } else if (response.hasRenewSessions()) {
            RenewSessionsResponse.Builder renewal = restored.getRenewSessionsBuilder();
            for (int index = 0; index < renewal.getTtlMillisCount(); index++) {
                renewal.setTtlMillis(index, restoreTtl(renewal.getTtlMillis(index)));
            }
        }
        connection.sendToClient(restored.build());
    }

    /** A session that has ended has no positive TTL. */
    private long restoreTtl(long ttlMillis) {
        return ttlMillis > 0 ? ttlMillis - extensionMillis : ttlMillis;
    }
}

package io.viewstamp.testkit.conformance.proxy;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.WatchRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Sits between one correct client and the {@link Interceptor}, so that both together act as a client with a {@link Defect}. */
public final class DefectEmulator {
    private final Defect defect;
    private final Map<Long, Long> lastRequestNumbers = new HashMap<>();
    private final Set<ByteString> watchedKeys = new HashSet<>();
    private long deadlineNanos = System.nanoTime();

    DefectEmulator(Defect defect) {
        this.defect = defect;
    }

    synchronized Request rewriteRequest(Request request) {
        Request.Builder rewritten = request.toBuilder();
        long clientId = request.getWrite().getClientId();
        WatchRequest watch = request.getWatch();
        if (defect == Defect.RETRY_WITH_NEW_NUMBER && clientId != 0) {
            long number = lastRequestNumbers.merge(clientId, 1L, Long::sum);
            rewritten.getWriteBuilder().setRequestNumber(number).setLowestPendingNumber(number);
        } else if (defect == Defect.LATE_WATCH_RESUMPTION
                && request.hasWatch()
                && !watchedKeys.add(watch.getKey())
                && watch.getStartRevision() != 0) {
            rewritten.getWatchBuilder().setStartRevision(watch.getStartRevision() + 1);
        }
        return rewritten.build();
    }

    synchronized void recordDelivery(Response response) {
        if (response.getRenewSessions().getTtlMillisCount() > 0) {
            long ttlNanos =
                    TimeUnit.MILLISECONDS.toNanos(response.getRenewSessions().getTtlMillis(0));
            deadlineNanos = System.nanoTime() + ttlNanos * 9 / 10;
        }
    }

    /** Returns true if the defective client would consider a grant valid that the correct one has lost at its deadline. */
    public synchronized boolean extendsLeadership() {
        return defect == Defect.DEADLINE_FROM_RESPONSE && System.nanoTime() - deadlineNanos < 0;
    }
}

package io.viewstamp.testkit.router;

import io.viewstamp.testkit.history.Call;
import io.viewstamp.testkit.history.CompactHistoryWriter;
import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.history.Outcome;
import io.viewstamp.testkit.history.Result;
import io.viewstamp.testkit.workload.NamespacePlan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/**
 * Records which owners the routers of one process learn of. Every router follows every shard, but only about {@link
 * #ROUTERS_PER_SHARD} record a given one, which bounds the history. Thread-safe.
 *
 * <p>A record is a leader query that began before the router subscribed, because a table may lag. The checker verifies
 * that its token was current at the table's revision.
 */
public final class RouterLog {
    private static final int ROUTERS_PER_SHARD = 16;

    private final RouterSettings settings;
    private final CompactHistoryWriter history;

    public RouterLog(RouterSettings settings) {
        this.settings = settings;
        try {
            history = new CompactHistoryWriter(
                    Path.of(settings.historyDirectory()), "routers-" + settings.processIndex());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Router r records shard s if r and s are congruent modulo this number. */
    static int getStride(int routerCount) {
        return Math.max(1, routerCount / ROUTERS_PER_SHARD);
    }

    static String formatRouterName(int router) {
        return "router" + router;
    }

    public boolean isRecorded(int router, int shard) {
        return (router - shard) % getStride(settings.routerCount()) == 0;
    }

    public void recordToken(int router, int shard, long revision, long token) {
        append(router, shard, Outcome.OK, Result.leader(revision, token));
    }

    /** For a table without tokens. The checker ignores such a record. */
    public void recordWorkerName(int router, int shard, String workerName) {
        append(router, shard, Outcome.UNKNOWN, Result.found(0, workerName, 0));
    }

    private synchronized void append(int router, int shard, Outcome outcome, Result result) {
        long nowNanos = System.nanoTime();
        Call call = Call.getLeader(NamespacePlan.formatShardElection(shard));
        history.append(Operation.invoke(formatRouterName(router), settings.namespace(), 0, call, nowNanos, 0)
                .complete(outcome, result, nowNanos));
    }
}

package io.viewstamp.statemachine;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.protocol.Write;
import io.viewstamp.statemachine.format.LogEntry;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;

/**
 * Discards, through the log, the large cached results of idle clients while memory is short. Only a client's next write
 * acknowledges its results, so those of a client that has died would stay forever. The client remains registered, and a
 * late retry of such a request fails with an unknown outcome.
 */
final class ResultEvictor {
    /** Of the serving clock. A client is idle if it has had no new request for a whole interval. */
    private static final long INTERVAL_MILLIS = 15_000;

    private static final int MIN_RESULT_BYTES = 1024;

    /** Executes on no release, since its request number is below its lowest pending number. */
    private static final Command UNEXECUTED_COMMAND =
            Command.newBuilder().setTxn(TxnRequest.getDefaultInstance()).build();

    private final ServiceContext context;
    private final NamespaceState state;
    private final ServingClock clock;
    private final LogWriter log;
    private Long2LongMap nextNumbersByClientId = Long2LongMaps.EMPTY_MAP;
    private long lastCheckMillis;

    ResultEvictor(ServiceContext context, NamespaceState state, ServingClock clock, LogWriter log) {
        this.context = context;
        this.state = state;
        this.clock = clock;
        this.log = log;
    }

    void tick() {
        if (clock.getElapsedMillis() - lastCheckMillis < INTERVAL_MILLIS) {
            return;
        }
        lastCheckMillis = clock.getElapsedMillis();
        Long2LongMap earlierNumbers = nextNumbersByClientId;
        nextNumbersByClientId =
                isMemoryShort() ? state.clients.findClientsWithResults(MIN_RESULT_BYTES) : Long2LongMaps.EMPTY_MAP;
        for (Long2LongMap.Entry client : nextNumbersByClientId.long2LongEntrySet()) {
            long nextNumber = client.getLongValue();
            if (earlierNumbers.get(client.getLongKey()) == nextNumber) {
                log.submit(LogEntry.newBuilder()
                        .setWrite(Write.newBuilder()
                                .setClientId(client.getLongKey())
                                .setRequestNumber(nextNumber - 1)
                                .setLowestPendingNumber(nextNumber)
                                .setCommand(UNEXECUTED_COMMAND)));
            }
        }
    }

    /** At its own limit the client table would evict whole clients, also those without results. */
    private boolean isMemoryShort() {
        long resultBytes = state.clients.getResultBytes();
        return resultBytes > state.settings.getMaxCachedResultBytes() / 2
                || context.findMemberShortage(resultBytes, false) != null;
    }
}

package io.viewstamp.statemachine.admission;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Write;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.clients.ClientTable;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.log.LogWriter;
import io.viewstamp.statemachine.log.ServingClock;
import io.viewstamp.statemachine.namespace.NamespaceState;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Discards, through the log, the large cached results of idle clients while memory is short. Only a client's next write
 * acknowledges its results, so those of a client that has died would stay forever. The client remains registered, and a
 * result stays until its request has timed out. Timeouts above the idle interval are logged for later primaries.
 */
public final class ResultEvictor {
    /** The interval between checks, on the serving clock. A client without a new request in one interval is idle. */
    private static final long INTERVAL_MILLIS = 15_000;

    private final ServiceContext context;
    private final NamespaceState state;
    private final ServingClock clock;
    private final LogWriter log;
    private Long2LongMap nextNumbersByClientId = Long2LongMaps.EMPTY_MAP;

    /** When each client stops retrying, if that may be after it has become idle. */
    private final Long2LongMap deadlineMillisByClientId = new Long2LongOpenHashMap(0);

    private long lastCheckMillis;

    public ResultEvictor(ServiceContext context, NamespaceState state, ServingClock clock, LogWriter log) {
        this.context = context;
        this.state = state;
        this.clock = clock;
        this.log = log;
    }

    /** Keeps the results of a client for as long as it may retry a write that has {@code timeoutMillis} left. */
    public void keepResults(long clientId, int timeoutMillis) {
        if (Integer.toUnsignedLong(timeoutMillis) > INTERVAL_MILLIS && state.clients.hasClient(clientId)) {
            long deadlineMillis = clock.getElapsedMillis() + Integer.toUnsignedLong(timeoutMillis);
            deadlineMillisByClientId.put(clientId, Math.max(deadlineMillis, deadlineMillisByClientId.get(clientId)));
        }
    }

    /** Returns the {@code client_timeout_millis} for the entry of a write, or 0 if the state has one as high. */
    public long getUnloggedTimeoutMillis(long clientId, int timeoutMillis) {
        long roundedMillis = Math.ceilDiv(Integer.toUnsignedLong(timeoutMillis), INTERVAL_MILLIS) * INTERVAL_MILLIS;
        return roundedMillis > INTERVAL_MILLIS
                        && clientId != 0
                        && state.hasFeatureLevel(FeatureLevel.LOGGED_CLIENT_TIMEOUTS)
                        && roundedMillis > state.clients.getTimeoutMillis(clientId)
                ? roundedMillis
                : 0;
    }

    /** Logs the removal of the cached results below {@code nextNumber}. The command never executes, as its number is below that. */
    private void discardResults(long clientId, long nextNumber) {
        log.submit(LogEntry.newBuilder()
                .setWrite(Write.newBuilder()
                        .setClientId(clientId)
                        .setRequestNumber(nextNumber - 1)
                        .setLowestPendingNumber(nextNumber)
                        .setCommand(Command.newBuilder().setUnregisterClient(Empty.getDefaultInstance()))));
    }

    public void tick() {
        if (!state.hasFeatureLevel(FeatureLevel.LOGGED_CLIENT_TIMEOUTS)
                || clock.getElapsedMillis() - lastCheckMillis < INTERVAL_MILLIS) {
            return;
        }
        lastCheckMillis = clock.getElapsedMillis();
        deadlineMillisByClientId
                .long2LongEntrySet()
                .removeIf(entry ->
                        entry.getLongValue() <= lastCheckMillis || !state.clients.hasClient(entry.getLongKey()));
        Long2LongMap earlierNumbers = nextNumbersByClientId;
        nextNumbersByClientId = isMemoryShort()
                ? state.clients.findClientsWithResults(ClientTable.MAX_SMALL_RESULT_BYTES)
                : Long2LongMaps.EMPTY_MAP;
        for (Long2LongMap.Entry client : nextNumbersByClientId.long2LongEntrySet()) {
            long nextNumber = client.getLongValue();
            if (earlierNumbers.get(client.getLongKey()) == nextNumber
                    // An earlier primary may have logged the request just before this one began.
                    && lastCheckMillis >= state.clients.getTimeoutMillis(client.getLongKey())
                    && !deadlineMillisByClientId.containsKey(client.getLongKey())) {
                discardResults(client.getLongKey(), nextNumber);
            }
        }
    }

    public long getTickDelayMillis() {
        return state.clients.getResultBytes() < ClientTable.MAX_SMALL_RESULT_BYTES
                        && deadlineMillisByClientId.isEmpty()
                        && nextNumbersByClientId.isEmpty()
                ? Long.MAX_VALUE
                : lastCheckMillis + INTERVAL_MILLIS - clock.getElapsedMillis();
    }

    /** At its own limit the client table would evict whole clients, also those without results. */
    private boolean isMemoryShort() {
        long resultBytes = state.clients.getResultBytes();
        return resultBytes > state.settings.getMaxCachedResultBytes() / 2
                || context.getMemoryReserver().isMemoryShort(resultBytes);
    }
}

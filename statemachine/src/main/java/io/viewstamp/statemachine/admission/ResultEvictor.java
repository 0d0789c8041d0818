package io.viewstamp.statemachine.admission;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Write;
import io.viewstamp.statemachine.HeapSizes;
import io.viewstamp.statemachine.ServiceContext;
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
 * Only {@link #discardSurplusResults} disregards the timeouts.
 */
public final class ResultEvictor {
    /** The interval between checks, on the serving clock. A client without a new request in one interval is idle. */
    private static final long INTERVAL_MILLIS = 15_000;

    private static final int MIN_RESULT_BYTES = 1024;

    /** By how much the results may grow while a member is beyond the margin of its reserve. */
    private static final int MAX_RESULT_GROWTH_BYTES = 64 * 1024;

    private static final int MIN_CLIENT_COUNT = 256;
    private static final long LAST_REQUEST_NUMBER = Long.MAX_VALUE - 1;

    private final ServiceContext context;
    private final NamespaceState state;
    private final ServingClock clock;
    private final LogWriter log;
    private Long2LongMap nextNumbersByClientId = Long2LongMaps.EMPTY_MAP;

    /** When each client stops retrying, if that may be after it has become idle. */
    private final Long2LongMap deadlineMillisByClientId = new Long2LongOpenHashMap(0);

    private long lastCheckMillis;
    private int admittedClientCount;
    private long lastEvictedClientId;

    /** The size of the results when all members were last within the margin of their reserves. */
    private long admittedResultBytes;

    // The last surplus result whose removal was logged.
    private long lastDiscardedClientId;
    private long lastDiscardedNumber;

    public ResultEvictor(ServiceContext context, NamespaceState state, ServingClock clock, LogWriter log) {
        this.context = context;
        this.state = state;
        this.clock = clock;
        this.log = log;
        this.admittedClientCount = state.clients.getClientCount();
        this.admittedResultBytes = state.clients.getResultBytes();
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

    public void tick() {
        evictSurplusClients();
        discardSurplusResults();
        discardIdleResults();
    }

    public long getTickDelayMillis() {
        long resultBytes = state.clients.getResultBytes();
        if (state.clients.getClientCount() > Math.max(MIN_CLIENT_COUNT, admittedClientCount)
                || resultBytes > admittedResultBytes + MAX_RESULT_GROWTH_BYTES) {
            return 0;
        }
        return resultBytes < MIN_RESULT_BYTES && deadlineMillisByClientId.isEmpty() && nextNumbersByClientId.isEmpty()
                ? Long.MAX_VALUE
                : lastCheckMillis + INTERVAL_MILLIS - clock.getElapsedMillis();
    }

    /** A deletion needs a registration, so none is refused. Beyond the reserve, each displaces the least recent client. */
    private void evictSurplusClients() {
        int surplusCount = state.clients.getClientCount() - Math.max(MIN_CLIENT_COUNT, admittedClientCount);
        if (surplusCount <= 0
                || context.checkCapacity(HeapSizes.CLIENT_BYTES, true).hasCapacity()) {
            admittedClientCount = state.clients.getClientCount();
        } else if (!state.clients.hasClient(lastEvictedClientId)) {
            for (long clientId : state.clients.findLeastRecentClientIds(surplusCount)) {
                if (submitWrite(clientId, LAST_REQUEST_NUMBER, LAST_REQUEST_NUMBER)) {
                    lastEvictedClientId = clientId;
                }
            }
        }
    }

    /**
     * Deletions, overwrites and refusals have results too, and pass any admission. Beyond the margin of the reserve they
     * displace the results of the least recent clients, as at the client table's own limit.
     */
    private void discardSurplusResults() {
        if (WriteAdmission.isWithinResultMargin(context)) {
            admittedResultBytes = state.clients.getResultBytes();
        }
        long surplusBytes = state.clients.getResultBytes() - admittedResultBytes - MAX_RESULT_GROWTH_BYTES;
        if (surplusBytes <= 0 || state.clients.hasResult(lastDiscardedClientId, lastDiscardedNumber)) {
            return;
        }
        Long2LongMap nextNumbers = state.clients.findClientsWithResults(MIN_RESULT_BYTES);
        if (nextNumbers.isEmpty()) {
            nextNumbers = state.clients.findClientsWithResults(0);
        }
        for (Long2LongMap.Entry client : nextNumbers.long2LongEntrySet()) {
            if (surplusBytes <= 0 || !discardResults(client.getLongKey(), client.getLongValue())) {
                return;
            }
            lastDiscardedClientId = client.getLongKey();
            lastDiscardedNumber = client.getLongValue() - 1;
            surplusBytes -= state.clients.getResultBytes(client.getLongKey());
        }
    }

    /**
     * Logs the removal of a client's cached results. Below {@link FeatureLevel#LOGGED_CLIENT_TIMEOUTS} it unregisters
     * the client, because only that executes identically on all releases.
     */
    private boolean discardResults(long clientId, long nextNumber) {
        return state.hasFeatureLevel(FeatureLevel.LOGGED_CLIENT_TIMEOUTS)
                ? submitWrite(clientId, nextNumber - 1, nextNumber)
                : submitWrite(clientId, LAST_REQUEST_NUMBER, LAST_REQUEST_NUMBER);
    }

    /** Discards the results below {@code lowestPendingNumber}. If {@code number} is not below it, also unregisters the client. */
    private boolean submitWrite(long clientId, long number, long lowestPendingNumber) {
        return log.submit(LogEntry.newBuilder()
                .setWrite(Write.newBuilder()
                        .setClientId(clientId)
                        .setRequestNumber(number)
                        .setLowestPendingNumber(lowestPendingNumber)
                        .setCommand(Command.newBuilder().setUnregisterClient(Empty.getDefaultInstance()))));
    }

    private void discardIdleResults() {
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
        nextNumbersByClientId =
                isMemoryShort() ? state.clients.findClientsWithResults(MIN_RESULT_BYTES) : Long2LongMaps.EMPTY_MAP;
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

    /** At its own limit the client table would evict whole clients, also those without results. */
    private boolean isMemoryShort() {
        long resultBytes = state.clients.getResultBytes();
        return resultBytes > state.settings.getMaxCachedResultBytes() / 2
                || !context.checkCapacity(resultBytes, false).hasCapacity();
    }
}

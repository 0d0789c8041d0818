package io.viewstamp.statemachine.clients;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.HeapSizes;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.format.ClientState;
import io.viewstamp.statemachine.format.Settings;
import io.viewstamp.statemachine.format.SnapshotHeader;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.Iterator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Executes each numbered request of a client once and in order, and keeps its result for retries. */
public final class ClientTable {
    /** {@link #freeBytes} keeps this many clients registered. */
    private static final int MIN_CLIENT_COUNT = 256;

    /** A client with no more results than this keeps them for longer when memory is short. */
    public static final int MAX_SMALL_RESULT_BYTES = 1024;

    /** The least recently active client first. */
    private final Long2ObjectLinkedOpenHashMap<ClientEntry> clients = new Long2ObjectLinkedOpenHashMap<>();

    private long resultBytes;

    /** Adds a client. {@code clientId} is in one log entry only, so no delayed registration can re-create an evicted client. */
    public void register(long clientId, Settings settings) {
        clients.put(clientId, new ClientEntry());
        if (clients.size() > settings.getMaxClientCount()) {
            unregister(clients.firstLongKey());
        }
    }

    public int getClientCount() {
        return clients.size();
    }

    public long getResultBytes() {
        return resultBytes;
    }

    /** Returns the next request number of each client whose results exceed {@code minBytes}, by client id. */
    public Long2LongMap findClientsWithResults(long minBytes) {
        Long2LongMap nextNumbers = new Long2LongLinkedOpenHashMap();
        clients.long2ObjectEntrySet().fastForEach(entry -> {
            if (entry.getValue().getResultBytes() > minBytes) {
                nextNumbers.put(entry.getLongKey(), entry.getValue().nextRequestNumber);
            }
        });
        return nextNumbers;
    }

    public long estimateHeapBytes() {
        return (long) clients.size() * HeapSizes.CLIENT_BYTES + resultBytes;
    }

    /** Returns the ids of all clients, the least recently active first. */
    public LongIterator iterateClientIds() {
        return clients.keySet().iterator();
    }

    public long getResultBytes(long clientId) {
        return clients.get(clientId).getResultBytes();
    }

    /** Frees up to about {@code bytes} of the large results of the {@link #MIN_CLIENT_COUNT} least recently active clients. Returns the freed size. */
    public long freeLargeResults(long bytes) {
        long initialBytes = resultBytes;
        Iterator<ClientEntry> iterator = clients.values().iterator();
        for (int count = 0;
                count < MIN_CLIENT_COUNT && initialBytes - resultBytes < bytes && iterator.hasNext();
                count++) {
            ClientEntry client = iterator.next();
            while (initialBytes - resultBytes < bytes && client.getResultBytes() > MAX_SMALL_RESULT_BYTES) {
                discardFirstResult(client);
            }
        }
        return initialBytes - resultBytes;
    }

    /** Frees up to about {@code bytes} of registrations and results, beginning with the least recently active client. */
    public void freeBytes(long bytes) {
        long targetBytes = estimateHeapBytes() - bytes;
        while (estimateHeapBytes() > targetBytes && clients.size() > MIN_CLIENT_COUNT) {
            unregister(clients.firstLongKey());
        }
        for (Iterator<ClientEntry> iterator = clients.values().iterator();
                estimateHeapBytes() > targetBytes && iterator.hasNext(); ) {
            ClientEntry client = iterator.next();
            while (estimateHeapBytes() > targetBytes && client.getResultBytes() > 0) {
                discardFirstResult(client);
            }
        }
    }

    public boolean hasClient(long clientId) {
        return clients.containsKey(clientId);
    }

    public long getTimeoutMillis(long clientId) {
        ClientEntry client = clients.get(clientId);
        return client == null ? 0 : client.timeoutMillis;
    }

    public void extendTimeout(long clientId, long timeoutMillis) {
        ClientEntry client = timeoutMillis == 0 ? null : clients.get(clientId);
        if (client != null) {
            client.timeoutMillis = Math.max(client.timeoutMillis, timeoutMillis);
        }
    }

    public void unregister(long clientId) {
        ClientEntry client = clients.remove(clientId);
        if (client != null) {
            resultBytes -= client.getResultBytes();
        }
    }

    /**
     * Returns the first result of a repeated request, or null if the request is to be executed now.
     *
     * @throws RequestException if it must not execute and has no result
     */
    public @Nullable Response findResult(long clientId, long number, long lowestPendingNumber) {
        ClientEntry client = clients.getAndMoveToLast(clientId);
        if (client == null) {
            throw new RequestException(FailureCode.CLIENT_EVICTED, "client_id=" + clientId + " is not registered");
        }
        // Only ResultEvictor logs a lower number. The client has not abandoned those requests, so it must get
        // CLIENT_EVICTED.
        if (number >= lowestPendingNumber) {
            client.lowestPendingNumber = Math.max(client.lowestPendingNumber, lowestPendingNumber);
        }
        while (client.getResultBytes() > 0 && client.getFirstResultNumber() < lowestPendingNumber) {
            discardFirstResult(client);
        }
        client.nextRequestNumber = Math.max(client.nextRequestNumber, client.lowestPendingNumber);

        if (number == client.nextRequestNumber) {
            return null;
        } else if (number > client.nextRequestNumber) {
            throw new RequestException(
                    FailureCode.OUT_OF_ORDER,
                    "request_number=" + number + " precedes the execution of " + client.nextRequestNumber);
        } else if (number < client.lowestPendingNumber) {
            throw new RequestException(
                    FailureCode.OUTCOME_UNKNOWN,
                    "request_number=" + number + " is below lowest_pending_number=" + client.lowestPendingNumber);
        } else if (number < client.getFirstResultNumber()) {
            throw new RequestException(
                    FailureCode.CLIENT_EVICTED, "the result of request_number=" + number + " was evicted");
        }
        return client.getResult(number);
    }

    /** Stores the result of the request for which {@link #findResult} just returned null. */
    public void addResult(long clientId, Response result, Settings settings) {
        ClientEntry client = clients.get(clientId);
        if (client == null) {
            // The request unregistered its own client.
            return;
        }
        resultBytes += client.addResult(result);
        evictResults(client, settings);
    }

    /** As {@link #addResult}, for a {@code KeyWriteResponse}. */
    public void addKeyWriteResult(long clientId, long revision, boolean isConditional, Settings settings) {
        ClientEntry client = clients.get(clientId);
        resultBytes += client.addKeyWriteResult(revision, isConditional);
        evictResults(client, settings);
    }

    private void evictResults(ClientEntry client, Settings settings) {
        long maxBytes = settings.getMaxCachedResultBytes();
        // A client with large results loses its own before it can displace other clients.
        while (resultBytes > maxBytes) {
            if (client.getResultBytes() > maxBytes / 4) {
                discardFirstResult(client);
            } else {
                unregister(clients.firstLongKey());
            }
        }
    }

    private void discardFirstResult(ClientEntry client) {
        resultBytes -= client.removeFirstResult();
    }

    public void captureState(SnapshotHeader.Builder header) {
        clients.forEach((id, client) -> header.addClients(ClientState.newBuilder()
                .setId(id)
                .setTimeoutMillis(client.timeoutMillis)
                .setLowestPendingNumber(client.lowestPendingNumber)
                .setNextRequestNumber(client.nextRequestNumber)
                .addAllResults(LongStream.range(client.getFirstResultNumber(), client.nextRequestNumber)
                        .mapToObj(client::getEncodedResult)
                        .toList())));
    }

    public void restoreState(SnapshotHeader header) {
        for (ClientState state : header.getClientsList()) {
            ClientEntry client = new ClientEntry();
            client.timeoutMillis = state.getTimeoutMillis();
            client.lowestPendingNumber = state.getLowestPendingNumber();
            client.nextRequestNumber = state.getNextRequestNumber() - state.getResultsCount();
            state.getResultsList().forEach(result -> resultBytes += client.addEncodedResult(result));
            clients.put(state.getId(), client);
        }
    }
}

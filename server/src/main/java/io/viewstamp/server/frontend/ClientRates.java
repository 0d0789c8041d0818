package io.viewstamp.server.frontend;

import io.viewstamp.protocol.ClientRate;
import io.viewstamp.server.transport.Loop;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Finds the client connections with the most requests in each window. Used on the control loop only. */
public final class ClientRates {
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int MAX_CLIENT_COUNT = 10;

    private record Sample(ClientConnection client, long requestCount) {}

    private final Loop loop;
    private final Supplier<List<ClientConnection>> clients;
    private List<ClientRate> busiestClients = List.of();

    public ClientRates(Loop loop, Supplier<List<ClientConnection>> clients) {
        this.loop = loop;
        this.clients = clients;
    }

    public void startWindow() {
        long startNanos = loop.getNanoTime();
        loop.schedule(WINDOW_NANOS, () -> finishWindow(loop.getNanoTime() - startNanos));
    }

    public List<ClientRate> getBusiestClients() {
        return busiestClients;
    }

    private void finishWindow(long elapsedNanos) {
        busiestClients = clients.get().stream()
                .map(client -> new Sample(client, client.pollRequestCount()))
                .sorted(Comparator.comparingLong(Sample::requestCount).reversed())
                .limit(MAX_CLIENT_COUNT)
                .map(sample -> sample.client().describeRate(Math.round(sample.requestCount() * 1e9 / elapsedNanos)))
                .filter(rate -> rate.getRequestsPerSecond() > 0)
                .toList();
        startWindow();
    }
}

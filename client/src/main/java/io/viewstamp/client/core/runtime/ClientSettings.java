package io.viewstamp.client.core.runtime;

import io.viewstamp.protocol.HostAndPort;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * The validated settings of one client.
 *
 * @param accessToken supplies the token of each new connection, or an empty string
 * @param clusterId 0 to pin the first id that a node reports
 */
public record ClientSettings(
        List<String> endpoints,
        Duration timeout,
        double driftMarginFraction,
        int maxPendingCalls,
        boolean standbyConnections,
        boolean isolateNamespaces,
        long clusterId,
        UnaryOperator<String> addressTranslator,
        Supplier<String> accessToken,
        boolean isGateway) {
    public ClientSettings {
        if (endpoints.isEmpty()) {
            throw new IllegalArgumentException("endpoints is empty; expected at least one HOST:PORT");
        }
        endpoints.forEach(HostAndPort::parse);
        Durations.toPositiveNanos("timeout", timeout);
        if (!(driftMarginFraction >= 0 && driftMarginFraction <= 0.5)) {
            throw new IllegalArgumentException("driftMarginFraction=" + driftMarginFraction + " is outside 0 to 0.5");
        }
        if (maxPendingCalls < 1) {
            throw new IllegalArgumentException("maxPendingCalls=" + maxPendingCalls + " is not positive");
        }
    }
}

package io.viewstamp.monitoring;

import io.viewstamp.security.NodeSecurity;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a {@link MonitoringServer}.
 *
 * @param nodeAddress the HOST:PORT at which this process reaches its node as a client
 * @param port 0 selects a free port
 * @param security null for connections without TLS and authentication; the caller closes it
 */
public record MonitoringOptions(
        String nodeName,
        String nodeAddress,
        String host,
        int port,
        @Nullable NodeSecurity security) {}

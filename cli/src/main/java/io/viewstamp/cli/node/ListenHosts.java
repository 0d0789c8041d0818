package io.viewstamp.cli.node;

import io.netty.util.NetUtil;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.protocol.HostAndPort;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/** Resolves the host of each listener once, so that the checks and the socket use the same IP address. */
final class ListenHosts {
    private static final Duration DNS_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

    private final Map<String, InetAddress> addressesByHost = new HashMap<>();

    /** Waits for a name that does not resolve, because DNS can start later than the node. */
    InetAddress resolveHost(String optionName, HostAndPort address) {
        return addressesByHost.computeIfAbsent(address.host(), _ -> selectAddress(optionName, address));
    }

    /** Returns {@code address} with an IP address as its host. */
    HostAndPort resolveAddress(String optionName, HostAndPort address) {
        return isIpLiteral(address.host())
                ? address
                : new HostAndPort(resolveHost(optionName, address).getHostAddress(), address.port());
    }

    /** Debian and Ubuntu map a machine's own name to 127.0.1.1. */
    private static InetAddress selectAddress(String optionName, HostAndPort address) {
        List<InetAddress> candidates = waitForAddresses(optionName, address);
        InetAddress selected = candidates.stream()
                .filter(candidate -> !candidate.isLoopbackAddress())
                .findFirst()
                .orElse(candidates.getFirst());
        if (selected.isLoopbackAddress()
                && !isIpLiteral(address.host())
                && !address.host().equalsIgnoreCase("localhost")) {
            LoggerFactory.getLogger(ListenHosts.class)
                    .warn(
                            "{} {} resolves to the loopback address {}, which no other machine can reach; correct"
                                    + " /etc/hosts, or listen on an IP address",
                            optionName,
                            address,
                            selected.getHostAddress());
        }
        return selected;
    }

    private static List<InetAddress> waitForAddresses(String optionName, HostAndPort address) {
        String problem = optionName + " " + address + " does not resolve to an IP address";
        long startNanos = System.nanoTime();
        for (int attempt = 1; ; attempt++) {
            try {
                return List.of(InetAddress.getAllByName(address.host()));
            } catch (UnknownHostException e) {
                if (System.nanoTime() - startNanos > DNS_TIMEOUT.toNanos()) {
                    throw new CommandException(ExitCode.NEGATIVE, problem);
                }
                if (attempt == 1) {
                    LoggerFactory.getLogger(ListenHosts.class)
                            .warn("{}; retrying for {} s", problem, DNS_TIMEOUT.toSeconds());
                }
                LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
            }
        }
    }

    private static boolean isIpLiteral(String host) {
        return NetUtil.createByteArrayFromIpAddressString(host) != null;
    }
}

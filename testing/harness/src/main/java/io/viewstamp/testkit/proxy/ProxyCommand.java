package io.viewstamp.testkit.proxy;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** An instruction from {@link FaultProxy} to a proxy process. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({@JsonSubTypes.Type(ProxyCommand.Listen.class), @JsonSubTypes.Type(ProxyCommand.SetFault.class)})
sealed interface ProxyCommand {
    /** Forwards a loopback port to a node. Connections that do not come from a peer belong to clientLabel. */
    record Listen(String node, int port, int backendPort, String clientLabel) implements ProxyCommand {}

    /** Overrides earlier faults on the links that it matches. */
    record SetFault(List<String> sources, List<String> destinations, LinkFault fault) implements ProxyCommand {
        boolean matches(String source, String destination) {
            return (sources.contains(source) || sources.contains(FaultProxy.ANY))
                    && (destinations.contains(destination) || destinations.contains(FaultProxy.ANY));
        }
    }
}

package io.viewstamp.etcd;

import io.viewstamp.protocol.ConnectionBudget;
import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.security.AuditLog;
import io.viewstamp.security.NodeSecurity;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of an {@code EtcdServer}.
 *
 * @param nodeName the name of the node in this process
 * @param nodeAddress a HOST:PORT at which that node serves the native protocol
 * @param security null for listeners without TLS and authentication
 */
public record EtcdOptions(
        String nodeName,
        String nodeAddress,
        List<EtcdAddress> listeners,
        EtcdDomain domain,
        int eventLoopCount,
        ResourceBudget bufferBudget,
        ConnectionBudget connectionBudget,
        @Nullable NodeSecurity security,
        AuditLog auditLog) {
    public EtcdOptions {
        listeners = List.copyOf(listeners);
    }
}

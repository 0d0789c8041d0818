package io.viewstamp.etcd;

import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.protocol.NamespaceNames;

/** The address of a listener. Unless {@code namespace} is empty, the listener serves only that namespace. */
public record EtcdAddress(String namespace, HostAndPort address) {
    public EtcdAddress {
        if (!namespace.isEmpty() && !NamespaceNames.isValid(namespace)) {
            throw new IllegalArgumentException("'" + namespace + "' is not a namespace name");
        }
    }

    /** Parses [NAMESPACE=]HOST:PORT, or throws {@link IllegalArgumentException}. */
    public static EtcdAddress parse(String text) {
        int separatorIndex = text.indexOf('=');
        if (separatorIndex >= 0 && text.substring(0, separatorIndex).isBlank()) {
            throw new IllegalArgumentException("address '" + text + "' has no namespace name before '='");
        }
        return new EtcdAddress(
                text.substring(0, Math.max(0, separatorIndex)).strip(),
                HostAndPort.parse(text.substring(separatorIndex + 1).strip()));
    }

    @Override
    public String toString() {
        return namespace.isEmpty() ? address.toString() : namespace + "=" + address;
    }
}

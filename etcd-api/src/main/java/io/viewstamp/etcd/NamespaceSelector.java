package io.viewstamp.etcd;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.viewstamp.protocol.NamespaceNames;
import org.jspecify.annotations.Nullable;

/** Chooses a call's namespace from its listener, its metadata and its host name. All that name one must agree. */
final class NamespaceSelector {
    static final Metadata.Key<String> NAMESPACE_HEADER =
            Metadata.Key.of("viewstamp-namespace", Metadata.ASCII_STRING_MARSHALLER);

    private final String listenerNamespace;
    private final String hostSuffix;

    NamespaceSelector(String listenerNamespace, String domain) {
        this.listenerNamespace = listenerNamespace;
        this.hostSuffix = domain.isEmpty() ? "" : "." + domain;
    }

    String selectNamespace(@Nullable String authority, Metadata headers) {
        return selectNamespace(listenerNamespace, authority, headers);
    }

    private String selectNamespace(String dedicatedNamespace, @Nullable String authority, Metadata headers) {
        String selected = dedicatedNamespace;
        Iterable<String> headerValues = headers.getAll(NAMESPACE_HEADER);
        if (headerValues != null) {
            for (String name : headerValues) {
                selected = mergeSelection(selected, name, "header " + NAMESPACE_HEADER.name());
            }
        }
        String hostNamespace = findHostNamespace(authority);
        if (hostNamespace != null) {
            selected = mergeSelection(selected, hostNamespace, "the host name");
        }
        return selected.isEmpty() ? NamespaceNames.DEFAULT : selected;
    }

    /** Returns NAME if {@code authority} is NAME.domain with an optional port. */
    @Nullable
    String findHostNamespace(@Nullable String authority) {
        if (hostSuffix.isEmpty() || authority == null) {
            return null;
        }
        int portIndex = authority.lastIndexOf(':');
        int suffixIndex = (portIndex < 0 ? authority.length() : portIndex) - hostSuffix.length();
        return authority.regionMatches(true, suffixIndex, hostSuffix, 0, hostSuffix.length())
                ? authority.substring(0, suffixIndex)
                : null;
    }

    /** Returns true if a call with {@code headers} to {@code listener}, on any node, selects {@code namespace}. */
    boolean selectsNamespace(EtcdAddress listener, Metadata headers, String namespace) {
        try {
            return selectNamespace(listener.namespace(), listener.address().toString(), headers)
                    .equals(namespace);
        } catch (StatusRuntimeException conflict) {
            return false;
        }
    }

    private static String mergeSelection(String selected, String name, String source) {
        if (!NamespaceNames.isValid(name)) {
            throw Status.INVALID_ARGUMENT
                    .withDescription(source + " selects '" + name + "', which is not a namespace name")
                    .asRuntimeException();
        }
        if (!selected.isEmpty() && !selected.equals(name)) {
            throw Status.INVALID_ARGUMENT
                    .withDescription(source + " selects namespace '" + name
                            + "', but the listener or a header selects '" + selected + "'")
                    .asRuntimeException();
        }
        return name;
    }
}

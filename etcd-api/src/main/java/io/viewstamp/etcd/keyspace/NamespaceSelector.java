package io.viewstamp.etcd.keyspace;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.netty.util.NetUtil;
import io.viewstamp.etcd.EtcdAddress;
import io.viewstamp.etcd.EtcdDomain;
import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.protocol.NamespaceNames;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Chooses a call's namespace from its listener, its metadata and its host name. All that name one must agree. */
public final class NamespaceSelector {
    static final Metadata.Key<String> NAMESPACE_HEADER =
            Metadata.Key.of("viewstamp-namespace", Metadata.ASCII_STRING_MARSHALLER);

    /** A header within this edit distance of {@link #NAMESPACE_HEADER} is taken for a misspelling. */
    private static final int MAX_MISSPELLING_DISTANCE = 4;

    private static final int MAX_CACHED_HEADER_COUNT = 64;

    /** Names of about that length which are no misspelling. Each call of etcd's Go client has one, client-api-version. */
    private final Set<String> distantHeaderNames = ConcurrentHashMap.newKeySet();

    private final String listenerNamespace;
    private final EtcdDomain domain;

    public NamespaceSelector(String listenerNamespace, EtcdDomain domain) {
        this.listenerNamespace = listenerNamespace;
        this.domain = domain;
    }

    public String selectNamespace(@Nullable String authority, Metadata headers) {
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
        for (String name : domain.findNamespaces(authority)) {
            selected = mergeSelection(selected, name, "the host name");
        }
        if (!selected.isEmpty()) {
            return selected;
        }
        domain.checkUnrelated(authority);
        headers.keys().forEach(this::checkUnrelatedHeader);
        return NamespaceNames.DEFAULT;
    }

    private void checkUnrelatedHeader(String name) {
        if ((name.contains("viewstamp") && (name.contains("space") || name.matches(".*[-_.]ns")))
                || isMisspelledHeader(name)) {
            throw Status.INVALID_ARGUMENT
                    .withDescription("the header '" + name + "' selects no namespace; use " + NAMESPACE_HEADER.name())
                    .asRuntimeException();
        }
    }

    private boolean isMisspelledHeader(String name) {
        if (Math.abs(name.length() - NAMESPACE_HEADER.name().length()) > MAX_MISSPELLING_DISTANCE
                || distantHeaderNames.contains(name)) {
            return false;
        }
        boolean isMisspelled = computeEditDistance(name, NAMESPACE_HEADER.name()) <= MAX_MISSPELLING_DISTANCE;
        if (!isMisspelled && distantHeaderNames.size() < MAX_CACHED_HEADER_COUNT) {
            distantHeaderNames.add(name);
        }
        return isMisspelled;
    }

    private static int computeEditDistance(String source, String target) {
        int[] distances = IntStream.rangeClosed(0, target.length()).toArray();
        for (int row = 0; row < source.length(); row++) {
            int diagonal = distances[0]++;
            for (int column = 1; column < distances.length; column++) {
                int substitution = diagonal + (source.charAt(row) == target.charAt(column - 1) ? 0 : 1);
                diagonal = distances[column];
                distances[column] = Math.min(substitution, 1 + Math.min(diagonal, distances[column - 1]));
            }
        }
        return distances[target.length()];
    }

    /** Returns the HOST:PORT under which a caller with {@code authority} reaches the same namespace on this node. */
    public String getCalledAddress(@Nullable String authority, InetSocketAddress localAddress) {
        List<String> names = domain.findNamespaces(authority);
        if (authority == null || names.isEmpty()) {
            return NetUtil.toSocketAddressString(localAddress);
        }
        return HostAndPort.isValid(authority)
                ? authority
                : domain.getHostName(names.getFirst()) + ":" + localAddress.getPort();
    }

    /** Returns true if a call with {@code headers} to {@code listener}, on any node, selects {@code namespace}. */
    public boolean selectsNamespace(EtcdAddress listener, Metadata headers, String namespace) {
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
                    .withDescription(
                            source + " selects namespace '" + name + "', but another selector names '" + selected + "'")
                    .asRuntimeException();
        }
        return name;
    }
}

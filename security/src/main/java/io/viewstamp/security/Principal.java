package io.viewstamp.security;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated caller.
 *
 * @param rights by namespace name or {@link #ALL_NAMESPACES}
 */
public record Principal(String name, Map<String, Right> rights) {
    /** Covers every namespace, the catalog and the cluster itself. */
    public static final String ALL_NAMESPACES = "*";

    /** A node, or any caller of a listener without TLS. */
    public static final Principal UNRESTRICTED = new Principal("unrestricted", Map.of(ALL_NAMESPACES, Right.ADMIN));

    public Principal {
        rights = Map.copyOf(rights);
    }

    /** Returns true for a node, and for every client of a cluster without TLS. A client of the same name is not this instance. */
    @SuppressWarnings("ReferenceEquality")
    public boolean isUnrestricted() {
        return this == UNRESTRICTED;
    }

    public boolean hasRight(String namespace, Right required) {
        return includes(rights.get(namespace), required) || includes(rights.get(ALL_NAMESPACES), required);
    }

    /** Returns this principal with only the rights that {@code other} has too. */
    public Principal intersectRights(Principal other) {
        Map<String, Right> common = new HashMap<>();
        for (Right right : Right.values()) {
            Stream.concat(rights.keySet().stream(), other.rights.keySet().stream())
                    .filter(namespace -> hasRight(namespace, right) && other.hasRight(namespace, right))
                    .forEach(namespace -> common.put(namespace, right));
        }
        return new Principal(name, common);
    }

    private static boolean includes(@Nullable Right granted, Right required) {
        return granted != null && granted.includes(required);
    }
}

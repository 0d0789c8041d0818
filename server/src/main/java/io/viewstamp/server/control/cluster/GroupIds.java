package io.viewstamp.server.control.cluster;

import io.viewstamp.server.api.ControlPlane;
import java.util.random.RandomGenerator;

/**
 * The layout of group ids. Each catalog has a generation, which a forced recovery increases, and allocates namespace
 * ids from a range of its own. So no id is reused, and later groups have higher ids, even if a catalog is lost.
 */
public final class GroupIds {
    private static final int CATALOG_RANDOM_BITS = 48;
    private static final int NAMESPACE_COUNTER_BITS = 40;

    private GroupIds() {}

    /** Returns the id of one candidate for the catalog of {@code generation}. */
    public static long createCatalogId(int generation, RandomGenerator random) {
        return ControlPlane.CATALOG_GROUP_FLAG
                | ((long) generation << CATALOG_RANDOM_BITS)
                | random.nextLong(1L << CATALOG_RANDOM_BITS);
    }

    public static int getGeneration(long catalogId) {
        return (int) ((catalogId & ~ControlPlane.CATALOG_GROUP_FLAG) >>> CATALOG_RANDOM_BITS);
    }

    public static long getFirstNamespaceId(long catalogId) {
        return ((long) getGeneration(catalogId) << NAMESPACE_COUNTER_BITS) + 1;
    }
}

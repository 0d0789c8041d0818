package io.viewstamp.protocol;

/** Tells the permanent {@code incomplete_reason} of a {@link NamespaceList} from those that end with an outage. */
public final class NamespaceLists {
    /** The nodes of every release send this text. */
    private static final String FILTERED_SUFFIX = " has no read right on some namespaces";

    private NamespaceLists() {}

    public static String describeFiltering(String clientName) {
        return "client " + clientName + FILTERED_SUFFIX;
    }

    /** Returns true if {@code list} omits namespaces that its client may not read. */
    public static boolean isFiltered(NamespaceList list) {
        return list.getIncompleteReason().endsWith(FILTERED_SUFFIX);
    }
}

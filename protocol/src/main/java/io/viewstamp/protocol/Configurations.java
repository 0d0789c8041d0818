package io.viewstamp.protocol;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Validates and merges the settings of a namespace. */
public final class Configurations {
    public static final long MAX_HISTORY_MILLIS = Duration.ofDays(24).toMillis();

    /** A new primary whose state is not loaded assumes this lease, so raising it needs a new feature level. */
    public static final long MAX_READ_LEASE_MILLIS = 2000;

    private static final long MAX_LIMIT = 10_000_000;
    private static final int MAX_CHOSEN_NODE_COUNT = 5;
    private static final int MAX_NAME_LENGTH = 255;

    private Configurations() {}

    /** Returns the reason for which {@code configuration} is invalid, if any. */
    public static Optional<String> findError(NamespaceConfiguration configuration) {
        if (!configuration.getUnknownFields().isEmpty()) {
            return Optional.of("the configuration has the unknown fields "
                    + configuration.getUnknownFields().asMap().keySet());
        }
        if (configuration.getHistoryMillis() < 0 || configuration.getHistoryMillis() > MAX_HISTORY_MILLIS) {
            return Optional.of("history_millis=" + configuration.getHistoryMillis() + " is outside [0, "
                    + MAX_HISTORY_MILLIS + "]");
        }
        if (configuration.getReadLeaseMillis() < 0 || configuration.getReadLeaseMillis() > MAX_READ_LEASE_MILLIS) {
            return Optional.of("read_lease_millis=" + configuration.getReadLeaseMillis() + " is outside [0, "
                    + MAX_READ_LEASE_MILLIS + "]");
        }
        for (Map.Entry<String, Long> limit : getLimitsByName(configuration).entrySet()) {
            if (limit.getValue() < 0 || limit.getValue() > MAX_LIMIT) {
                return Optional.of(limit.getKey() + "=" + limit.getValue() + " is outside [0, " + MAX_LIMIT + "]");
            }
        }
        if (configuration.getPrimaryZone().length() > MAX_NAME_LENGTH) {
            return Optional.of("primary_zone has more than " + MAX_NAME_LENGTH + " characters");
        }
        List<String> nodes = configuration.getChosenNodes().getNamesList();
        if (nodes.size() > MAX_CHOSEN_NODE_COUNT || nodes.stream().anyMatch(node -> node.length() > MAX_NAME_LENGTH)) {
            return Optional.of("chosen_nodes has more than " + MAX_CHOSEN_NODE_COUNT + " names, or one with more than "
                    + MAX_NAME_LENGTH + " characters");
        }
        return Labels.findError(configuration.getRequiredLabels().getNamesList());
    }

    /** Returns the limits on rates and clients. A value of 0 is no limit. */
    public static Map<String, Long> getLimitsByName(NamespaceConfiguration configuration) {
        Map<String, Long> limits = new LinkedHashMap<>();
        limits.put("writes_per_second", configuration.getWritesPerSecond());
        limits.put("reads_per_second", configuration.getReadsPerSecond());
        limits.put("watches_per_client", configuration.getWatchesPerClient());
        limits.put("sessions_per_client", configuration.getSessionsPerClient());
        return limits;
    }

    /** Returns {@code current} with the fields that are present in {@code change}. */
    public static NamespaceConfiguration applyChange(NamespaceConfiguration current, NamespaceConfiguration change) {
        NamespaceConfiguration.Builder merged = current.toBuilder();
        // A merge would append to the lists.
        if (change.hasRequiredLabels()) {
            merged.clearRequiredLabels();
        }
        if (change.hasChosenNodes()) {
            merged.clearChosenNodes();
        }
        return merged.mergeFrom(change).build();
    }

    public static boolean isEmpty(NamespaceConfiguration configuration) {
        return configuration.getSerializedSize() == 0;
    }

    public static NamespaceConfiguration.Names toNames(List<String> names) {
        return NamespaceConfiguration.Names.newBuilder().addAllNames(names).build();
    }
}

package io.viewstamp.cli.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.Durations;
import io.viewstamp.cli.command.Parsers;
import io.viewstamp.cli.command.Table;
import io.viewstamp.protocol.Configurations;
import io.viewstamp.protocol.LockWaits;
import io.viewstamp.protocol.NamespaceConfiguration;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The options of a namespace's settings, and their output. */
final class ConfigurationOptions {
    static final class HistoryConverter implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            return Durations.parseInRange(text, Duration.ZERO, Duration.ofMillis(Configurations.MAX_HISTORY_MILLIS));
        }
    }

    static final class ReadLeaseConverter implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            return Durations.parseInRange(text, Duration.ZERO, Duration.ofMillis(Configurations.MAX_READ_LEASE_MILLIS));
        }
    }

    @Option(
            names = "--history",
            paramLabel = "DURATION",
            converter = HistoryConverter.class,
            description =
                    "Keep the history at least this long, within the nodes' memory for history. 0 restores the default.")
    @Nullable
    Duration history;

    @Option(
            names = "--read-lease",
            paramLabel = "DURATION",
            converter = ReadLeaseConverter.class,
            description = "Let the primary answer reads alone for this long after a confirmation, such as 40ms. Each"
                    + " failover takes that much longer, and a frozen clock can cause a stale read. 0, the default,"
                    + " turns it off.")
    @Nullable
    Duration readLease;

    @Option(
            names = "--require-label",
            split = ",",
            paramLabel = "KEY=VALUE",
            description =
                    "Only nodes with all these labels get replicas. Replaces the earlier labels; '' removes them.")
    @Nullable
    List<String> requiredLabels;

    @Option(
            names = "--primary-zone",
            paramLabel = "ZONE",
            description = "The preferred zone of the primary; '' for any.")
    @Nullable
    String primaryZone;

    /** Returns the settings of the options that were given. */
    NamespaceConfiguration toChange() {
        NamespaceConfiguration.Builder change = NamespaceConfiguration.newBuilder();
        if (history != null) {
            change.setHistoryMillis(history.toMillis());
        }
        if (readLease != null) {
            change.setReadLeaseMillis(readLease.toMillis());
        }
        if (requiredLabels != null) {
            change.setRequiredLabels(Configurations.toNames(Parsers.parseLabels("--require-label", requiredLabels)));
        }
        if (primaryZone != null) {
            change.setPrimaryZone(primaryZone.strip());
        }
        return requireValid(change.build());
    }

    static NamespaceConfiguration requireValid(NamespaceConfiguration change) {
        Configurations.findError(change).ifPresent(error -> {
            throw CommandException.ofUsage(error);
        });
        return change;
    }

    static Table formatTable(NamespaceConfiguration configuration) {
        Table table = new Table("SETTING", "VALUE");
        long historyMillis = configuration.getHistoryMillis();
        table.addRow("history", historyMillis == 0 ? "default" : LockWaits.formatDuration(historyMillis));
        long leaseMillis = configuration.getReadLeaseMillis();
        table.addRow("read lease", leaseMillis == 0 ? "off" : leaseMillis + "ms");
        table.addRow("required labels", formatNames(configuration.getRequiredLabels()));
        table.addRow("primary zone", configuration.getPrimaryZone().isEmpty() ? "any" : configuration.getPrimaryZone());
        table.addRow("chosen nodes", formatNames(configuration.getChosenNodes()));
        LimitOptions.addRows(table, configuration);
        return table;
    }

    private static String formatNames(NamespaceConfiguration.Names names) {
        return names.getNamesCount() == 0 ? "none" : String.join(",", names.getNamesList());
    }

    static void putFields(ObjectNode result, NamespaceConfiguration configuration) {
        LimitOptions.putFields(result, configuration);
        result.put("history_millis", configuration.getHistoryMillis());
        result.put("read_lease_millis", configuration.getReadLeaseMillis());
        result.put("primary_zone", configuration.getPrimaryZone().isEmpty() ? null : configuration.getPrimaryZone());
        configuration.getRequiredLabels().getNamesList().forEach(result.putArray("required_labels")::add);
        configuration.getChosenNodes().getNamesList().forEach(result.putArray("chosen_nodes")::add);
    }
}

package io.viewstamp.cli.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.viewstamp.cli.command.Table;
import io.viewstamp.protocol.Configurations;
import io.viewstamp.protocol.NamespaceConfiguration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a namespace's limits on rates and clients, and their output. */
final class LimitOptions {
    @Option(
            names = "--writes-per-second",
            paramLabel = "N",
            description = "Limit of the writes that store keys, except locks. 0 removes it.")
    @Nullable
    Long writesPerSecond;

    @Option(names = "--reads-per-second", paramLabel = "N", description = "Limit of the reads of keys. 0 removes it.")
    @Nullable
    Long readsPerSecond;

    @Option(
            names = "--watches-per-client",
            paramLabel = "N",
            description = "Limit of a client's open watches and observations. 0 removes it.")
    @Nullable
    Long watchesPerClient;

    @Option(
            names = "--sessions-per-client",
            paramLabel = "N",
            description = "Limit of the sessions and leases that a client opens from now on. 0 removes it.")
    @Nullable
    Long sessionsPerClient;

    /** Returns the limits of the options that were given. */
    NamespaceConfiguration toChange() {
        NamespaceConfiguration.Builder change = NamespaceConfiguration.newBuilder();
        Optional.ofNullable(writesPerSecond).ifPresent(change::setWritesPerSecond);
        Optional.ofNullable(readsPerSecond).ifPresent(change::setReadsPerSecond);
        Optional.ofNullable(watchesPerClient).ifPresent(change::setWatchesPerClient);
        Optional.ofNullable(sessionsPerClient).ifPresent(change::setSessionsPerClient);
        return ConfigurationOptions.requireValid(change.build());
    }

    static void addRows(Table table, NamespaceConfiguration configuration) {
        Configurations.getLimitsByName(configuration)
                .forEach((name, limit) -> table.addRow(name.replace('_', ' '), limit == 0 ? "unlimited" : limit));
    }

    static void putFields(ObjectNode result, NamespaceConfiguration configuration) {
        Configurations.getLimitsByName(configuration).forEach(result::put);
    }
}

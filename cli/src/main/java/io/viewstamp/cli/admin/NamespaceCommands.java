package io.viewstamp.cli.admin;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.command.Table;
import io.viewstamp.cli.command.Text;
import io.viewstamp.client.Admin;
import io.viewstamp.client.LockWait;
import io.viewstamp.client.LockWaitStatus;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.Configurations;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.LockWaits;
import io.viewstamp.protocol.NamespaceConfiguration;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.NamespaceList;
import io.viewstamp.protocol.NamespaceName;
import io.viewstamp.protocol.NamespaceNames;
import io.viewstamp.protocol.RecoveryPreview;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.StatusRequest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "namespace",
        header = "Create, list, move and delete namespaces.",
        description =
                "resize, move, configure --any-nodes, transfer-primary and force-recover address the catalog as \"_catalog\".",
        subcommands = {
            NamespaceCommands.Create.class,
            NamespaceCommands.ListAll.class,
            NamespaceCommands.Delete.class,
            NamespaceCommands.Resize.class,
            NamespaceCommands.Configure.class,
            NamespaceCommands.SetQuota.class,
            NamespaceCommands.SetLockWait.class,
            NamespaceCommands.Move.class,
            NamespaceCommands.TransferPrimary.class,
            NamespaceCommands.ForceRecover.class
        })
public final class NamespaceCommands {
    private static final String CATALOG_NAME = "_catalog";

    abstract static class NamedCommand extends AdminCommand {
        @Parameters(paramLabel = "NAME", description = "The namespace.")
        String name = "";
    }

    @Command(name = "create", header = "Create a namespace.", description = "Exits with 1 if the name is in use.")
    static final class Create extends NamedCommand {
        @Mixin
        ReplicasOption replicas = new ReplicasOption();

        @Option(
                names = "--nodes",
                split = ",",
                paramLabel = "NODE",
                description =
                        "The members, the first primary first. The balancer leaves them there. Default: automatic placement.")
        List<String> nodes = List.of();

        @Option(names = "--quota-bytes", paramLabel = "N", description = "Limit of stored bytes. Default: 256 MiB.")
        long quotaBytes;

        @Mixin
        ConfigurationOptions settings = new ConfigurationOptions();

        @Override
        protected int run(ViewstampClient client) {
            NamespaceConfiguration configuration = settings.toChange();
            if (!nodes.isEmpty() && ChosenNodes.isSupported(client.getAdmin())) {
                configuration = Configurations.applyChange(configuration, ChosenNodes.toChange(nodes));
            } else if (!nodes.isEmpty()) {
                getTerminal().printDiagnostic(ChosenNodes.UNSUPPORTED_NOTE);
            }
            Route route = client.getAdmin()
                    .createNamespace(CreateNamespaceRequest.newBuilder()
                            .setNamespace(name)
                            .setReplicaCount(
                                    replicas.count == ReplicasOption.DEFAULT_COUNT ? nodes.size() : replicas.count)
                            .addAllNodes(nodes)
                            .setQuotaBytes(quotaBytes)
                            .setConfiguration(configuration)
                            .build());
            return reportRoute(
                    "created namespace " + name,
                    route,
                    LockWaitReport.reportWait(client.getAdmin(), name, getTerminal()));
        }
    }

    @Command(name = "list", header = "List the namespaces.")
    static final class ListAll extends AdminCommand {
        @Override
        protected int run(ViewstampClient client) {
            NamespaceList list = listNamespaces(client.getAdmin());
            if (!list.getIncompleteReason().isEmpty()) {
                getTerminal().printDiagnostic("the list may be incomplete: " + list.getIncompleteReason());
            }
            List<Route> routes = list.getNamespacesList();
            Table table = new Table("NAMESPACE", "GROUP", "EPOCH", "PRIMARY", "MEMBERS");
            for (Route route : routes) {
                table.addRow(
                        route.getNamespace(),
                        route.getGroupId(),
                        route.getEpoch(),
                        route.getPrimary(),
                        formatMembers(route));
            }
            printResult(table, result -> {
                ArrayNode namespaces = result.putArray("namespaces");
                routes.forEach(route -> putRoute(namespaces.addObject(), route));
            });
            return ExitCode.SUCCESS;
        }
    }

    @Command(
            name = "delete",
            header = "Delete a namespace and all its data.",
            description =
                    "Returns once its grants and ephemeral keys have expired and the name is free. A key with a TTL above 5m"
                            + " needs --lock-wait. The default timeout is 6m.")
    static final class Delete extends NamedCommand {
        @Mixin
        Confirmation confirmation = new Confirmation();

        @Mixin
        LockWaitOption lockWait = new LockWaitOption();

        @Override
        protected int run(ViewstampClient client) {
            confirmation.require(getTerminal(), "This permanently deletes namespace " + name + " and all its keys.");
            Optional<LockWaitStatus> wait = getLongTimeoutAdmin(
                            client,
                            Duration.ofMillis(Limits.MAX_DELETION_WAIT_MILLIS).plusMinutes(1))
                    .deleteNamespace(name, lockWait.toLockWait(confirmation.confirmed));
            wait.ifPresent(found -> getTerminal()
                    .printDiagnostic(
                            "the next namespace of this name " + found.description() + ", once that namespace exists"));
            String message = "deleted namespace " + name;
            printResult(
                    Text.escapeControls(message),
                    result -> LockWaitReport.putWait(result.put("message", message), wait));
            return ExitCode.SUCCESS;
        }
    }

    @Command(name = "resize", header = "Change the number of replicas.", description = AdminCommand.LONG_TIMEOUT_NOTE)
    static final class Resize extends NamedCommand {
        @Option(names = "--replicas", required = true, paramLabel = "3|5", converter = ReplicasOption.Converter.class)
        int replicaCount;

        @Override
        protected int run(ViewstampClient client) {
            getLongTimeoutAdmin(client).resizeNamespace(name, replicaCount);
            return reportDone("namespace " + name + " has " + replicaCount + " replicas");
        }
    }

    @Command(
            name = "move",
            header = "Move the replicas to the given nodes.",
            description = "The balancer leaves them there until: namespace configure NAME --any-nodes. "
                    + AdminCommand.LONG_TIMEOUT_NOTE)
    static final class Move extends NamedCommand {
        @Option(names = "--to", required = true, split = ",", paramLabel = "NODE", description = "All new members.")
        List<String> nodes = List.of();

        @Override
        protected int run(ViewstampClient client) {
            if (nodes.isEmpty()) {
                throw CommandException.ofUsage("--to needs 3 or 5 nodes");
            }
            if (!ChosenNodes.moveNamespace(getLongTimeoutAdmin(client), name, nodes)) {
                getTerminal().printDiagnostic(ChosenNodes.UNSUPPORTED_NOTE);
            }
            return reportDone("namespace " + name + " is on " + String.join(",", nodes));
        }
    }

    @Command(
            name = "configure",
            header = "Change or show the settings of a namespace.",
            description = "Changes the settings whose options are given, and prints all.")
    static final class Configure extends NamedCommand {
        @Mixin
        ConfigurationOptions settings = new ConfigurationOptions();

        @Option(
                names = "--any-nodes",
                description = "Let the balancer move it from the nodes of 'create --nodes' or 'move'.")
        boolean allowsAnyNodes;

        @Override
        protected int run(ViewstampClient client) {
            NamespaceConfiguration change = settings.toChange();
            if (allowsAnyNodes && name.equals(CATALOG_NAME) && Configurations.isEmpty(change)) {
                // Only nodes can write to the catalog.
                ChosenNodes.moveNamespace(client.getAdmin(), name, List.of());
                return reportDone("namespace " + name + " has no chosen nodes");
            }
            if (allowsAnyNodes) {
                change = Configurations.applyChange(change, ChosenNodes.toChange(List.of()));
            }
            if (!Configurations.isEmpty(change)) {
                client.getAdmin().configureNamespace(name, change);
            }
            NamespaceConfiguration current = client.getNamespace(name).getInfo().getConfiguration();
            if (change.getRequiredLabels().getNamesCount() > 0) {
                warnOfMissingLabels(
                        client.getAdmin(), change.getRequiredLabels().getNamesList());
            }
            printResult(
                    ConfigurationOptions.formatTable(current),
                    result -> ConfigurationOptions.putFields(result.put("namespace", name), current));
            return ExitCode.SUCCESS;
        }

        /** A mistyped label would otherwise stop the namespace's repairs unnoticed. */
        private void warnOfMissingLabels(Admin admin, List<String> labels) {
            int replicaCount = admin.getStatus(
                            StatusRequest.newBuilder().setNamespace(name).build())
                    .getNamespaces(0)
                    .getMembersCount();
            int nodeCount = KnownNodes.listAliveWithLabels(admin, labels).size();
            if (nodeCount < replicaCount) {
                getTerminal()
                        .printDiagnostic("only " + nodeCount + " live nodes have the labels " + labels
                                + ", but namespace " + name + " has " + replicaCount
                                + " replicas; no other node will replace a failed one");
            }
        }
    }

    @Command(
            name = "set-quota",
            header = "Change or show the limits of a namespace.",
            description =
                    "Changes the limits whose options are given, and prints all. No limit ends a session or a watch.")
    static final class SetQuota extends NamedCommand {
        @Option(
                names = "--quota-bytes",
                paramLabel = "N",
                description =
                        "Limit of stored bytes, at least 1. A lower one deletes nothing, and refuses further growth.")
        @Nullable
        Long quotaBytes;

        @Mixin
        LimitOptions limits = new LimitOptions();

        @Override
        protected int run(ViewstampClient client) {
            NamespaceConfiguration change = limits.toChange();
            if (quotaBytes != null && quotaBytes < 1) {
                throw CommandException.ofUsage("quota_bytes=" + quotaBytes + " is below 1");
            }
            // A cluster that is not fully upgraded refuses this change, and then nothing else has changed.
            if (!Configurations.isEmpty(change)) {
                client.getAdmin().configureNamespace(name, change);
            }
            if (quotaBytes != null) {
                client.getAdmin().setQuota(name, quotaBytes);
            }
            NamespaceInfo info = client.getNamespace(name).getInfo();
            Table table = new Table("LIMIT", "VALUE");
            table.addRow("quota bytes", info.getQuotaBytes());
            LimitOptions.addRows(table, info.getConfiguration());
            printResult(
                    table,
                    result -> LimitOptions.putFields(
                            result.put(
                                            "message",
                                            "namespace " + name + " has a quota of " + info.getQuotaBytes() + " bytes")
                                    .put("namespace", name)
                                    .put("quota_bytes", info.getQuotaBytes()),
                            info.getConfiguration()));
            return ExitCode.SUCCESS;
        }
    }

    @Command(
            name = "set-lock-wait",
            header = "State how long earlier lock holders can still act.",
            description =
                    "After a restore, a forced recovery or the deletion of a lost namespace, leases and leased keys"
                            + " are refused until this wait has passed. It counts from now, and replaces a running wait.")
    static final class SetLockWait extends AdminCommand {
        @Parameters(index = "0", paramLabel = "NAME", description = "The namespace.")
        String name = "";

        @Parameters(
                index = "1",
                paramLabel = "DURATION",
                converter = LockWaitOption.Converter.class,
                description = "The longest TTL of any client's lock, or 0 if all earlier holders have stopped.")
        Duration duration = Duration.ZERO;

        @Option(
                names = {"-y", "--yes"},
                description = LockWaitOption.OVERRIDE_DESCRIPTION)
        boolean overridesKnownTtl;

        @Override
        protected int run(ViewstampClient client) {
            if (!client.getAdmin().setLockWait(name, new LockWait(duration, overridesKnownTtl))) {
                return reportDone("namespace " + name + " waits for no earlier locks; nothing was changed");
            }
            return reportDone("namespace " + name + " accepts leases and leased keys "
                    + (duration.isZero() ? "now" : "after " + LockWaits.formatDuration(duration.toMillis())));
        }
    }

    @Command(name = "transfer-primary", header = "Make another member the primary.")
    static final class TransferPrimary extends NamedCommand {
        @Option(names = "--to", required = true, paramLabel = "NODE", description = "A member of the namespace.")
        String node = "";

        @Override
        protected int run(ViewstampClient client) {
            client.getAdmin().transferPrimary(name, node);
            return reportDone(node + " is the primary of namespace " + name);
        }
    }

    @Command(
            name = "force-recover",
            header = "Continue a namespace that has permanently lost its majority.",
            description = "Creates a new group from a surviving replica. Acknowledged writes may be lost, and all"
                    + " sessions and grants end. " + AdminCommand.LONG_TIMEOUT_NOTE)
    static final class ForceRecover extends NamedCommand {
        @Mixin
        Confirmation confirmation = new Confirmation();

        @Mixin
        UncommittedEntries uncommitted = new UncommittedEntries();

        @Mixin
        LockWaitOption lockWait = new LockWaitOption();

        @Override
        protected int run(ViewstampClient client) {
            if (uncommitted.isDropRequested && uncommitted.isKeepRequested) {
                throw CommandException.ofUsage("--keep-uncommitted and --drop-uncommitted exclude each other");
            }
            Admin admin = getLongTimeoutAdmin(client);
            String warning = "Forced recovery of namespace " + name
                    + " may lose acknowledged writes, and ends all its sessions.";
            AdminRequest.Builder request = AdminRequest.newBuilder()
                    .setForceRecovery(NamespaceName.newBuilder().setNamespace(name));
            boolean isCatalog = !NamespaceNames.isValid(name);
            if (!isCatalog) {
                Optional.ofNullable(lockWait.toLockWait(confirmation.confirmed))
                        .ifPresent(stated -> request.setLockWait(stated.toStatement()));
                RecoveryPreview preview = UncommittedEntries.fetchPreview(admin, name);
                if (uncommitted.isDryRun) {
                    printResult(
                            String.join("\n", UncommittedEntries.describePreview(preview)),
                            result -> UncommittedEntries.putPreview(result, preview));
                    return ExitCode.SUCCESS;
                }
                request.setRecoveryChoice(uncommitted.confirmChoice(getTerminal(), confirmation, warning, preview));
            } else if (uncommitted.isDryRun || uncommitted.isDropRequested) {
                throw CommandException.ofUsage(
                        "--dry-run and --drop-uncommitted need a namespace with keys, not " + name);
            } else {
                confirmation.require(getTerminal(), warning);
            }
            Route route = admin.call(request).getRoute();
            getTerminal().printDiagnostic("acknowledged writes that only the lost replicas held are lost");
            Optional<LockWaitStatus> wait =
                    isCatalog ? Optional.empty() : LockWaitReport.reportWait(client.getAdmin(), name, getTerminal());
            if (!isCatalog && isEmpty(client)) {
                getTerminal()
                        .printDiagnostic("no key has survived; to use a backup, delete the namespace and restore it."
                                + " A continuous backup needs --at-revision; restore names the revision");
                return reportRoute("replaced namespace " + name + " with an empty one", route, wait);
            }
            return reportRoute("recovered namespace " + name, route, wait);
        }

        /** The recovery has succeeded, so a failure of this read must not change the exit code. */
        private boolean isEmpty(ViewstampClient client) {
            try {
                return client.getNamespace(name).getInfo().getKeyCount() == 0;
            } catch (ViewstampException e) {
                getTerminal().printDiagnostic("cannot count the surviving keys: " + e.getMessage());
                return false;
            }
        }
    }
}

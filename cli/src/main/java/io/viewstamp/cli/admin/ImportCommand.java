package io.viewstamp.cli.admin;

import io.grpc.StatusRuntimeException;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.migration.EtcdSource;
import io.viewstamp.cli.migration.Migration;
import io.viewstamp.cli.migration.SourceOptions;
import io.viewstamp.cli.process.Signal;
import io.viewstamp.client.Admin;
import io.viewstamp.client.BackupProgress;
import io.viewstamp.client.LockWaitStatus;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "import",
        header = "Create --namespace from a running etcd.",
        description = "Copies all keys with their revisions and leases, and verifies the copy. It never changes etcd."
                + " Exits with 1 if the namespace exists or differs from etcd.")
public final class ImportCommand extends AdminCommand {
    private static final Duration DEFAULT_SOURCE_TIMEOUT = Duration.ofSeconds(10);

    @Mixin
    SourceOptions sourceOptions = new SourceOptions();

    @Option(
            names = "--follow",
            description =
                    "Copy later changes too. After 'following etcd', SIGINT or SIGTERM cuts over once etcd has stopped changing."
                            + " An earlier or a second signal cancels.")
    boolean follows;

    @Option(
            names = "--keep-leases",
            description =
                    "States that no client uses etcd after the import. Clients can then renew their leases here, and"
                            + " get locks at once. Otherwise the copied leases expire, and new ones need 'namespace set-lock-wait'.")
    boolean keepsLeases;

    @Option(
            names = "--quota-bytes",
            paramLabel = "N",
            description = "Default: twice etcd's database, and at least 2 GiB.")
    long quotaBytes;

    @Mixin
    ReplicasOption replicas = new ReplicasOption();

    @Mixin
    ConfigurationOptions settings = new ConfigurationOptions();

    @Override
    protected List<String> listVariableOptionNames() {
        return SourceOptions.VARIABLE_OPTION_NAMES;
    }

    @Override
    protected int run(ViewstampClient client) throws InterruptedException {
        CreateNamespaceRequest creation = CreateNamespaceRequest.newBuilder()
                .setNamespace(getNamespaceName())
                .setReplicaCount(replicas.count)
                .setQuotaBytes(quotaBytes)
                .setConfiguration(settings.toChange())
                .build();
        requireImportSupport(client.getAdmin());
        Migration.Plan plan = new Migration.Plan(creation, keepsLeases, follows ? new CompletableFuture<>() : null);
        try (EtcdSource source = sourceOptions.openSource(getTimeout(DEFAULT_SOURCE_TIMEOUT))) {
            Migration migration = startMigration(source, getLongTimeoutAdmin(client), plan);
            BackupProgress total = verifyKeys(client, migration, copyAndActivate(migration, plan));
            Optional<LockWaitStatus> wait =
                    LockWaitReport.reportWait(client.getAdmin(), getNamespaceName(), getTerminal());
            reportTransfer(
                    "imported and verified", getNamespaceName(), total, result -> LockWaitReport.putWait(result, wait));
            return ExitCode.SUCCESS;
        } catch (StatusRuntimeException e) {
            throw new CommandException(ExitCode.NEGATIVE, describeRefusal(e));
        }
    }

    /** A node before release 0.5.0 would run the import as a restore, which ignores leases and deletions. */
    private static void requireImportSupport(Admin admin) {
        List<String> nodes = KnownNodes.listOutdated(admin, FeatureLevel.SEQUENCED_IMPORTS);
        if (!nodes.isEmpty()) {
            throw new CommandException(
                    ExitCode.NEGATIVE,
                    "an import is refused while the nodes " + nodes + " have a feature_level below "
                            + FeatureLevel.SEQUENCED_IMPORTS + "; upgrade or remove them");
        }
    }

    private static String describeRefusal(StatusRuntimeException refusal) {
        return "etcd has refused a request: " + EtcdSource.describeStatus(refusal.getStatus());
    }

    private Migration startMigration(EtcdSource source, Admin admin, Migration.Plan plan) {
        try {
            return new Migration(source, admin, plan, getTerminal());
        } catch (ViewstampException e) {
            if (e.getCode() != FailureCode.ALREADY_EXISTS) {
                throw e;
            }
            throw new CommandException(
                    ExitCode.NEGATIVE,
                    e.getMessage() + "; an import creates its namespace, so pass another --namespace, or first run:"
                            + " viewstamp namespace delete " + getNamespaceName());
        }
    }

    private static long copyAndActivate(Migration migration, Migration.Plan plan) throws InterruptedException {
        Thread abortHook = new Thread(migration::abort);
        Runtime.getRuntime().addShutdownHook(abortHook);
        CompletableFuture<Object> cutOver = plan.cutOver();
        if (cutOver != null) {
            Stream.of(Signal.INT, Signal.TERM)
                    .forEach(signal -> signal.setHandler(() -> {
                        if (!migration.hasCopiedKeys() || !cutOver.complete(signal)) {
                            Runtime.getRuntime().exit(signal.getExitCode());
                        }
                    }));
        }
        try {
            return migration.copyAndActivate();
        } catch (RuntimeException e) {
            migration.abort();
            throw e;
        } finally {
            removeHook(abortHook);
        }
    }

    private static void removeHook(Thread hook) {
        try {
            Runtime.getRuntime().removeShutdownHook(hook);
        } catch (IllegalStateException _) {
            // The hook is running, and the process exits after it.
        }
    }

    private BackupProgress verifyKeys(ViewstampClient client, Migration migration, long revision) {
        try {
            BackupProgress total = migration.verifyKeys(client.getNamespace(getNamespaceName()), revision);
            long laterCount = migration.countLaterRevisions(revision);
            if (laterCount > 0) {
                getTerminal()
                        .printDiagnostic("etcd has " + laterCount + " later revisions, from its clients or from"
                                + " expired leases; they are not imported");
            }
            return total;
        } catch (CommandException | ViewstampException | StatusRuntimeException e) {
            throw new CommandException(
                    ExitCode.NEGATIVE,
                    "namespace " + getNamespaceName() + " is not verified, so delete it and repeat the import: "
                            + (e instanceof StatusRuntimeException refusal
                                    ? describeRefusal(refusal)
                                    : e.getMessage()));
        }
    }
}

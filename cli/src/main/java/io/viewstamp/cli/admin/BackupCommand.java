package io.viewstamp.cli.admin;

import io.viewstamp.cli.backup.BackupFiles;
import io.viewstamp.cli.backup.BackupFollower;
import io.viewstamp.cli.backup.FollowerContext;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.client.Admin;
import io.viewstamp.client.BackupProgress;
import io.viewstamp.client.NamespaceNotFoundException;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.NamespaceList;
import io.viewstamp.protocol.Route;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "backup",
        header = "Write the keys and settings of --namespace to a file.",
        description = "Reads at one revision while the namespace serves. FILE is replaced only by a complete backup.")
public final class BackupCommand extends TransferCommand {
    private static final Duration DEFAULT_RETENTION = Duration.ofHours(24);
    private static final Duration MIN_RETENTION = Duration.ofSeconds(1);

    @Option(
            names = "--follow",
            description = "Keep the directory FILE within a second of the cluster, until the command is stopped.")
    boolean follows;

    @Option(
            names = "--retention",
            paramLabel = "DURATION",
            description = "With --follow: how far back a restore can reach. Default: 24h.")
    @Nullable
    Duration retention;

    @Override
    protected int run(ViewstampClient client) throws InterruptedException {
        if (retention != null && (!follows || retention.compareTo(MIN_RETENTION) < 0)) {
            throw CommandException.ofUsage(follows ? "--retention must be at least 1s" : "--retention needs --follow");
        }
        try {
            if (follows) {
                followChanges(client);
            } else if (allNamespaces) {
                backUpAll(client.getAdmin());
            } else {
                backUpNamespace(client.getAdmin(), getNamespaceName(), file, this::reportProgress);
            }
        } catch (IOException e) {
            throw CommandException.ofFile("write", file, e);
        }
        return ExitCode.SUCCESS;
    }

    private void followChanges(ViewstampClient client) throws IOException, InterruptedException {
        if (Files.exists(file) && !Files.isDirectory(file)) {
            throw CommandException.ofUsage("FILE " + file + " is not a directory, which --follow needs");
        }
        FollowerContext context = new FollowerContext(
                client, file, Objects.requireNonNullElse(retention, DEFAULT_RETENTION), getTerminal()::printDiagnostic);
        try (BackupFollower follower = new BackupFollower(context)) {
            if (allNamespaces) {
                follower.followAllNamespaces();
            } else {
                follower.followNamespace(getNamespaceName());
            }
        }
    }

    /** The directory appears only when it is complete, and never holds a namespace of an earlier backup. */
    private void backUpAll(Admin admin) throws IOException {
        if (Files.exists(file)) {
            throw CommandException.ofUsage("FILE " + file + " exists, and --all needs a new directory");
        }
        NamespaceList list = listNamespaces(admin);
        if (!list.getIncompleteReason().isEmpty()) {
            throw new CommandException(
                    ExitCode.UNAVAILABLE,
                    "--all could omit namespaces, so back up each with --namespace: " + list.getIncompleteReason());
        }
        try (PartialDirectory partial =
                new PartialDirectory(BackupFiles.getParent(file), file.getFileName() + ".partial")) {
            for (Route route : list.getNamespacesList()) {
                backUpUnlessDeleted(
                        admin, route.getNamespace(), partial.getPath().resolve(route.getNamespace() + FILE_SUFFIX));
            }
            BackupFiles.moveDurably(partial.getPath(), file);
        }
    }

    /** A first failure may be the replacement of the name's group. The second attempt looks the name up in the catalog. */
    private void backUpUnlessDeleted(Admin admin, String namespaceName, Path target) throws IOException {
        try {
            backUpNamespace(admin, namespaceName, target, this::reportProgress);
        } catch (NamespaceNotFoundException _) {
            AtomicBoolean exists = new AtomicBoolean();
            try {
                backUpNamespace(admin, namespaceName, target, progress -> {
                    exists.set(true);
                    reportProgress(progress);
                });
            } catch (NamespaceNotFoundException e) {
                if (exists.get()) {
                    throw e;
                }
                getTerminal().printDiagnostic("skipped namespace " + namespaceName + ", which is being deleted");
            }
        }
    }

    private void backUpNamespace(Admin admin, String namespaceName, Path target, Consumer<BackupProgress> progress)
            throws IOException {
        BackupProgress total =
                BackupFiles.replaceFile(target, output -> admin.backupNamespace(namespaceName, output, progress));
        reportTransfer("backed up", namespaceName, total);
    }
}

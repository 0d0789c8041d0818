package io.viewstamp.cli.admin;

import io.viewstamp.cli.backup.GroupLosses;
import io.viewstamp.cli.backup.HistoryDirectory;
import io.viewstamp.cli.backup.HistoryReader;
import io.viewstamp.cli.backup.HistoryReader.RestorePoint;
import io.viewstamp.cli.backup.ListRecord;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.client.Admin;
import io.viewstamp.client.BackupProgress;
import io.viewstamp.client.LockWait;
import io.viewstamp.client.LockWaitStatus;
import io.viewstamp.client.NamespaceNotFoundException;
import io.viewstamp.client.UnavailableException;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.Route;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        header = "Create --namespace from a backup.",
        description =
                "Exits with 1 if the namespace exists, with 2 if FILE is damaged, and with 4 if --all fails after its first namespace. "
                        + AdminCommand.LONG_TIMEOUT_NOTE)
public final class RestoreCommand extends TransferCommand {
    /** Approximates a key's memory beyond its bytes; it affects only the order of restores. */
    private static final long KEY_OVERHEAD_BYTES = 100;

    private static final long ABORT_TIMEOUT_SECONDS = 6;

    @Mixin
    ReplicasOption replicas = new ReplicasOption();

    @Option(
            names = "--skip-existing",
            description = "With --all: leave the namespaces that exist unchanged, and restore the others.")
    boolean skipExisting;

    @Mixin
    RestorePointOptions restorePoint = new RestorePointOptions();

    @Mixin
    LockWaitOption lockWait = new LockWaitOption();

    @Option(
            names = {"-y", "--yes"},
            description = LockWaitOption.OVERRIDE_DESCRIPTION)
    boolean overridesKnownTtl;

    /** The listed namespaces that did not answer, so that each may be in use, lost or being deleted. */
    private final List<String> unavailableNamespaces = new ArrayList<>();

    @Override
    protected int run(ViewstampClient client) {
        if (skipExisting && !allNamespaces) {
            throw CommandException.ofUsage("--skip-existing needs --all");
        }
        restorePoint.validate(allNamespaces);
        try {
            SortedMap<String, HistoryDirectory> histories =
                    Files.isDirectory(file) ? HistoryDirectory.listHistories(file) : new TreeMap<>();
            if (!histories.isEmpty()) {
                restoreHistories(client, histories);
                if (!allNamespaces && !histories.containsKey(getNamespaceName())) {
                    getTerminal().printDiagnostic("the restored keys are those of namespace " + histories.firstKey());
                }
            } else if (restorePoint.isPresent()) {
                throw CommandException.ofUsage(
                        "FILE " + file + " is no directory of backup --follow, which --at-revision and --at-time need");
            } else {
                restoreFiles(client, allNamespaces ? verifyAll(client, file) : findSingleFile());
            }
        } catch (IOException e) {
            throw CommandException.ofFile("read", file, e);
        }
        getTerminal().printDiagnostic("writes after the backup are lost, and sessions and grants are not restored");
        return ExitCode.SUCCESS;
    }

    /** Turns each history into an ordinary backup first, so that a gap or damage is refused before any namespace is created. */
    private void restoreHistories(ViewstampClient client, SortedMap<String, HistoryDirectory> histories)
            throws IOException {
        if (allNamespaces) {
            new ListRecord(file).checkComplete(restorePoint.time);
        }
        try (PartialDirectory backups =
                new PartialDirectory(Path.of(System.getProperty("java.io.tmpdir")), "viewstamp-restore")) {
            for (Map.Entry<String, HistoryDirectory> history :
                    (allNamespaces ? histories : selectHistory(histories)).entrySet()) {
                writeBackup(
                        history.getKey(),
                        history.getValue(),
                        backups.getPath().resolve(history.getKey() + FILE_SUFFIX));
            }
            restoreFiles(
                    client,
                    allNamespaces
                            ? verifyAll(client, backups.getPath())
                            : Map.of(getNamespaceName(), backups.getPath().resolve(getNamespaceName() + FILE_SUFFIX)));
        }
    }

    private Map<String, HistoryDirectory> selectHistory(SortedMap<String, HistoryDirectory> histories) {
        HistoryDirectory history =
                histories.size() == 1 ? histories.firstEntry().getValue() : histories.get(getNamespaceName());
        if (history == null) {
            throw CommandException.ofUsage("FILE " + file + " has no namespace " + getNamespaceName()
                    + "; to restore one under that name, pass its directory, such as "
                    + histories.firstEntry().getValue().path());
        }
        return Map.of(getNamespaceName(), history);
    }

    private void writeBackup(String namespace, HistoryDirectory history, Path backup) throws IOException {
        HistoryReader reader = new HistoryReader(history);
        Optional<RestorePoint> point =
                restorePoint.findPoint(reader).filter(found -> !(allNamespaces && found.isDeleted()));
        if (point.isPresent()) {
            if (!restorePoint.isPresent()) {
                GroupLosses.checkLatestState(history, point.get());
            }
            reader.writeBackup(point.get(), backup);
            getTerminal()
                    .printDiagnostic("read revision " + point.get().revision() + " of "
                            + point.get().time() + " from " + history.path());
        } else if (allNamespaces) {
            getTerminal().printDiagnostic("skipped namespace " + namespace + ", which did not exist at that time");
        } else {
            throw CommandException.ofUsage("the namespace of " + history.path() + " did not exist at that time");
        }
    }

    private void restoreFiles(ViewstampClient client, Map<String, Path> filesByNamespace) throws IOException {
        Admin admin = getLongTimeoutAdmin(client);
        int restoredCount = 0;
        for (Map.Entry<String, Path> backup : filesByNamespace.entrySet()) {
            try {
                BackupProgress total = restoreNamespace(admin, backup.getKey(), backup.getValue());
                restoredCount++;
                Optional<LockWaitStatus> wait =
                        LockWaitReport.reportWait(client.getAdmin(), backup.getKey(), getTerminal());
                reportTransfer("restored", backup.getKey(), total, result -> LockWaitReport.putWait(result, wait));
            } catch (ViewstampException | IOException e) {
                if (restoredCount == 0) {
                    throw e;
                }
                throw new CommandException(
                        ExitCode.OUTCOME_UNKNOWN,
                        "restored " + restoredCount + " of " + filesByNamespace.size()
                                + " namespaces; to continue, repeat the command with --skip-existing. Namespace "
                                + backup.getKey() + " failed: " + e.getMessage());
            }
        }
        if (!unavailableNamespaces.isEmpty()) {
            throw new CommandException(
                    restoredCount == 0 ? ExitCode.UNAVAILABLE : ExitCode.OUTCOME_UNKNOWN,
                    "restored " + restoredCount + " namespaces and skipped " + unavailableNamespaces
                            + ", which exist but are unavailable; see: viewstamp status");
        }
    }

    /** On SIGINT or SIGTERM, the restore frees its name before the JVM exits. */
    private BackupProgress restoreNamespace(Admin admin, String namespace, Path backup) throws IOException {
        Thread caller = Thread.currentThread();
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            if (!end.isDone()) {
                caller.interrupt();
                end.completeOnTimeout(false, ABORT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .join();
            }
        }));
        try {
            return admin.restoreNamespace(
                    namespace, replicas.count, backup, lockWait.toLockWait(overridesKnownTtl), this::reportProgress);
        } finally {
            end.complete(true);
        }
    }

    private Map<String, Path> findSingleFile() {
        if (!Files.isRegularFile(file)) {
            throw CommandException.ofUsage("FILE " + file + " does not exist or is not a regular file");
        }
        return Map.of(getNamespaceName(), file);
    }

    /**
     * Refuses a damaged file, an existing name or a too short lock wait before any namespace is created. Returns the largest backup first, because
     * small namespaces spread over all nodes and can leave none with room for it.
     */
    private Map<String, Path> verifyAll(ViewstampClient client, Path directory) throws IOException {
        Admin admin = client.getAdmin();
        Map<String, Long> sizesByNamespace = new TreeMap<>();
        try (DirectoryStream<Path> backups = Files.newDirectoryStream(directory, "*" + FILE_SUFFIX)) {
            for (Path backup : backups) {
                BackupProgress total = admin.verifyBackup(backup);
                String fileName = backup.getFileName().toString();
                sizesByNamespace.put(
                        fileName.substring(0, fileName.length() - FILE_SUFFIX.length()),
                        total.byteCount() + KEY_OVERHEAD_BYTES * total.keyCount());
            }
        }
        Map<String, Path> filesByNamespace = new LinkedHashMap<>();
        sizesByNamespace.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .forEachOrdered(
                        size -> filesByNamespace.put(size.getKey(), directory.resolve(size.getKey() + FILE_SUFFIX)));
        if (filesByNamespace.isEmpty()) {
            throw CommandException.ofUsage("FILE " + file + " contains no NAME" + FILE_SUFFIX);
        }
        List<String> existing = admin.listNamespaces().stream()
                .map(Route::getNamespace)
                .filter(filesByNamespace::containsKey)
                .toList();
        if (skipExisting) {
            for (String namespace : existing) {
                if (!isBeingDeleted(client, namespace)) {
                    filesByNamespace.remove(namespace);
                    getTerminal().printDiagnostic("skipped namespace " + namespace + ", which exists");
                }
            }
        } else if (!existing.isEmpty()) {
            throw new CommandException(
                    ExitCode.NEGATIVE,
                    "the namespaces " + existing + " already exist; delete them, or pass --skip-existing");
        }
        LockWait statement = lockWait.toLockWait(overridesKnownTtl);
        if (statement != null && !overridesKnownTtl) {
            for (Path backup : filesByNamespace.values()) {
                admin.checkLockWait(backup, statement);
            }
        }
        return filesByNamespace;
    }

    /** The list includes such a namespace until its name is free, and its restore waits for that. Records an unavailable one. */
    private boolean isBeingDeleted(ViewstampClient client, String namespace) {
        try {
            var _ = client.getNamespace(namespace).get("any");
            return false;
        } catch (NamespaceNotFoundException _) {
            return true;
        } catch (UnavailableException _) {
            unavailableNamespaces.add(namespace);
            return false;
        }
    }
}

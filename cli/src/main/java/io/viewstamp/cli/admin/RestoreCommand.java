package io.viewstamp.cli.admin;

import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.client.Admin;
import io.viewstamp.client.BackupProgress;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.Route;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "restore",
        header = "Create --namespace from a backup.",
        description = "Exits with 1 if the namespace exists, and with 2 if FILE is damaged. "
                + AdminCommand.LONG_TIMEOUT_NOTE)
public final class RestoreCommand extends TransferCommand {
    @Mixin
    ReplicasOption replicas = new ReplicasOption();

    @Override
    protected int run(ViewstampClient client) {
        try {
            NavigableMap<String, Path> filesByNamespace =
                    allNamespaces ? verifyAll(client.getAdmin()) : findSingleFile();
            Admin admin = getLongTimeoutAdmin(client);
            for (Map.Entry<String, Path> backup : filesByNamespace.entrySet()) {
                BackupProgress total = admin.restoreNamespace(
                        backup.getKey(), replicas.count, backup.getValue(), this::reportProgress);
                reportTransfer("restored", backup.getKey(), total);
            }
        } catch (IOException e) {
            throw CommandException.ofFile("read", file, e);
        }
        getTerminal().printDiagnostic("writes after the backup are lost, and sessions and grants are not restored");
        return ExitCode.SUCCESS;
    }

    private NavigableMap<String, Path> findSingleFile() {
        if (!Files.isRegularFile(file)) {
            throw CommandException.ofUsage("FILE " + file + " does not exist or is not a regular file");
        }
        return new TreeMap<>(Map.of(getNamespaceName(), file));
    }

    /** Refuses a damaged file or an existing name before any namespace is created. */
    private NavigableMap<String, Path> verifyAll(Admin admin) throws IOException {
        NavigableMap<String, Path> filesByNamespace = new TreeMap<>();
        try (DirectoryStream<Path> backups = Files.newDirectoryStream(file, "*" + FILE_SUFFIX)) {
            for (Path backup : backups) {
                admin.verifyBackup(backup);
                String fileName = backup.getFileName().toString();
                filesByNamespace.put(fileName.substring(0, fileName.length() - FILE_SUFFIX.length()), backup);
            }
        }
        if (filesByNamespace.isEmpty()) {
            throw CommandException.ofUsage("FILE " + file + " contains no NAME" + FILE_SUFFIX);
        }
        List<String> existing = admin.listNamespaces().stream()
                .map(Route::getNamespace)
                .filter(filesByNamespace::containsKey)
                .toList();
        if (!existing.isEmpty()) {
            throw new CommandException(
                    ExitCode.NEGATIVE,
                    "the namespaces " + existing + " already exist; delete them, or move their files out of " + file);
        }
        return filesByNamespace;
    }
}

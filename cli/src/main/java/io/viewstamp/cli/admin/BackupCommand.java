package io.viewstamp.cli.admin;

import io.viewstamp.cli.command.CommandException;
import io.viewstamp.client.Admin;
import io.viewstamp.client.BackupProgress;
import io.viewstamp.client.ViewstampClient;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import picocli.CommandLine.Command;

@Command(
        name = "backup",
        header = "Write the keys of --namespace to a file.",
        description = "Reads at one revision while the namespace serves. FILE is replaced only by a complete backup.")
public final class BackupCommand extends TransferCommand {
    @Override
    protected int run(ViewstampClient client) {
        if (Files.exists(file) && !Files.isRegularFile(file)) {
            throw CommandException.ofUsage("FILE " + file + " is not a regular file");
        }
        try {
            return reportTransfer("backed up", writeAtomically(client.getAdmin()));
        } catch (IOException e) {
            throw CommandException.ofFile("write", file, e);
        }
    }

    private BackupProgress writeAtomically(Admin admin) throws IOException {
        Path target = Files.exists(file) ? file.toRealPath() : file.toAbsolutePath();
        Path directory = Objects.requireNonNull(target.getParent());
        Path partial = Files.createTempFile(directory, target.getFileName() + ".", ".partial");
        // Covers SIGINT and SIGTERM, which skip the finally block.
        partial.toFile().deleteOnExit();
        try (FileChannel channel = FileChannel.open(partial, StandardOpenOption.WRITE);
                FileChannel directoryChannel = FileChannel.open(directory)) {
            OutputStream output = new BufferedOutputStream(Channels.newOutputStream(channel));
            BackupProgress total = admin.backupNamespace(getNamespaceName(), output, this::reportProgress);
            channel.force(true);
            Files.move(partial, target, StandardCopyOption.ATOMIC_MOVE);
            directoryChannel.force(true);
            return total;
        } finally {
            Files.deleteIfExists(partial);
        }
    }
}

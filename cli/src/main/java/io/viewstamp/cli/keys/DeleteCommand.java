package io.viewstamp.cli.keys;

import com.google.protobuf.ByteString;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.client.DeleteResult;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "delete",
        header = "Delete a key and print the revision.",
        description = "Exits with 1 if there was nothing to delete.")
public final class DeleteCommand extends WriteCommand {
    @Option(names = "--prefix", description = "Delete every key that starts with KEY, which must not be empty.")
    boolean prefix;

    @Override
    int write(Namespace namespace, ByteString decodedKey) {
        if (decodedKey.isEmpty()) {
            throw CommandException.ofUsage("KEY must not be empty");
        }
        DeleteResult deletion = namespace.delete(prefix ? KeyRange.prefix(decodedKey) : KeyRange.key(decodedKey));
        if (deletion.deletedCount() == 0) {
            throw createNotFound(decodedKey);
        }
        printResult(
                deletion.revision(),
                result -> result.put("revision", deletion.revision()).put("deleted_count", deletion.deletedCount()));
        return ExitCode.SUCCESS;
    }
}

package io.viewstamp.cli.keys;

import com.google.protobuf.ByteString;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.client.CasResult;
import io.viewstamp.client.Entry;
import io.viewstamp.client.Namespace;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "cas",
        header = "Store a value if the key is unchanged, and print the revision.",
        description = "Exits with 1 if the key has another modification revision.")
public final class CasCommand extends ValueCommand {
    @Option(
            names = "--expected-revision",
            required = true,
            paramLabel = "R",
            description = "The key's modification revision (mod_revision in 'get --json'), or 0 for an absent key.")
    long expectedRevision;

    @Override
    int write(Namespace namespace, ByteString decodedKey) {
        if (expectedRevision < 0) {
            throw CommandException.ofUsage("--expected-revision " + expectedRevision + " must not be negative");
        }
        CasResult result = namespace.compareAndSet(decodedKey, readValue(), expectedRevision);
        if (!result.succeeded()) {
            throw new CommandException(
                    ExitCode.NEGATIVE,
                    "condition failed: key \"" + formatBytes(decodedKey) + "\" has modification revision "
                            + result.current().map(Entry::modRevision).orElse(0L) + ", expected " + expectedRevision);
        }
        return printRevision(result.revision());
    }
}

package io.viewstamp.cli.keys;

import com.google.protobuf.ByteString;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.client.Entry;
import io.viewstamp.client.Namespace;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "get", header = "Print a key's value.", description = "Exits with 1 if the key does not exist.")
public final class GetCommand extends KeyCommand {
    @Parameters(paramLabel = "KEY")
    String key = "";

    @Option(names = "--revision", paramLabel = "R", description = "Read at a past revision.")
    long revision;

    @Option(names = "--raw", description = "Print the exact bytes, without a final newline.")
    boolean raw;

    @Override
    protected int run(Namespace namespace) {
        if (raw && isJson()) {
            throw CommandException.ofUsage("--raw and --json exclude each other");
        }
        ByteString decodedKey = decodeArgument("KEY", key);
        Entry entry = namespace.atRevision(revision).get(decodedKey).orElseThrow(() -> createNotFound(decodedKey));
        if (isJson()) {
            printJson(result -> putEntry(result, entry));
        } else if (base64 && !raw) {
            getTerminal().printLine(formatBytes(entry.value()));
        } else {
            getTerminal().output().writeBytes(entry.value().toByteArray());
            getTerminal().output().print(raw ? "" : "\n");
        }
        return ExitCode.SUCCESS;
    }
}

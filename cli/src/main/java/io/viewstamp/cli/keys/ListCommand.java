package io.viewstamp.cli.keys;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.client.Entry;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Page;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "list",
        header = "Print the keys with a prefix, and their values.",
        description = "Prints one line per key, KEY<tab>VALUE, all read at one revision.")
public final class ListCommand extends KeyCommand {
    @Parameters(arity = "0..1", paramLabel = "PREFIX", description = "Default: all keys.")
    String prefix = "";

    @Option(names = "--revision", paramLabel = "R", description = "Read at a past revision.")
    long revision;

    @Option(names = "--keys-only", description = "Omit the values.")
    boolean keysOnly;

    @Override
    protected int run(Namespace namespace) {
        KeyRange range = KeyRange.prefix(decodeArgument("PREFIX", prefix));
        Page page = namespace.atRevision(revision).list(range);
        if (isJson()) {
            printJson(result -> {
                ArrayNode entries = result.put("revision", page.revision()).putArray("entries");
                page.entries().forEach(entry -> addEntry(entries.addObject(), entry));
            });
        } else {
            for (Entry entry : page.entries()) {
                getTerminal().printLine(formatBytes(entry.key()) + (keysOnly ? "" : "\t" + formatBytes(entry.value())));
            }
        }
        return ExitCode.SUCCESS;
    }

    private void addEntry(ObjectNode object, Entry entry) {
        if (keysOnly) {
            putBytes(object, "key", entry.key());
        } else {
            putEntry(object, entry);
        }
    }
}

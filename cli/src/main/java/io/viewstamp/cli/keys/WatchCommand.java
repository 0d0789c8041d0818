package io.viewstamp.cli.keys;

import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.client.Entry;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.Watch;
import io.viewstamp.client.WatchEvent;
import io.viewstamp.client.WatchListener;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "watch",
        header = "Print changes to the keys with a prefix, until interrupted.",
        description = "Prints one line per change: REVISION, put or delete, KEY and VALUE, separated by tabs.")
public final class WatchCommand extends KeyCommand {
    @Parameters(arity = "0..1", paramLabel = "PREFIX", description = "Default: all keys.")
    String prefix = "";

    @Option(names = "--from-revision", paramLabel = "R", description = "Start with the changes of revision R.")
    long startRevision;

    @Option(names = "--count", paramLabel = "N", description = "Exit after N changes.")
    long remainingCount = Long.MAX_VALUE;

    @Override
    protected int run(Namespace namespace) {
        if (remainingCount < 1) {
            throw CommandException.ofUsage("--count " + remainingCount + " must be positive");
        }
        CompletableFuture<Integer> exitCode = new CompletableFuture<>();
        WatchListener listener = new WatchListener() {
            @Override
            public void onEvent(WatchEvent event) {
                if (exitCode.isDone()) {
                    return;
                }
                printEvent(event);
                // checkError() also flushes. The caller reports a failed write.
                if (getTerminal().output().checkError() || --remainingCount == 0) {
                    exitCode.complete(ExitCode.SUCCESS);
                }
            }

            @Override
            public void onError(ViewstampException error) {
                exitCode.completeExceptionally(error);
            }
        };
        try (Watch _ = namespace.watch(KeyRange.prefix(decodeArgument("PREFIX", prefix)), startRevision, listener)) {
            return exitCode.join();
        }
    }

    private void printEvent(WatchEvent event) {
        String type = event.deleted() ? "delete" : "put";
        Entry entry = event.entry();
        String value = event.deleted() ? "" : "\t" + formatBytes(entry.value());
        printResult(event.revision() + "\t" + type + "\t" + formatBytes(entry.key()) + value, result -> {
            result.put("revision", event.revision()).put("type", type);
            if (event.deleted()) {
                putBytes(result, "key", entry.key());
            } else {
                putEntry(result, entry);
            }
        });
    }
}

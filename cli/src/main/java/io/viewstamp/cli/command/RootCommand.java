package io.viewstamp.cli.command;

import java.io.IOException;
import java.io.InputStream;
import java.util.Properties;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The parent of all commands, through which they reach the terminal. */
@Command(
        name = "viewstamp",
        description = "Leader election with fencing tokens, and linearizable shared state.",
        synopsisSubcommandLabel = "COMMAND",
        versionProvider = RootCommand.VersionProvider.class,
        footer = {
            "",
            "In a source checkout, 'viewstamp demo' shows shard handoffs while a node and a worker fail.",
            "",
            "Exit codes:",
            "  0  success",
            "  1  a definite negative answer: not found, condition failed, already exists",
            "  2  usage error or invalid input",
            "  3  unavailable; nothing was applied",
            "  4  outcome unknown"
        })
public final class RootCommand {
    private final Terminal terminal;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Print this help.")
    boolean helpRequested;

    @Option(
            names = {"-V", "--version"},
            versionHelp = true,
            description = "Print the version.")
    boolean versionRequested;

    public RootCommand(Terminal terminal) {
        this.terminal = terminal;
    }

    Terminal getTerminal() {
        return terminal;
    }

    static final class VersionProvider implements IVersionProvider {
        @Override
        public String[] getVersion() throws IOException {
            Properties properties = new Properties();
            try (InputStream input = RootCommand.class.getResourceAsStream(
                    "/META-INF/maven/io.viewstamp/viewstamp-cli/pom.properties")) {
                if (input != null) {
                    properties.load(input);
                }
            }
            return new String[] {"viewstamp " + properties.getProperty("version", "unpackaged")};
        }
    }
}

package io.viewstamp.cli.agent;

import io.viewstamp.cli.command.ClientCommand;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.process.Signal;
import io.viewstamp.client.ClientBuilder;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.agent.AgentProtocol;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "agent",
        header = "End the sessions of this host's processes as soon as they exit.",
        description = {
            "Clients that find VIEWSTAMP_AGENT=PATH register their sessions. When such a process has exited, its shards"
                    + " and leaderships move at once, and not after their TTL.",
            "The agent serves all namespaces, and needs a credential but no rights. Stopping it ends no session."
        })
public final class AgentCommand extends ClientCommand {
    @Option(names = "--socket", required = true, paramLabel = "PATH", description = "The Unix socket to create.")
    Path socket = Path.of("");

    @Override
    protected LogLevel getDefaultLogLevel() {
        return LogLevel.INFO;
    }

    @Override
    protected ClientBuilder createClientBuilder() {
        return super.createClientBuilder().directExecutor();
    }

    @Override
    protected int run(ViewstampClient client) {
        if (socket.toString().isEmpty()) {
            throw CommandException.ofUsage("--socket is empty");
        }
        CompletableFuture<Signal> stopSignal = new CompletableFuture<>();
        Stream.of(Signal.TERM, Signal.INT).forEach(signal -> signal.setHandler(() -> stopSignal.complete(signal)));
        try (Agent agent = Agent.start(socket, client)) {
            String path = socket.toAbsolutePath().toString();
            printResult(
                    "listening; clients need " + AgentProtocol.SOCKET_VARIABLE + "=" + path,
                    object -> object.put("socket", path));
            getTerminal().flush();
            if (CompletableFuture.anyOf(stopSignal, agent.whenFailed()).join() instanceof Throwable error) {
                throw new IllegalStateException("the agent has failed: " + error, error);
            }
        }
        return ExitCode.SUCCESS;
    }
}

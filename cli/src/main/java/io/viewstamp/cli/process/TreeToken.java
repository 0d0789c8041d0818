package io.viewstamp.cli.process;

import io.viewstamp.client.agent.AgentProtocol;
import io.viewstamp.client.agent.AgentRegistrar;
import io.viewstamp.client.spi.SessionRegistrar;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The proof for an agent that a supervisor has left no process behind. The agent waits for a random token, which the
 * command's reaper writes once it has no descendant. Until the reaper starts, a placeholder process writes the token if
 * this JVM ends. If the writer is killed, no token arrives and the TTL applies. One token covers one command.
 */
public final class TreeToken {
    /** Without an agent. */
    public static final TreeToken NONE = new TreeToken(null, Map.of(), null);

    private final @Nullable SessionRegistrar registrar;
    private final Map<String, String> variables;
    private final @Nullable Process placeholder;

    private TreeToken(
            @Nullable SessionRegistrar registrar, Map<String, String> variables, @Nullable Process placeholder) {
        this.registrar = registrar;
        this.variables = variables;
        this.placeholder = placeholder;
    }

    /** Starts the placeholder if {@code environment} names an agent. */
    public static TreeToken create(Map<String, String> environment) {
        String socketName = environment.getOrDefault(AgentProtocol.SOCKET_VARIABLE, "");
        if (socketName.isEmpty()) {
            return NONE;
        }
        Path socket = Path.of(socketName);
        String token = UUID.randomUUID().toString();
        Map<String, String> variables = Map.of(
                "VIEWSTAMP_TREE_TOKEN",
                token,
                "VIEWSTAMP_TOKEN_PIPE",
                AgentProtocol.getTokenPipe(socket).toString());
        try {
            String script = Scripts.readScript("token.sh") + Scripts.readScript("placeholder.sh");
            ProcessBuilder builder = new ProcessBuilder(
                            "setsid", "bash", "--norc", "-c", script, "viewstamp-placeholder")
                    .redirectOutput(Redirect.DISCARD)
                    .redirectError(Redirect.DISCARD);
            // A variable such as TMOUT would make the script write the token while this JVM runs.
            builder.environment().keySet().retainAll(Set.of("PATH"));
            builder.environment().putAll(variables);
            return new TreeToken(new AgentRegistrar(socket, token), variables, builder.start());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot start bash with setsid", e);
        }
    }

    /** Returns the registrar for the supervisor's client, or null without an agent. */
    public @Nullable SessionRegistrar getRegistrar() {
        return registrar;
    }

    /** Ends the placeholder, and returns the variables with which the reaper replaces it. */
    Map<String, String> transferToReaper() throws InterruptedException {
        if (placeholder != null) {
            // Process.destroyForcibly() would also close the pipe, which tells the script to write the token.
            placeholder.toHandle().destroyForcibly();
            placeholder.waitFor();
        }
        return variables;
    }
}

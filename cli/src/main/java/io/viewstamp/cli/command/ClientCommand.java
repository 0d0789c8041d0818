package io.viewstamp.cli.command;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.viewstamp.client.Admin;
import io.viewstamp.client.ClientBuilder;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.protocol.NamespaceNames;
import io.viewstamp.protocol.StatusRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that talks to a cluster. */
public abstract class ClientCommand extends BaseCommand {
    /** The first node of "viewstamp dev". */
    public static final HostAndPort DEFAULT_ENDPOINT = new HostAndPort("127.0.0.1", 7401);

    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);

    /** The result is known by then; an unclosed client only leaves state that expires. */
    private static final long CLOSE_TIMEOUT_MILLIS = 1000;

    @Option(
            names = "--endpoints",
            order = 90,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Nodes to contact first. Default: $VIEWSTAMP_ENDPOINTS, or 127.0.0.1:7401.")
    List<HostAndPort> endpoints = List.of();

    @Option(
            names = {"-n", "--namespace"},
            order = 91,
            paramLabel = "NAME",
            description = "Default: $VIEWSTAMP_NAMESPACE, or \"default\".")
    @Nullable
    String namespace;

    @Option(
            names = "--timeout",
            order = 92,
            paramLabel = "DURATION",
            description = "Time limit of a request, retries included. Default: 10s, unless stated above.")
    @Nullable
    Duration timeout;

    @Option(names = "--json", order = 93, description = "Print the result as JSON.")
    boolean json;

    @Mixin
    ClientCredentials credentials = new ClientCredentials();

    /** Returns an {@link ExitCode}. */
    protected abstract int run(ViewstampClient client) throws InterruptedException;

    @Override
    protected final int run() throws InterruptedException {
        EventLoopGroup loops = new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory("viewstamp-client-io", true), NioIoHandler.newFactory());
        try {
            return runWithClient(loops);
        } finally {
            // An exiting JVM waits 300 ms for a thread in native code, such as an idle event loop.
            loops.shutdownGracefully(0, 0, TimeUnit.MILLISECONDS).awaitUninterruptibly(CLOSE_TIMEOUT_MILLIS);
        }
    }

    /** A command may override this to change the client's settings. */
    protected ClientBuilder createClientBuilder() {
        // A supervisor's exit alone proves nothing about its COMMAND, so no command registers by default.
        return ViewstampClient.builder().agentSocket(null);
    }

    private int runWithClient(EventLoopGroup loops) throws InterruptedException {
        ViewstampClient client = credentials
                .configureClient(createClientBuilder(), getTerminal().environment())
                .endpoints(getEndpoints())
                .timeout(getTimeout(DEFAULT_TIMEOUT))
                .eventLoopGroup(loops)
                .build();
        try {
            return run(client);
        } finally {
            client.closeAsync()
                    .thenApply(_ -> true)
                    .completeOnTimeout(false, CLOSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                    .join();
        }
    }

    @Override
    protected final void loadOptions(OptionSources sources) {
        super.loadOptions(sources);
        sources.applyEnvironment(getTerminal().environment(), List.of("--endpoints", "--namespace", "--timeout"));
        sources.applyEnvironment(getTerminal().environment(), ClientCredentials.OPTION_NAMES);
        sources.applyEnvironment(getTerminal().environment(), listVariableOptionNames());
    }

    /** Returns the command's own options that environment variables can set. */
    protected List<String> listVariableOptionNames() {
        return List.of();
    }

    /** Returns a modifiable map of the variables that connect a child process as this command is connected. */
    protected final Map<String, String> listConnectionVariables() {
        Map<String, String> variables = credentials.listVariables();
        variables.put("VIEWSTAMP_NAMESPACE", getNamespaceName());
        variables.put("VIEWSTAMP_ENDPOINTS", String.join(",", getEndpoints()));
        return variables;
    }

    protected final List<String> getEndpoints() {
        return HostAndPort.formatAll(endpoints.isEmpty() ? List.of(DEFAULT_ENDPOINT) : endpoints);
    }

    protected final Duration getTimeout(Duration defaultTimeout) {
        return Objects.requireNonNullElse(timeout, defaultTimeout);
    }

    protected final String getNamespaceName() {
        return Objects.requireNonNullElse(namespace, NamespaceNames.DEFAULT);
    }

    protected final Optional<String> getExplicitNamespaceName() {
        return Optional.ofNullable(namespace);
    }

    /** For operations that move data or wait out grants. An unreachable cluster still fails after 10 s. */
    protected final Admin getLongTimeoutAdmin(ViewstampClient client) {
        return getLongTimeoutAdmin(client, LONG_TIMEOUT);
    }

    protected final Admin getLongTimeoutAdmin(ViewstampClient client, Duration defaultTimeout) {
        if (timeout == null) {
            client.getAdmin()
                    .getStatus(StatusRequest.newBuilder().setLocalOnly(true).build());
        }
        return client.getAdmin().withTimeout(getTimeout(defaultTimeout));
    }

    protected final boolean isJson() {
        return json;
    }

    /** Prints the text, or with --json the object that the consumer fills. */
    protected final void printResult(Object text, Consumer<ObjectNode> fields) {
        if (json) {
            printJson(fields);
        } else {
            getTerminal().printLine(text);
        }
    }

    /** Prints one object on one line. */
    protected final void printJson(Consumer<ObjectNode> fields) {
        ObjectNode object = JsonNodeFactory.instance.objectNode();
        fields.accept(object);
        getTerminal().printLine(object);
    }
}

package io.viewstamp.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.cli.command.RootCommand;
import io.viewstamp.cli.command.Terminal;
import io.viewstamp.client.Admin;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.NamespaceConfiguration;
import io.viewstamp.protocol.NamespaceSettings;
import io.viewstamp.testsupport.ExpectedFailure;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** Runs {@code namespace move} against a fake cluster that records the chosen nodes, which the balancer respects. */
class MoveCommandTest {
    private static final List<String> TARGET_NODES = List.of("n1", "n4", "n5");

    private NamespaceConfiguration configuration = ChosenNodes.toChange(List.of());

    /** What a command leaves that is terminated after one of its calls. */
    private final List<List<String>> chosenNodesAfterEachCall = new ArrayList<>();

    @Test
    @ExpectedFailure("The command records no chosen nodes for the catalog")
    void moveOfTheCatalogRecordsItsNodes() {
        runMove("_catalog");

        assertThat(chosenNodesAfterEachCall.getLast()).isEqualTo(TARGET_NODES);
    }

    @Test
    @ExpectedFailure("The command clears the chosen nodes, moves the namespace and sets them in three calls")
    void terminatedMoveLeavesTheOldOrTheNewChosenNodes() {
        List<String> initialNodes = List.of("n1", "n2", "n3");
        configuration = ChosenNodes.toChange(initialNodes);

        runMove("orders");

        assertThat(chosenNodesAfterEachCall).isNotEmpty().isSubsetOf(List.of(initialNodes, TARGET_NODES));
    }

    private void runMove(String namespace) {
        PrintStream output = new PrintStream(OutputStream.nullOutputStream(), true, StandardCharsets.UTF_8);
        NamespaceCommands.Move command = new NamespaceCommands.Move();
        new CommandLine(new RootCommand(new Terminal(InputStream.nullInputStream(), output, output, Map.of())))
                .addSubcommand(command)
                .parseArgs("move", namespace, "--to", String.join(",", TARGET_NODES));
        command.run(createFake(ViewstampClient.class));
    }

    private <T> T createFake(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    Object answer = answerCall(method.getName(), arguments);
                    chosenNodesAfterEachCall.add(
                            List.copyOf(configuration.getChosenNodes().getNamesList()));
                    return answer;
                }));
    }

    private @Nullable Object answerCall(String method, Object[] arguments) {
        return switch (method) {
            case "getAdmin", "withTimeout" -> createFake(Admin.class);
            case "getStatus" -> ClusterStatus.getDefaultInstance();
            case "getSettings" ->
                NamespaceSettings.newBuilder().setConfiguration(configuration).build();
            case "configureNamespace" -> {
                configuration = (NamespaceConfiguration) arguments[1];
                yield null;
            }
            case "moveNamespace" -> null;
            default -> throw new UnsupportedOperationException(method);
        };
    }
}

package io.viewstamp.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.cli.command.Parsers;
import io.viewstamp.cli.command.RootCommand;
import io.viewstamp.cli.command.Terminal;
import io.viewstamp.client.Admin;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.AdminResponse;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.MoveNamespaceRequest;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Runs the commands that change chosen nodes against a fake client. NamespaceMoveTest covers the nodes' side. */
class MoveCommandTest {
    private final List<MoveNamespaceRequest> requests = new ArrayList<>();
    private final ByteArrayOutputStream errorOutput = new ByteArrayOutputStream();
    private Supplier<AdminResponse> responseSupplier =
            () -> AdminResponse.newBuilder().setHasChosenNodes(true).build();

    @ParameterizedTest
    @ValueSource(strings = {"orders", "_catalog"})
    void moveIsOneRequestThatSetsTheChosenNodes(String name) {
        runMove(name);

        assertThat(requests).containsExactly(createRequest(name, "n1", "n4", "n5"));
        assertThat(errorOutput.size()).isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"OUTCOME_UNKNOWN", "FAILED_PRECONDITION"})
    void failedMoveSendsNoFurtherRequest(FailureCode code) {
        ViewstampException failure = ViewstampException.of(code, "the move has not finished");
        responseSupplier = () -> {
            throw failure;
        };

        assertThatThrownBy(() -> runMove("orders")).isSameAs(failure);
        assertThat(requests).hasSize(1);
    }

    @Test
    void moveWithoutChosenNodesPrintsANote() {
        responseSupplier = AdminResponse::getDefaultInstance;

        runMove("orders");

        assertThat(errorOutput.toString(StandardCharsets.UTF_8)).contains(ChosenNodes.UNSUPPORTED_NOTE);
    }

    @Test
    void anyNodesClearsTheChosenNodesOfTheCatalog() {
        parseArguments(new NamespaceCommands.Configure(), "configure", "_catalog", "--any-nodes")
                .run(createFake(ViewstampClient.class));

        assertThat(requests).containsExactly(createRequest("_catalog"));
    }

    private static MoveNamespaceRequest createRequest(String name, String... nodes) {
        return MoveNamespaceRequest.newBuilder()
                .setNamespace(name)
                .addAllNodes(List.of(nodes))
                .setSetsChosenNodes(true)
                .build();
    }

    private void runMove(String name) {
        parseArguments(new NamespaceCommands.Move(), "move", name, "--to", "n1,n4,n5")
                .run(createFake(ViewstampClient.class));
    }

    private <T> T parseArguments(T command, String... arguments) {
        PrintStream output = new PrintStream(OutputStream.nullOutputStream(), true, StandardCharsets.UTF_8);
        PrintStream errors = new PrintStream(errorOutput, true, StandardCharsets.UTF_8);
        Parsers.configure(new CommandLine(
                                new RootCommand(new Terminal(InputStream.nullInputStream(), output, errors, Map.of())))
                        .addSubcommand(command))
                .parseArgs(arguments);
        return command;
    }

    private <T> T createFake(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> switch (method.getName()) {
                    case "getAdmin", "withTimeout" -> createFake(Admin.class);
                    case "getStatus" -> ClusterStatus.getDefaultInstance();
                    case "call" -> {
                        requests.add(((AdminRequest.Builder) arguments[0]).getMoveNamespace());
                        yield responseSupplier.get();
                    }
                    default -> throw new UnsupportedOperationException(method.getName());
                }));
    }
}

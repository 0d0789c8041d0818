package io.viewstamp.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.command.RootCommand;
import io.viewstamp.cli.command.Terminal;
import io.viewstamp.client.Admin;
import io.viewstamp.client.BackupProgress;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Route;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Runs against a fake cluster whose only namespace, "down", is unavailable. */
class RestoreCommandTest {
    private final List<String> restoredNamespaces = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unavailableNamespaceIsReportedAfterTheOthersAreRestored(boolean hasOtherBackup, @TempDir Path directory)
            throws IOException {
        Files.createFile(directory.resolve("down.backup"));
        if (hasOtherBackup) {
            Files.createFile(directory.resolve("other.backup"));
        }
        PrintStream output = new PrintStream(OutputStream.nullOutputStream(), true, StandardCharsets.UTF_8);
        RestoreCommand command = new RestoreCommand();
        new CommandLine(new RootCommand(new Terminal(InputStream.nullInputStream(), output, output, Map.of())))
                .addSubcommand(command)
                .parseArgs("restore", "--all", "--skip-existing", directory.toString());

        Throwable failure = catchThrowable(() -> command.run(createFake(ViewstampClient.class)));

        assertThat(restoredNamespaces).isEqualTo(hasOtherBackup ? List.of("other") : List.of());
        assertThat(failure).isInstanceOf(CommandException.class).hasMessageContaining("[down]");
        assertThat(((CommandException) failure).getExitCode())
                .isEqualTo(hasOtherBackup ? ExitCode.OUTCOME_UNKNOWN : ExitCode.UNAVAILABLE);
    }

    private <T> T createFake(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, arguments) -> answerCall(method.getName(), arguments)));
    }

    private Object answerCall(String method, Object[] arguments) {
        return switch (method) {
            case "getAdmin", "withTimeout" -> createFake(Admin.class);
            case "getNamespace" -> createFake(Namespace.class);
            case "getStatus" -> ClusterStatus.getDefaultInstance();
            case "listNamespaces" ->
                List.of(Route.newBuilder().setNamespace("down").build());
            case "get" -> throw ViewstampException.of(FailureCode.UNAVAILABLE, "the group has no primary");
            case "getLockWait" -> Optional.empty();
            case "verifyBackup" -> new BackupProgress(1, 0, 0);
            case "restoreNamespace" -> {
                restoredNamespaces.add((String) arguments[0]);
                yield new BackupProgress(1, 0, 0);
            }
            default -> throw new UnsupportedOperationException(method);
        };
    }
}

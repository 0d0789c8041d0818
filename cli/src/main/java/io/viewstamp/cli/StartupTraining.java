package io.viewstamp.cli;

import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.command.Terminal;
import io.viewstamp.server.Server;
import io.viewstamp.server.ServerOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * The launcher's training run for the JVM's class data archive: runs the common client commands against a private
 * node, so that the archive holds every class that they load.
 */
final class StartupTraining {
    private static final List<String> COMMANDS = List.of(
            "init",
            "put key value",
            "get key",
            "get key --json",
            "cas other value --expected-revision 0",
            "list",
            "watch --from-revision 1 --count 1",
            "delete key",
            "status",
            "status --json",
            "namespace list",
            "--help");

    private StartupTraining() {}

    /** The argument is an empty directory, which the caller deletes. */
    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        String address;
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            address = "127.0.0.1:" + socket.getLocalPort();
        }
        Server server = Server.start(ServerOptions.createBuilder("n1", address, directory.resolve("data"))
                .setSeeds(List.of(address))
                .setRuntimeDirectory(directory.resolve("runtime"))
                .setEventLoopCount(1)
                .build());
        Terminal terminal = new Terminal(System.in, System.out, System.err, Map.of("VIEWSTAMP_ENDPOINTS", address));
        boolean succeeded = COMMANDS.stream()
                .allMatch(command -> Main.runCommand(terminal, command.split(" ", -1)) == ExitCode.SUCCESS);
        server.abort();
        System.exit(succeeded ? 0 : 1);
    }
}

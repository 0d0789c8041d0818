package io.viewstamp.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.cli.process.Signal;
import io.viewstamp.server.Server;
import io.viewstamp.testkit.cluster.FileTrees;
import io.viewstamp.testkit.cluster.PortAllocator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DevTest {
    @TempDir
    Path directory;

    @AfterEach
    void deleteRuntimeDirectories() throws IOException {
        for (String node : List.of("n1", "n2", "n3")) {
            FileTrees.deleteTree(Server.getDefaultRuntimeDirectory(directory.resolve(node)));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void secondRunContinuesWithTheData(int nodeCount) throws Exception {
        try (PortAllocator ports = new PortAllocator()) {
            int basePort = ports.allocatePorts(nodeCount);
            try (CommandRunner cli = new CommandRunner(List.of("127.0.0.1:" + basePort))) {
                Process first = cli.startProcess(
                        "dev",
                        "--base-port=" + basePort,
                        "--data-directory=" + directory,
                        "--etcd-base-port=" + ports.allocatePorts(nodeCount),
                        "--http-base-port=" + ports.allocatePorts(nodeCount),
                        "--nodes=" + nodeCount);
                assertThat(CommandRunner.readLine(first)).contains("is ready");
                cli.run("put a b").getText();
                Signal.TERM.sendToProcess(first.pid());
                assertThat(first.waitFor()).isZero();

                Process second = cli.startProcess(
                        "dev",
                        "--base-port=" + basePort,
                        "--etcd-base-port=" + ports.allocatePorts(nodeCount),
                        "--http-base-port=" + ports.allocatePorts(nodeCount),
                        "--data-directory=" + directory);
                assertThat(CommandRunner.readLine(second)).contains("is ready");
                assertThat(cli.run("get a").getText()).isEqualTo("b");
                assertThat(cli.run("status --json").getJson().get("nodes")).hasSize(nodeCount);
            }
        }
    }
}

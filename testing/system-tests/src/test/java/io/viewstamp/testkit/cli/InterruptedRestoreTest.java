package io.viewstamp.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.LockWait;
import io.viewstamp.client.OutcomeUnknownException;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.proxy.LinkFault;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Interrupts a restore outside its import. {@link BackupCommandsTest} covers the import. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class InterruptedRestoreTest {
    private static LocalCluster cluster;
    private static CommandRunner cli;
    private static Path backup;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = LocalCluster.start(new ClusterOptions(1).setProxied(true).addJvmOptions("-XX:TieredStopAtLevel=1"));
        cli = new CommandRunner(cluster.getEndpoints());
        backup = directory.resolve("backup");
        cli.run("put key value").getText();
        cli.run("backup " + backup).getText();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void interruptDuringTheCreationFreesTheName() {
        LocalNode node = cluster.getNodes().getFirst();
        try (ViewstampClient client = cluster.newProxiedClientBuilder("slow").build()) {
            cluster.getProxy()
                    .setFault(List.of(node.getName()), List.of("slow"), LinkFault.ofDelay(Duration.ofMillis(300)));
            FutureTask<?> restore =
                    new FutureTask<>(() -> client.getAdmin().restoreNamespace("early", 0, backup, progress -> {
                        // The restore must not finish if the interrupt is late.
                        while (progress.keyCount() > 0
                                && !Thread.currentThread().isInterrupted()) {
                            LockSupport.park();
                        }
                    }));
            Thread thread = Thread.ofPlatform().start(restore);
            Polling.waitUntil(
                    "the new group",
                    CommandRunner.TIMEOUT,
                    () -> node.readLogLines().stream().anyMatch(line -> line.contains("early")));

            thread.interrupt();

            assertThat(restore)
                    .failsWithin(CommandRunner.TIMEOUT)
                    .withThrowableThat()
                    .withCauseInstanceOf(OutcomeUnknownException.class);
        }
        assertNameIsNotBlocked("early");
    }

    @Test
    void interruptBeforeTheActivationFreesTheName() {
        try (ViewstampClient client = cluster.newProxiedClientBuilder("late").build()) {
            FutureTask<?> restore = new FutureTask<>(() -> client.getAdmin()
                    .restoreNamespace("late", 0, backup, LockWait.of(Duration.ofMinutes(1)), progress -> {
                        if (progress.keyCount() > 0) {
                            Thread.currentThread().interrupt();
                        }
                    }));
            Thread.ofPlatform().start(restore);
            Polling.waitUntil("the end of the restore", CommandRunner.TIMEOUT, restore::isDone);
        }
        assertNameIsNotBlocked("late");
    }

    /** The interrupted restore may have finished. */
    private static void assertNameIsNotBlocked(String name) {
        assertThat(cli.run("restore -n " + name + " " + backup).error()).doesNotContain("is being restored");
    }
}

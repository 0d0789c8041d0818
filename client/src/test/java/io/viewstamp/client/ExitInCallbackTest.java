package io.viewstamp.client;

import static io.viewstamp.protocol.Command.BodyCase.JOIN_SHARD_SET;
import static io.viewstamp.protocol.Request.BodyCase.WATCH_GRANTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.client.ScriptedCluster.Exchange;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.ShardMembershipInfo;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shard callback calls System.exit, which waits for a shutdown hook that waits for the callback. */
class ExitInCallbackTest {
    private static final int EXIT_CODE = 7;

    @ParameterizedTest
    @CsvSource({"onAcquired,client", "onReleased,client", "onAcquired,session", "onReleased,membership"})
    void processWithoutForcedReleaseExitsAndKeepsItsGrant(String callback, String closedFirst, @TempDir Path directory)
            throws Exception {
        Path output = directory.resolve("output");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ExitingWorker.class.getName(),
                        callback,
                        closedFirst)
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            assertThat(process.waitFor(60, TimeUnit.SECONDS))
                    .as("the worker has exited")
                    .isTrue();
            assertThat(process.exitValue()).as(Files.readString(output)).isEqualTo(EXIT_CODE);
            assertThat(Files.readAllLines(output))
                    .filteredOn(line -> line.startsWith("event="))
                    .containsExactly("event=hook returned");
        } finally {
            process.destroyForcibly();
        }
    }

    /** Runs its client on virtual time. */
    static final class ExitingWorker extends ScriptedTest implements ShardListener {
        private final String exitingCallback;
        private final CompletableFuture<Boolean> acquired = new CompletableFuture<>();

        private ExitingWorker(String exitingCallback) {
            this.exitingCallback = exitingCallback;
        }

        public static void main(String[] arguments) throws InterruptedException {
            new ExitingWorker(arguments[0]).runUntilExit(arguments[1]);
        }

        @Override
        public void onAcquired(int shard, long token) {
            acquired.complete(true);
            exitIfSelected("onAcquired");
        }

        @Override
        public void onReleased(int shard, LossReason reason) {
            exitIfSelected("onReleased");
        }

        private void exitIfSelected(String callback) {
            if (callback.equals(exitingCallback)) {
                System.exit(EXIT_CODE);
            }
        }

        private void runUntilExit(String closedFirst) throws InterruptedException {
            ViewstampClient pooledClient = cluster.createPooledBuilder().build();
            Session session = cluster.openSession(pooledClient.getNamespace(ScriptedCluster.NAMESPACE), 9000);
            CompletableFuture<ShardMembership> joined = session.joinShardSetAsync(
                    "s", 1, "worker", ShardOptions.defaults().withForcedRelease(false), this);
            Exchange grants = a.take(WATCH_GRANTS);
            a.takeCommand(JOIN_SHARD_SET)
                    .respond(CommandResult.newBuilder().setMembership(ShardMembershipInfo.getDefaultInstance()));
            ShardMembership membership = joined.join();
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                if (closedFirst.equals("membership")) {
                    assertThatThrownBy(membership::leave).isInstanceOf(OutcomeUnknownException.class);
                } else if (closedFirst.equals("session")) {
                    session.close();
                }
                pooledClient.close();
                System.out.println("event=hook returned");
            }));
            grants.respond(createGrant("s/0", 10, false));
            acquired.join();
            if (exitingCallback.equals("onReleased")) {
                grants.respond(createGrant("s/0", 10, true));
            }
            while (true) {
                for (Exchange write : a.takeWrites()) {
                    if (!write.getCommand().hasStartLeavingShardSet()) {
                        System.out.println("event=" + write.getCommand().getBodyCase());
                    }
                    write.respondWithRevision(11);
                }
                loop.advanceMillis(100);
                Thread.sleep(1);
            }
        }
    }
}

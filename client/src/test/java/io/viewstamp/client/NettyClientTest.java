package io.viewstamp.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.example.Dispatcher;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NettyClientTest {
    private final List<Command> commands = new CopyOnWriteArrayList<>();
    private final CountDownLatch renewals = new CountDownLatch(3);
    private LoopbackNode node;

    @BeforeEach
    void startNode() throws IOException {
        node = new LoopbackNode(this::respondToRequest);
    }

    @AfterEach
    void stopNode() throws IOException {
        node.close();
    }

    /** A read returns its key as the value, and a write returns its request number as the revision. */
    private Response.Builder respondToRequest(Request request) {
        Response.Builder response = Response.newBuilder();
        if (request.hasRange()) {
            response.getRangeBuilder()
                    .addKeyValuesBuilder()
                    .setValue(request.getRange().getKey());
        } else if (request.hasRenewSessions()) {
            renewals.countDown();
            response.getRenewSessionsBuilder().addTtlMillis(1);
        } else if (request.hasWrite()) {
            Command command = request.getWrite().getCommand();
            commands.add(command);
            CommandResult.Builder result =
                    response.getWriteBuilder().setRevision(request.getWrite().getRequestNumber());
            switch (command.getBodyCase()) {
                case OPEN_SESSION ->
                    result.getSessionBuilder()
                            .setSessionId(1)
                            .setTtlMillis(command.getOpenSession().getTtlMillis());
                case CAMPAIGN -> result.getLeaderBuilder().setSessionId(1).setToken(77);
                default -> result.setClientId(1);
            }
        } else if (request.hasCancelStream()) {
            return null;
        }
        return response;
    }

    @Test
    void manualExampleWinsAnElectionAndMakesAFencedWrite() throws IOException {
        Dispatcher.main(new String[] {node.getAddress()});
        assertThat(commands)
                .filteredOn(Command::hasPut)
                .singleElement()
                .extracting(command -> command.getFence().getToken())
                .isEqualTo(77L);
        assertThat(commands).anyMatch(Command::hasCloseSession);

        String manual = Files.readString(Path.of("../docs/guide/java-client.md"));
        int start = manual.indexOf("```java") + "```java".length();
        assertThat(Files.readString(Path.of("src/test/java/io/viewstamp/client/example/Dispatcher.java")))
                .containsIgnoringWhitespaces(manual.substring(start, manual.indexOf("```", start)));
    }

    @Test
    void pipelinedCallsAndLargeFramesSurviveAReconnect() throws IOException {
        try (ViewstampClient client = ViewstampClient.connect(node.getAddress())) {
            Namespace namespace = client.getNamespace("default");
            String largeKey = "k".repeat(1 << 20);
            assertThat(namespace.get(largeKey)).map(Entry::valueString).contains(largeKey);
            List<CompletableFuture<Long>> puts = new ArrayList<>();
            for (int index = 1; index <= 5000; index++) {
                puts.add(namespace.putAsync("key", "value"));
                if (index == 2500) {
                    node.dropConnections();
                }
            }
            for (int index = 0; index < puts.size(); index++) {
                assertThat(puts.get(index).join()).isEqualTo(index + 1);
            }
        }
    }

    @Test
    void blockedCallbackDoesNotStallRenewals() {
        try (ViewstampClient client = ViewstampClient.connect(node.getAddress())) {
            CompletableFuture<Boolean> renewed = client.getNamespace("default")
                    .openSessionAsync(Duration.ofMillis(500))
                    .thenApply(session -> {
                        try {
                            return renewals.await(30, TimeUnit.SECONDS);
                        } catch (InterruptedException e) {
                            throw new IllegalStateException(e);
                        }
                    });
            assertThat(renewed.join()).isTrue();
        }
    }

    @Test
    void blockingOnTheIoThreadFailsBeforeAnythingIsSent() {
        try (ViewstampClient client = ViewstampClient.builder()
                .endpoints(node.getAddress())
                .directExecutor()
                .build()) {
            Namespace namespace = client.getNamespace("default");
            CompletableFuture<Void> onIoThread = new CompletableFuture<>();
            CompletableFuture<Long> put = onIoThread.thenApply(unused -> namespace.put("key", "value"));
            CompletableFuture<Optional<Entry>> join =
                    onIoThread.thenApply(unused -> namespace.getAsync("key").join());
            namespace.observeLeader("e", leader -> onIoThread.complete(null));
            assertThat(ScriptedCluster.getError(put)).hasMessageContaining("blocking call on I/O thread");
            assertThat(ScriptedCluster.getError(join)).hasMessageContaining("blocking call on I/O thread");
            assertThat(commands).isEmpty();
        }
    }
}

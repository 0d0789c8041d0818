package io.viewstamp.testkit.conformance.adapter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.viewstamp.client.ClientBuilder;
import io.viewstamp.client.FencingToken;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Session;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.client.Subscription;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.WatchEvent;
import io.viewstamp.client.WatchListener;
import io.viewstamp.security.ClientTls;
import io.viewstamp.security.TlsFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Executes the commands of docs/development/conformance.md with the Java client. */
@SuppressWarnings("FutureReturnValueIgnored") // Each outcome is written to the output.
public final class JavaAdapter {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private record Connection(ViewstampClient client, Namespace namespace) {}

    /** By the id of the command that created it. */
    private final Map<Long, Object> objects = new ConcurrentHashMap<>();

    private final Map<Long, CompletableFuture<Leadership>> campaigns = new ConcurrentHashMap<>();

    /** Callbacks can precede the result of their join. */
    private final Map<Long, RemoteShardListener> listeners = new ConcurrentHashMap<>();

    private JavaAdapter() {}

    public static void main(String[] arguments) throws IOException {
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "off");
        JavaAdapter adapter = new JavaAdapter();
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            adapter.startCommand(MAPPER.readTree(line));
        }
    }

    private static synchronized void writeLine(long id, String field, Object value) {
        byte[] line = (MAPPER.valueToTree(Map.of("id", id, field, value)) + "\n").getBytes(UTF_8);
        System.out.write(line, 0, line.length);
        System.out.flush();
    }

    private void startCommand(JsonNode command) {
        long id = command.path("id").asLong();
        CompletableFuture<?> result;
        try {
            result = executeCommand(command, id, event -> writeLine(id, "event", event));
        } catch (IOException | RuntimeException e) {
            result = CompletableFuture.failedFuture(e);
        }
        result.whenComplete((value, error) -> {
            if (error == null) {
                writeLine(id, "result", value == null ? Map.of() : value);
            } else {
                writeLine(id, "error", JsonCodec.encodeError(error));
            }
        });
    }

    private CompletableFuture<?> executeCommand(JsonNode command, long id, Consumer<Object> events) throws IOException {
        String key = command.path("key").asText();
        String value = command.path("value").asText();
        String election = command.path("election").asText();
        return switch (command.path("op").asText()) {
            case "connect" -> register(id, completedFuture(connect(command)));
            case "close" -> close(command.path("target").asLong());
            case "get" -> getNamespace(command).getAsync(key).thenApply(JsonCodec::encodeOptionalEntry);
            case "list" ->
                getNamespace(command).listAsync(JsonCodec.decodeRange(command)).thenApply(JsonCodec::encodePage);
            case "put" ->
                getNamespace(command).putAsync(key, value).thenApply(revision -> Map.of("revision", revision));
            case "compare_and_set" ->
                getNamespace(command)
                        .compareAndSetAsync(
                                key, value, command.path("expected_revision").asLong())
                        .thenApply(JsonCodec::encodeCasResult);
            case "delete" ->
                getNamespace(command)
                        .deleteAsync(JsonCodec.decodeRange(command))
                        .thenApply(result ->
                                Map.of("revision", result.revision(), "deleted_count", result.deletedCount()));
            case "commit" ->
                getNamespace(command)
                        .commitAsync(JsonCodec.decodeTransaction(command))
                        .thenApply(JsonCodec::encodeTransactionResult);
            case "watch" -> register(id, watch(command, events));
            case "open_session" -> openSession(command, id, events);
            case "campaign" -> campaign(getTarget(command, Session.class).campaignAsync(election, value), id, events);
            case "is_leader" -> {
                while (command.has("after_file")
                        && !Files.exists(Path.of(command.path("after_file").asText()))) {
                    LockSupport.parkNanos(1_000_000);
                }
                yield completedFuture(
                        Map.of("is_leader", getTarget(command, Leadership.class).isLeader()));
            }
            case "proclaim" ->
                getTarget(command, Leadership.class).proclaimAsync(value).thenApply(_ -> Map.of());
            case "get_leader" -> getNamespace(command).getLeaderAsync(election).thenApply(JsonCodec::encodeLeader);
            case "observe_leader" ->
                register(
                        id,
                        getNamespace(command)
                                .observeLeaderAsync(election, leader -> events.accept(JsonCodec.encodeLeader(leader))));
            case "join_shard_set" ->
                register(
                        id, joinShardSet(command, listeners.computeIfAbsent(id, _ -> new RemoteShardListener(events))));
            case "get_owned_shards" ->
                completedFuture(JsonCodec.encodeOwnedShards(getTarget(command, ShardMembership.class)));
            case "leave_after_failure" ->
                getTarget(command, ShardMembership.class).leaveAfterFailureAsync();
            case "report_load" ->
                completedFuture(getTarget(command, ShardMembership.class))
                        .thenAccept(membership -> membership.reportLoad(
                                command.path("shard").asInt(),
                                Double.parseDouble(command.path("load").asText())));
            case "finish_callback" ->
                completedFuture(Objects.requireNonNull(
                                listeners.get(command.path("target").asLong())))
                        .thenAccept(listener -> listener.finishCallback(
                                command.path("callback").asInt(),
                                command.path("fail").asBoolean()));
            case "observe_shard_set" ->
                register(
                        id,
                        getNamespace(command)
                                .observeShardSetAsync(
                                        command.path("shard_set").asText(),
                                        owners -> events.accept(JsonCodec.encodeOwners(owners))));
            default -> throw new UnsupportedOperationException("op=" + command.path("op") + " is unknown");
        };
    }

    private CompletableFuture<?> register(long id, CompletableFuture<?> creation) {
        return creation.thenAccept(created -> objects.put(id, created));
    }

    private <T> T getTarget(JsonNode command, Class<T> type) {
        return type.cast(
                Objects.requireNonNull(objects.get(command.path("target").asLong())));
    }

    private static Connection connect(JsonNode command) throws IOException {
        Path caFile = Path.of(command.path("ca_file").asText());
        String certificateFile = command.path("certificate_file").asText();
        String accessToken = command.path("access_token").asText();
        String revocationListFile = command.path("revocation_list_file").asText();
        Path revocationList = revocationListFile.isEmpty() ? null : Path.of(revocationListFile);
        ClientBuilder builder = ViewstampClient.builder()
                .endpoints(command.path("endpoints")
                        .valueStream()
                        .map(JsonNode::asText)
                        .toList())
                .timeout(Duration.ofMillis(command.path("timeout_ms").asLong()))
                .tls(
                        certificateFile.isEmpty()
                                ? ClientTls.loadFiles(caFile, revocationList)
                                : ClientTls.loadFiles(
                                        new TlsFiles(
                                                caFile,
                                                Path.of(certificateFile),
                                                Path.of(command.path("key_file").asText())),
                                        revocationList));
        ViewstampClient client = (accessToken.isEmpty() ? builder : builder.accessToken(() -> accessToken)).build();
        return new Connection(
                client, client.getNamespace(command.path("namespace").asText()));
    }

    private Namespace getNamespace(JsonNode command) {
        Namespace namespace = getTarget(command, Connection.class).namespace();
        if (command.has("timeout_ms")) {
            namespace = namespace.withTimeout(
                    Duration.ofMillis(command.path("timeout_ms").asLong()));
        }
        if (command.has("fence")) {
            JsonNode fence = command.path("fence");
            namespace = namespace.withFence(new FencingToken(
                    fence.path("election").asText(), fence.path("token").asLong()));
        }
        if (command.has("session")) {
            namespace = namespace.withSession((Session)
                    Objects.requireNonNull(objects.get(command.path("session").asLong())));
        }
        return namespace;
    }

    private CompletableFuture<?> close(long target) {
        CompletableFuture<Leadership> campaign = campaigns.remove(target);
        if (campaign != null) {
            return campaign.cancel(false) ? completedFuture(Map.of()) : campaign.thenCompose(Leadership::resignAsync);
        }
        return switch (objects.get(target)) {
            case Connection connection -> connection.client().closeAsync();
            case Session session -> session.closeAsync();
            case ShardMembership membership -> membership.leaveAsync();
            case Subscription subscription -> completedFuture(subscription).thenAccept(Subscription::close);
            case null, default -> throw new IllegalStateException("target=" + target + " is unknown");
        };
    }

    private CompletableFuture<?> watch(JsonNode command, Consumer<Object> events) {
        WatchListener listener = new WatchListener() {
            @Override
            public void onEvent(WatchEvent event) {
                events.accept(Map.of(
                        "type", "change", "deleted", event.deleted(), "entry", JsonCodec.encodeEntry(event.entry())));
            }

            @Override
            public void onError(ViewstampException error) {
                events.accept(Map.of("type", "error", "error", JsonCodec.encodeError(error)));
            }
        };
        return getNamespace(command)
                .watchAsync(
                        JsonCodec.decodeRange(command),
                        command.path("start_revision").asLong(),
                        listener);
    }

    private CompletableFuture<?> openSession(JsonNode command, long id, Consumer<Object> events) {
        return getNamespace(command)
                .openSessionAsync(Duration.ofMillis(command.path("ttl_ms").asLong()))
                .thenApply(session -> {
                    objects.put(id, session);
                    session.whenEnded().whenComplete((_, _) -> events.accept(Map.of("type", "ended")));
                    return Map.of("session_id", session.getId());
                });
    }

    private CompletableFuture<?> campaign(CompletableFuture<Leadership> campaign, long id, Consumer<Object> events) {
        campaigns.put(id, campaign);
        return campaign.thenApply(leadership -> {
            objects.put(id, leadership);
            leadership.onLost(reason -> events.accept(Map.of("type", "lost", "reason", JsonCodec.encodeName(reason))));
            return Map.of("token", leadership.getToken());
        });
    }

    private CompletableFuture<ShardMembership> joinShardSet(JsonNode command, RemoteShardListener listener) {
        ShardOptions options =
                ShardOptions.defaults().withPreparation(command.path("prepare").asBoolean());
        if (command.has("preparation_timeout_ms")) {
            options = options.withPreparationTimeout(
                    Duration.ofMillis(command.path("preparation_timeout_ms").asLong()));
        }
        if (command.has("leave_timeout_ms")) {
            options = options.withLeaveTimeout(
                    Duration.ofMillis(command.path("leave_timeout_ms").asLong()));
        }
        if (command.has("zone")) {
            options = options.withZone(command.path("zone").asText());
        }
        if (command.has("version")) {
            options = options.withVersion(command.path("version").asText());
        }
        if (command.has("instance_id")) {
            options = options.withInstanceId(command.path("instance_id").asText());
        }
        if (command.has("max_shards")) {
            options = options.withMaxShards(command.path("max_shards").asInt());
        }
        options = options.withKeyHashing(command.path("key_hashing").asBoolean())
                .withNoKeyHashing(command.path("no_key_hashing").asBoolean());
        if (command.has("weight")) {
            options = options.withWeight(command.path("weight").asInt());
        }
        if (command.has("release_timeout_ms")) {
            options = options.withReleaseTimeout(
                    Duration.ofMillis(command.path("release_timeout_ms").asLong()));
        }
        return getTarget(command, Session.class)
                .joinShardSetAsync(
                        command.path("shard_set").asText(),
                        command.path("shard_count").asInt(),
                        command.path("worker").asText(),
                        options,
                        listener);
    }
}

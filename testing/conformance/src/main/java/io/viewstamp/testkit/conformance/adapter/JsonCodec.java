package io.viewstamp.testkit.conformance.adapter;

import com.fasterxml.jackson.databind.JsonNode;
import io.viewstamp.client.CasResult;
import io.viewstamp.client.CompactedException;
import io.viewstamp.client.Condition;
import io.viewstamp.client.Entry;
import io.viewstamp.client.FencedException;
import io.viewstamp.client.InvalidArgumentException;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Leader;
import io.viewstamp.client.NamespaceNotFoundException;
import io.viewstamp.client.NotAppliedException;
import io.viewstamp.client.Operation;
import io.viewstamp.client.OutcomeUnknownException;
import io.viewstamp.client.Page;
import io.viewstamp.client.QuotaExceededException;
import io.viewstamp.client.SessionEndedException;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ShardOwners;
import io.viewstamp.client.Transaction;
import io.viewstamp.client.TransactionResult;
import io.viewstamp.client.UnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;

/** Converts between the Java client's types and the values of the adapter's line protocol. */
final class JsonCodec {
    private JsonCodec() {}

    static KeyRange decodeRange(JsonNode arguments) {
        return arguments.has("prefix")
                ? KeyRange.prefix(arguments.path("prefix").asText())
                : KeyRange.key(arguments.path("key").asText());
    }

    static Transaction decodeTransaction(JsonNode command) {
        return Transaction.when(command.path("conditions")
                        .valueStream()
                        .map(JsonCodec::decodeCondition)
                        .toArray(Condition[]::new))
                .then(decodeOperations(command.path("then")))
                .otherwise(decodeOperations(command.path("otherwise")));
    }

    private static Condition decodeCondition(JsonNode condition) {
        String key = condition.path("key").asText();
        return condition.has("value")
                ? Condition.valueEquals(key, condition.path("value").asText())
                : Condition.modRevisionEquals(
                        key, condition.path("mod_revision").asLong());
    }

    private static Operation[] decodeOperations(JsonNode operations) {
        return operations
                .valueStream()
                .map(operation -> switch (operation.path("op").asText()) {
                    case "put" ->
                        Operation.put(
                                operation.path("key").asText(),
                                operation.path("value").asText());
                    case "increment" ->
                        Operation.increment(
                                operation.path("key").asText(),
                                operation.path("delta").asLong());
                    case "delete" -> Operation.delete(decodeRange(operation));
                    default -> Operation.get(decodeRange(operation));
                })
                .toArray(Operation[]::new);
    }

    static String encodeName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    static Map<String, ?> encodeEntry(Entry entry) {
        return Map.of(
                "key", entry.keyString(),
                "value", entry.valueString(),
                "create_revision", entry.createRevision(),
                "mod_revision", entry.modRevision(),
                "version", entry.version(),
                "session_id", entry.sessionId());
    }

    private static List<?> encodeEntries(List<Entry> entries) {
        return entries.stream().map(JsonCodec::encodeEntry).toList();
    }

    static Object encodeOptionalEntry(Optional<Entry> entry) {
        return Map.of("entries", encodeEntries(entry.stream().toList()));
    }

    static Object encodePage(Page page) {
        return Map.of("revision", page.revision(), "entries", encodeEntries(page.entries()));
    }

    static Object encodeCasResult(CasResult result) {
        return Map.of(
                "succeeded", result.succeeded(),
                "revision", result.revision(),
                "current", encodeEntries(result.current().stream().toList()));
    }

    static Object encodeTransactionResult(TransactionResult result) {
        List<Object> results = new ArrayList<>();
        for (int index = 0; index < result.results().size(); index++) {
            results.add(
                    switch (result.results().get(index).getBodyCase()) {
                        case RANGE -> Map.of("entries", encodeEntries(result.getEntries(index)));
                        case DELETE_RANGE -> Map.of("deleted_count", result.getDeletedCount(index));
                        case INCREMENT -> Map.of("incremented_value", result.getIncrementedValue(index));
                        default -> Map.of();
                    });
        }
        return Map.of("succeeded", result.succeeded(), "revision", result.revision(), "results", results);
    }

    static Object encodeLeader(Optional<Leader> leader) {
        return Map.of(
                "type", "leader",
                "token", leader.map(Leader::token).orElse(0L),
                "value", leader.map(Leader::valueString).orElse(""));
    }

    static Object encodeOwnedShards(ShardMembership membership) {
        List<Object> shards = new ArrayList<>();
        for (int shard : membership.getOwnedShards()) {
            membership
                    .getOwnership(shard)
                    .ifPresent(ownership -> shards.add(Map.of("shard", shard, "token", ownership.getToken())));
        }
        return Map.of("shards", shards);
    }

    static Object encodeOwners(ShardOwners table) {
        List<Object> owners = new ArrayList<>();
        for (int index = 0; index < table.getShardCount(); index++) {
            int shard = index;
            table.getOwner(shard)
                    .ifPresent(owner ->
                            owners.add(Map.of("shard", shard, "token", owner.token(), "worker", owner.workerName())));
        }
        return Map.of(
                "type",
                "owners",
                "revision",
                table.getRevision(),
                "shard_count",
                table.getShardCount(),
                "owners",
                owners);
    }

    static Object encodeError(Throwable error) {
        if (error instanceof CompletionException && error.getCause() != null) {
            return encodeError(error.getCause());
        }
        String type = switch (error) {
            case OutcomeUnknownException _ -> "outcome_unknown";
            case UnavailableException _ -> "unavailable";
            case InvalidArgumentException _, IllegalArgumentException _ -> "invalid_argument";
            case FencedException _ -> "fenced";
            case SessionEndedException _ -> "session_ended";
            case CompactedException _ -> "compacted";
            case NamespaceNotFoundException _ -> "namespace_not_found";
            case QuotaExceededException _ -> "quota_exceeded";
            case NotAppliedException refusal -> encodeName(refusal.getCode());
            case CancellationException _ -> "cancelled";
            default -> error.getClass().getName();
        };
        return Map.of("type", type, "message", String.valueOf(error.getMessage()));
    }
}

package io.viewstamp.testkit.history;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Pairs the invocations and completions of one JSON Lines file. */
final class JsonHistoryParser {
    private static final ObjectMapper MAPPER =
            new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private record PendingKey(String client, String namespace, OperationKind kind, String id) {}

    private final Map<PendingKey, Operation> pending = new LinkedHashMap<>();
    private final MemoryHistory history = new MemoryHistory();

    MemoryHistory parseFile(Path file) throws IOException {
        try (BufferedReader reader = Files.newBufferedReader(file)) {
            long lineNumber = 0;
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                lineNumber++;
                try {
                    if (!line.isBlank()) {
                        parseEvent(MAPPER.readTree(line));
                    }
                } catch (JsonProcessingException e) {
                    throw new HistoryFormatException(file + ":" + lineNumber + ": " + e.getOriginalMessage());
                } catch (IllegalArgumentException e) {
                    throw new HistoryFormatException(file + ":" + lineNumber + ": " + e.getMessage());
                }
            }
        }
        pending.values().forEach(history::add);
        return history;
    }

    private void parseEvent(JsonNode event) {
        if (event.has("format_version") && getLong(event, "format_version") != JsonHistory.FORMAT_VERSION) {
            throw new IllegalArgumentException("format_version=" + event.get("format_version")
                    + " is not supported; expected " + JsonHistory.FORMAT_VERSION);
        }
        OperationKind kind = parseKind(getText(event, "operation"));
        PendingKey key = new PendingKey(
                getText(event, "client"),
                getText(event, "namespace"),
                kind,
                event.path("id").asText());
        long timeNanos = getLong(event, "time_ns");
        String type = getText(event, "type");
        if (type.equals("invoke")) {
            if (pending.put(key, parseInvocation(key, event, timeNanos)) != null) {
                throw new IllegalArgumentException("client=" + key.client()
                        + " has a pending invocation of this operation; concurrent ones need distinct id fields");
            }
            return;
        }
        Outcome outcome = parseOutcome(type);
        Operation invocation = pending.remove(key);
        if (invocation == null) {
            if (kind != OperationKind.WATCH_EVENT && kind != OperationKind.WATCH_PROGRESS) {
                throw new IllegalArgumentException("type=" + type + " has no matching invoke event");
            }
            invocation = parseInvocation(key, event, timeNanos);
        }
        if (timeNanos < invocation.invokeNanos()) {
            throw new IllegalArgumentException(
                    "time_ns=" + timeNanos + " precedes the invocation at " + invocation.invokeNanos());
        }
        Result result = outcome == Outcome.OK
                ? parseResult(kind, event)
                : Result.failure(event.path("error").asText());
        history.add(invocation.complete(outcome, result, timeNanos));
    }

    private static Operation parseInvocation(PendingKey key, JsonNode event, long timeNanos) {
        Call call = parseCall(key.kind(), event);
        if (key.kind().isWrite() && (event.has("election") || event.has("token"))) {
            call = call.withFence(getText(event, "election"), getLong(event, "token"));
        }
        long sequence = event.has("sequence") ? getLong(event, "sequence") : 0;
        return Operation.invoke(key.client(), key.namespace(), sequence, call, timeNanos, timeNanos);
    }

    private static Call parseCall(OperationKind kind, JsonNode event) {
        return switch (kind) {
            case GET -> Call.get(getText(event, "key"));
            case PUT -> Call.put(getText(event, "key"), getText(event, "value"));
            case CAS ->
                Call.compareAndSet(getText(event, "key"), getText(event, "value"), getLong(event, "expected_revision"));
            case DELETE -> Call.delete(getText(event, "key"));
            case GET_LEADER -> Call.getLeader(getText(event, "election"));
            case LEAD -> Call.lead(getText(event, "election"), getLong(event, "token"));
            case RESIGN -> Call.resign(getText(event, "election"), getLong(event, "token"));
            case WATCH -> Call.watch(getLong(event, "watch_id"), getText(event, "prefix"));
            case WATCH_EVENT -> Call.watchEvent(getLong(event, "watch_id"), getText(event, "key"));
            case WATCH_PROGRESS -> Call.watchProgress(getLong(event, "watch_id"));
            case RECREATE_NAMESPACE -> Call.recreateNamespace();
        };
    }

    private static Result parseResult(OperationKind kind, JsonNode event) {
        long revision = kind == OperationKind.LEAD ? 0 : getLong(event, "revision");
        return switch (kind) {
            case GET -> {
                String value = findText(event, "value");
                yield value == null
                        ? Result.atRevision(revision)
                        : Result.found(revision, value, getLong(event, "mod_revision"));
            }
            case PUT -> Result.written(revision);
            case CAS -> getBoolean(event, "succeeded") ? Result.written(revision) : Result.atRevision(revision);
            case DELETE -> getBoolean(event, "deleted") ? Result.written(revision) : Result.atRevision(revision);
            case GET_LEADER -> Result.leader(revision, getLong(event, "token"));
            case WATCH_EVENT -> Result.event(revision, findText(event, "value"));
            case LEAD, RESIGN, WATCH, WATCH_PROGRESS, RECREATE_NAMESPACE -> Result.atRevision(revision);
        };
    }

    private static OperationKind parseKind(String name) {
        List<String> names = Arrays.stream(OperationKind.values())
                .map(JsonHistory::formatName)
                .toList();
        if (!names.contains(name)) {
            throw new IllegalArgumentException("operation=" + name + " is not one of " + names);
        }
        return OperationKind.valueOf(name.toUpperCase(Locale.ROOT));
    }

    private static Outcome parseOutcome(String type) {
        return switch (type) {
            case "ok" -> Outcome.OK;
            case "fail" -> Outcome.FAIL;
            case "unknown" -> Outcome.UNKNOWN;
            default ->
                throw new IllegalArgumentException("type=" + type + " is not one of [invoke, ok, fail, unknown]");
        };
    }

    private static @Nullable String findText(JsonNode event, String field) {
        return event.hasNonNull(field) ? getText(event, field) : null;
    }

    private static String getText(JsonNode event, String field) {
        JsonNode node = event.path(field);
        if (!node.isTextual() && !node.isNumber()) {
            throw new IllegalArgumentException("field " + field + " is required and must be a string or a number");
        }
        return node.asText();
    }

    private static long getLong(JsonNode event, String field) {
        JsonNode node = event.path(field);
        if (!node.isIntegralNumber() || !node.canConvertToLong()) {
            throw new IllegalArgumentException("field " + field + " is required and must be a 64-bit integer");
        }
        return node.longValue();
    }

    private static boolean getBoolean(JsonNode event, String field) {
        JsonNode node = event.path(field);
        if (!node.isBoolean()) {
            throw new IllegalArgumentException("field " + field + " is required and must be true or false");
        }
        return node.booleanValue();
    }
}

package io.viewstamp.testkit.history;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The JSON Lines form of a history: one invocation or completion a line. */
public final class JsonHistory {
    static final int FORMAT_VERSION = 1;

    private JsonHistory() {}

    /** Throws {@link HistoryFormatException} with the line number if a line is malformed. */
    public static MemoryHistory readFile(Path file) throws IOException {
        return new JsonHistoryParser().parseFile(file);
    }

    /** Writes each operation as two adjacent lines. */
    public static void writeFile(History history, Path file) throws IOException {
        try (Writer writer = Files.newBufferedWriter(file)) {
            for (String namespace : history.listNamespaces()) {
                List<Operation> operations = new ArrayList<>();
                history.forEachOperation(namespace, operations::add);
                for (Operation operation : operations) {
                    ObjectNode invocation = createEvent(operation, "invoke", operation.invokeNanos());
                    addArguments(invocation, operation);
                    ObjectNode completion =
                            createEvent(operation, formatName(operation.outcome()), operation.completeNanos());
                    addResult(completion, operation);
                    writer.write(invocation + "\n" + completion + "\n");
                }
            }
        }
    }

    static String describeOperation(Operation operation) {
        ObjectNode node = JsonNodeFactory.instance
                .objectNode()
                .put("client", operation.client())
                .put("operation", formatName(operation.kind()));
        addArguments(node, operation);
        node.put("type", formatName(operation.outcome()));
        addResult(node, operation);
        return node.put("invoke_ns", operation.invokeNanos())
                .put("complete_ns", operation.completeNanos())
                .toString();
    }

    static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    private static ObjectNode createEvent(Operation operation, String type, long timeNanos) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("client", operation.client())
                .put("type", type)
                .put("time_ns", timeNanos)
                .put("namespace", operation.namespace())
                .put("operation", formatName(operation.kind()));
    }

    private static void addArguments(ObjectNode node, Operation operation) {
        Call call = operation.call();
        switch (call.kind()) {
            case GET, DELETE -> node.put("key", call.key());
            case PUT -> node.put("key", call.key()).put("value", call.value());
            case CAS ->
                node.put("key", call.key())
                        .put("value", call.value())
                        .put("expected_revision", call.expectedRevision());
            case WATCH -> node.put("watch_id", call.watchId()).put("prefix", call.key());
            case WATCH_EVENT -> node.put("watch_id", call.watchId()).put("key", call.key());
            case WATCH_PROGRESS -> node.put("watch_id", call.watchId());
            case GET_LEADER -> node.put("election", call.election());
            case LEAD, RESIGN, RECREATE_NAMESPACE -> {}
        }
        if (call.token() != 0 || call.isFencedWrite()) {
            node.put("election", call.election()).put("token", call.token());
        }
        if (call.kind().isWrite() && operation.sequence() != 0) {
            node.put("sequence", operation.sequence());
        }
    }

    private static void addResult(ObjectNode node, Operation operation) {
        Result result = operation.result();
        if (!operation.isOk()) {
            node.put("error", result.error());
            return;
        }
        if (operation.kind() != OperationKind.LEAD) {
            node.put("revision", result.revision());
        }
        switch (operation.kind()) {
            case GET -> node.put("value", result.value()).put("mod_revision", result.modRevision());
            case WATCH_EVENT -> node.put("value", result.value());
            case CAS -> node.put("succeeded", result.changed());
            case DELETE -> node.put("deleted", result.changed());
            case GET_LEADER -> node.put("token", result.token());
            case PUT, LEAD, RESIGN, WATCH, WATCH_PROGRESS, RECREATE_NAMESPACE -> {}
        }
    }
}

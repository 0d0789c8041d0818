package io.viewstamp.cli.node;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.Text;
import io.viewstamp.protocol.Limits;
import io.viewstamp.security.AuditLog;
import io.viewstamp.security.AuditRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the significant records to the node's log, and all records to the audit file, if there is one. */
final class AuditWriter implements AuditLog, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AuditWriter.class);

    /** Bounds a line for a request that is refused for its size. */
    private static final int MAX_CHANGE_COUNT = 384;

    private final @Nullable AuditFile file;

    AuditWriter(@Nullable Path path) {
        try {
            file = path == null ? null : new AuditFile(path);
        } catch (IOException e) {
            throw CommandException.ofFile("open --audit-log", Objects.requireNonNull(path), e);
        }
    }

    @Override
    public boolean includesWrites() {
        return file != null;
    }

    @Override
    public void addRecord(AuditRecord record) {
        String line = formatRecord(record);
        if (record.action().isSignificant()) {
            LOG.info("Audit: {}", line);
        }
        if (file != null) {
            file.addLine(line);
        }
    }

    private static String formatRecord(AuditRecord record) {
        ObjectNode object = JsonNodeFactory.instance
                .objectNode()
                .put("time", Instant.now().toString())
                .put("principal", record.caller().principal())
                .put("address", record.caller().address())
                .put("api", record.caller().api())
                .put("operation", record.action().operation())
                .put("result", record.outcome().result());
        if (!record.namespace().isEmpty()) {
            object.put("namespace", record.namespace());
        }
        if (record.outcome().revision() != 0) {
            object.put("revision", record.outcome().revision());
        }
        if (!record.action().details().isEmpty()) {
            object.put("details", record.action().details());
        }
        record.action().changes().stream().limit(MAX_CHANGE_COUNT).forEach(change -> {
            ObjectNode item =
                    object.withArrayProperty("changes").addObject().put("type", change.isDeletion() ? "delete" : "put");
            Text.putBytes(item, "key", copyKey(change.key()));
            if (change.rangeEnd().hasRemaining()) {
                Text.putBytes(item, "range_end", copyKey(change.rangeEnd()));
            }
        });
        return object.toString();
    }

    private static ByteString copyKey(ByteBuffer key) {
        return ByteString.copyFrom(key.duplicate(), Math.min(key.remaining(), Limits.MAX_KEY_BYTES + 1));
    }

    @Override
    public void close() {
        if (file != null) {
            file.close();
        }
    }
}

package io.viewstamp.cli.keys;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.viewstamp.cli.command.ClientCommand;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.command.Text;
import io.viewstamp.client.Entry;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.ViewstampClient;
import java.util.Base64;
import picocli.CommandLine.Option;

/** A command whose arguments and results are keys and values. */
abstract class KeyCommand extends ClientCommand {
    private static final char REPLACEMENT_CHARACTER = 0xFFFD;

    @Option(names = "--base64", order = 80, description = "Keys and values in arguments and output are Base64.")
    boolean base64;

    protected abstract int run(Namespace namespace) throws InterruptedException;

    @Override
    protected final int run(ViewstampClient client) throws InterruptedException {
        return run(client.getNamespace(getNamespaceName()));
    }

    final ByteString decodeArgument(String label, String argument) {
        if (base64) {
            try {
                return ByteString.copyFrom(Base64.getDecoder().decode(argument));
            } catch (IllegalArgumentException e) {
                throw CommandException.ofUsage(label + " is not Base64: " + e.getMessage());
            }
        }
        // The JVM has replaced the bytes that it could not decode, so distinct keys would collide.
        if (argument.indexOf(REPLACEMENT_CHARACTER) >= 0) {
            throw CommandException.ofUsage(label + " is not valid text in this locale; pass it with --base64");
        }
        return ByteString.copyFromUtf8(argument);
    }

    final String formatBytes(ByteString bytes) {
        return base64 ? Base64.getEncoder().encodeToString(bytes.toByteArray()) : Text.escape(bytes);
    }

    final ObjectNode putBytes(ObjectNode object, String field, ByteString bytes) {
        return base64 ? Text.putBase64(object, field, bytes) : Text.putBytes(object, field, bytes);
    }

    final void putEntry(ObjectNode object, Entry entry) {
        putBytes(object, "key", entry.key());
        putBytes(object, "value", entry.value())
                .put("create_revision", entry.createRevision())
                .put("mod_revision", entry.modRevision())
                .put("version", entry.version());
        if (entry.sessionId() != 0) {
            object.put("session_id", Long.toString(entry.sessionId()));
        }
    }

    final CommandException createNotFound(ByteString key) {
        return new CommandException(
                ExitCode.NEGATIVE,
                "not found: key \"" + formatBytes(key) + "\" in namespace \"" + getNamespaceName() + "\"");
    }
}

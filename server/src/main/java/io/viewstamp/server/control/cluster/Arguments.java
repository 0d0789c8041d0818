package io.viewstamp.server.control.cluster;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.viewstamp.management.NodeIntent;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.NamespaceNames;
import io.viewstamp.server.control.rpc.ControlException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Validates the arguments of administrative requests. */
public final class Arguments {
    private static final int MAX_QUOTED_LENGTH = NamespaceNames.MAX_LENGTH;

    /**
     * Half of the greatest revision at which a group can be activated. Every successor of a restored group starts
     * above its revisions, and a name whose activation is refused can be neither used nor deleted.
     */
    private static final long MAX_RESTORED_REVISION = Long.MAX_VALUE / 4;

    private Arguments() {}

    /** Quotes, escapes and shortens text from a user, for a message or a log. */
    static String quote(String text) {
        String shortened = text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
        return "\"" + TextFormat.escapeBytes(ByteString.copyFromUtf8(shortened)) + "\"";
    }

    public static void checkNamespace(String namespace) {
        if (!NamespaceNames.isValid(namespace)) {
            throw reject("namespace=" + quote(namespace) + " must have 1 to " + NamespaceNames.MAX_LENGTH
                    + " ASCII letters, digits, '.', '_' or '-', and begin with a letter or digit");
        }
    }

    public static void checkReplicaCount(int replicaCount) {
        if (replicaCount != 3 && replicaCount != 5) {
            throw reject("replica_count=" + Integer.toUnsignedString(replicaCount) + " must be 3 or 5");
        }
    }

    public static void checkRestoredRevision(String name, long value) {
        if (value < 0 || value > MAX_RESTORED_REVISION) {
            throw reject(name + "=" + value + " must be between 0 and " + MAX_RESTORED_REVISION);
        }
    }

    /** Checks that {@code nodes} can be the members of a group. */
    public static void checkMembers(ControlContext context, List<String> nodes) {
        if (nodes.size() != 3 && nodes.size() != 5) {
            throw reject("nodes has " + nodes.size() + " names, but a group has 3 or 5 members");
        }
        Set<String> seen = new HashSet<>();
        for (String node : nodes) {
            if (!seen.add(node)) {
                throw reject("nodes names " + quote(node) + " more than once");
            }
            NodeIntent intent = context.requireMember(node).intent();
            if (intent != NodeIntent.ACTIVE) {
                throw new ControlException(
                        FailureCode.FAILED_PRECONDITION,
                        "node " + node + " is " + intent.name().toLowerCase(Locale.ROOT) + " and accepts no replicas");
            }
        }
    }

    public static void checkAddress(String address) {
        if (!HostAndPort.isValid(address)) {
            throw reject("endpoint=" + quote(address) + " must be HOST:PORT");
        }
    }

    public static ControlException reject(String message) {
        return new ControlException(FailureCode.INVALID_ARGUMENT, message);
    }

    public static void checkLockWait(long waitMillis) {
        if (waitMillis < 0 || waitMillis > Limits.MAX_LOCK_WAIT_MILLIS) {
            throw reject("wait_millis=" + waitMillis + " is outside [0, " + Limits.MAX_LOCK_WAIT_MILLIS + "]");
        }
    }
}

package io.viewstamp.cli.admin;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.viewstamp.cli.command.ClientCommand;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.command.Text;
import io.viewstamp.client.Admin;
import io.viewstamp.client.BackupProgress;
import io.viewstamp.client.LockWaitStatus;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.NamespaceList;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.RouteMember;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** A command that changes the cluster and reports one sentence. */
abstract class AdminCommand extends ClientCommand {
    static final String LONG_TIMEOUT_NOTE = "The default timeout is 5m.";

    final int reportDone(String message) {
        printResult(Text.escapeControls(message), result -> result.put("message", message));
        return ExitCode.SUCCESS;
    }

    final int reportRoute(String message, Route route, Optional<LockWaitStatus> wait) {
        printResult(Text.escapeControls(message + " on " + formatMembers(route)), result -> {
            putRoute(result, route);
            LockWaitReport.putWait(result, wait);
        });
        return ExitCode.SUCCESS;
    }

    static NamespaceList listNamespaces(Admin admin) {
        return admin.call(AdminRequest.newBuilder().setListNamespaces(Empty.getDefaultInstance()))
                .getNamespaces();
    }

    static String formatMembers(Route route) {
        return route.getMembersList().stream().map(RouteMember::getNode).collect(Collectors.joining(","));
    }

    static void putRoute(ObjectNode object, Route route) {
        ArrayNode members = object.put("name", route.getNamespace())
                .put("group_id", Long.toUnsignedString(route.getGroupId()))
                .put("epoch", route.getEpoch())
                .put("primary", route.getPrimary().isEmpty() ? null : route.getPrimary())
                .putArray("members");
        route.getMembersList().forEach(member -> members.addObject().put("node", member.getNode()));
    }

    final void reportTransfer(String verb, String namespaceName, BackupProgress total) {
        reportTransfer(verb, namespaceName, total, _ -> {});
    }

    final void reportTransfer(
            String verb, String namespaceName, BackupProgress total, Consumer<ObjectNode> extraFields) {
        printResult(
                Text.escapeControls(verb + " namespace " + namespaceName + " as of revision " + total.revision() + ": "
                        + formatSize(total)),
                result -> extraFields.accept(result.put("namespace", namespaceName)
                        .put("revision", total.revision())
                        .put("key_count", total.keyCount())
                        .put("byte_count", total.byteCount())));
    }

    static String formatSize(BackupProgress progress) {
        return progress.keyCount() + " keys, " + progress.byteCount() + " bytes";
    }
}

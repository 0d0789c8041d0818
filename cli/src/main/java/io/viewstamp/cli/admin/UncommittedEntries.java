package io.viewstamp.cli.admin;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.viewstamp.cli.command.Terminal;
import io.viewstamp.cli.command.Text;
import io.viewstamp.client.Admin;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.NamespaceName;
import io.viewstamp.protocol.RecoveryChoice;
import io.viewstamp.protocol.RecoveryPreview;
import io.viewstamp.protocol.UncommittedChanges;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options and the prompt with which an operator decides what a forced recovery continues from. */
final class UncommittedEntries {
    @Option(
            names = "--drop-uncommitted",
            description = "Omit the survivor's entries that are not known to be committed. Some may have been"
                    + " acknowledged, and others reported as failed.")
    boolean isDropRequested;

    @Option(
            names = "--keep-uncommitted",
            description = "Apply those entries. Default: only if a reachable majority has them; otherwise ask, or with"
                    + " --yes refuse.")
    boolean isKeepRequested;

    @Option(
            names = "--allow-stale-survivor",
            description = "Continue although an intact replica may have a later state than the survivor.")
    boolean allowsStaleSurvivor;

    @Option(names = "--dry-run", description = "Only print the survivor, and the keys that those entries change.")
    boolean isDryRun;

    /** {@code namespace} is a valid name. */
    static RecoveryPreview fetchPreview(Admin admin, String namespace) {
        return admin.call(AdminRequest.newBuilder()
                        .setPreviewRecovery(NamespaceName.newBuilder().setNamespace(namespace)))
                .getRecoveryPreview();
    }

    static List<String> describePreview(RecoveryPreview preview) {
        List<String> lines = new ArrayList<>();
        UncommittedChanges uncommitted = preview.getUncommitted();
        String survivor = preview.getLog().getNode();
        if (survivor.isEmpty()) {
            lines.add("No member has data. The quota, limits and other settings return to those of the namespace's"
                    + " creation or last restore, or to their defaults if the catalog was lost too.");
        } else if (uncommitted.getTotalCount() == 0) {
            lines.add("The survivor is " + survivor + ". It has no uncommitted entry that changes a key.");
        } else {
            lines.add("The survivor is " + survivor + ". Its uncommitted entries change these keys; each of those"
                    + " writes may have been acknowledged, or reported as failed:");
            uncommitted
                    .getChangesList()
                    .forEach(change -> lines.add(
                            (change.getIsDeletion() ? "  delete " : "  put    ") + Text.escape(change.getKey())));
            if (uncommitted.getTotalCount() > uncommitted.getChangesCount()) {
                lines.add("  and " + (uncommitted.getTotalCount() - uncommitted.getChangesCount()) + " more");
            }
        }
        if (uncommitted.getChangesSettings()) {
            lines.add("Its uncommitted entries change settings of the namespace or of a shard set.");
        }
        if (preview.getAbsentMembersCount() > 0) {
            lines.add("If the absent members " + String.join(", ", preview.getAbsentMembersList())
                    + " return, start them with this release, and never run confirm-restart on them.");
        }
        return lines.stream().map(Text::escapeControls).toList();
    }

    static void putPreview(ObjectNode result, RecoveryPreview preview) {
        String survivor = preview.getLog().getNode();
        result.put("survivor", survivor.isEmpty() ? null : survivor)
                .put("changed_key_count", preview.getUncommitted().getTotalCount())
                .put("changes_settings", preview.getUncommitted().getChangesSettings());
        ArrayNode changes = result.putArray("changed_keys");
        preview.getUncommitted()
                .getChangesList()
                .forEach(change -> Text.putBytes(changes.addObject(), "key", change.getKey())
                        .put("is_deletion", change.getIsDeletion()));
        preview.getAbsentMembersList().forEach(result.putArray("absent_members")::add);
    }

    /** Prints {@code preview}, and asks for the confirmation that {@code warning} describes. */
    RecoveryChoice confirmChoice(
            Terminal terminal, Confirmation confirmation, String warning, RecoveryPreview preview) {
        describePreview(preview).forEach(terminal.error()::println);
        RecoveryChoice.Builder choice = RecoveryChoice.newBuilder()
                .setDropUncommitted(isDropRequested)
                .setKeepUncommitted(isKeepRequested)
                .setAllowStaleSurvivor(allowsStaleSurvivor);
        if (confirmation.confirmed && !isDropRequested) {
            // Nobody has decided on the basis of this log.
            return choice.build();
        }
        UncommittedChanges uncommitted = preview.getUncommitted();
        if (isDropRequested
                || isKeepRequested
                || (uncommitted.getTotalCount() == 0 && !uncommitted.getChangesSettings())) {
            confirmation.require(terminal, warning);
        } else {
            String answer = Confirmation.readAnswer(
                    terminal, warning + " Continue, and keep (y) or drop (d) these changes? [y/d/N]");
            choice.setDropUncommitted(answer.matches("(?i)d|drop"));
            if (!choice.getDropUncommitted() && !Confirmation.isYes(answer)) {
                throw Confirmation.createRefusal();
            }
        }
        return choice.setExpectedLog(preview.getLog()).build();
    }
}

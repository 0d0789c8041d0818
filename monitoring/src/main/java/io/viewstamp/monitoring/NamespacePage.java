package io.viewstamp.monitoring;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.ShardSetInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One namespace: its members, and the owners of one of its shard sets. */
final class NamespacePage {
    private static final int MAX_OWNER_BYTES = 120;
    private static final int MAX_LINKED_SET_COUNT = 200;

    private NamespacePage() {}

    static String renderPage(NamespaceStatus group, ShardReader.Result result) {
        Html html = new Html("Viewstamp: " + group.getName());
        html.append(
                "<h1><a href='./'>Viewstamp</a> / {}</h1><p class='note'>Group {} · epoch {} · view {}",
                group.getName(),
                group.getGroupId(),
                group.getEpoch(),
                group.getView());
        if (result instanceof ShardReader.Shards shards) {
            NamespaceInfo info = shards.info();
            html.append(
                    " · revision {} · {} · {} of {} · {}",
                    info.getRevision(),
                    Html.formatCount(info.getKeyCount(), "key"),
                    Html.formatBytes(info.getStoredBytes()),
                    Html.formatBytes(info.getQuotaBytes()),
                    Html.formatCount(info.getSessionCount(), "session"));
        }
        html.append("</p>");
        Problem.listOutages(List.of(group)).forEach(problem -> problem.appendTo(html));
        appendMembers(html, group);
        html.append("<h2>Shard sets</h2>");
        switch (result) {
            case ShardReader.Shards shards -> appendShards(html, group.getName(), shards);
            case ShardReader.Unavailable unavailable ->
                html.append("<p class='note'>Cannot be read: {}.</p>", unavailable.reason());
        }
        return html.finishPage();
    }

    private static void appendMembers(Html html, NamespaceStatus group) {
        html.append("<h2>Members</h2><div class='scroll'><table><tr><th>Node<th>Status<th class='number'>Epoch"
                + "<th class='number'>View<th class='number'>Op-number<th class='number'>Commit-number");
        for (MemberStatus member : group.getMembersList()) {
            html.append(
                    "<tr class='{}'><td>{}<td>{}{}",
                    ClusterPage.getSeverity(member),
                    member.getNode(),
                    ClusterPage.describeStatus(member),
                    member.getNode().equals(group.getPrimary()) ? ", primary" : "");
            for (long value :
                    List.of(member.getEpoch(), member.getView(), member.getOpNumber(), member.getCommitNumber())) {
                html.append("<td class='number'>{}", member.getStatus().equals("unreachable") ? "" : value);
            }
        }
        html.append("</table></div>");
    }

    private static void appendShards(Html html, String namespace, ShardReader.Shards shards) {
        List<String> shardSets = shards.info().getShardSetsList();
        html.append("<p>{}", shardSets.isEmpty() ? "This namespace has none." : "");
        shardSets.stream()
                .limit(MAX_LINKED_SET_COUNT)
                .forEach(name -> html.append(
                        "<a class='tag {}' href='{}'>{}</a> ",
                        name.equals(shards.shardSet()) ? "primary" : "",
                        Html.formatShardSetLink(namespace, name),
                        name));
        if (shardSets.size() > MAX_LINKED_SET_COUNT) {
            html.append("and {} more", shardSets.size() - MAX_LINKED_SET_COUNT);
        }
        html.append("</p>");
        if (!shards.shardSet().isEmpty()) {
            appendOwners(html, shards.shardSet(), shards.owners());
        }
    }

    private static void appendOwners(Html html, String shardSet, ShardSetInfo info) {
        Map<Long, String> ownersBySessionId = new HashMap<>();
        info.getMembersList()
                .forEach(member -> ownersBySessionId.put(member.getSessionId(), formatOwner(member.getValue())));
        html.append(
                "<div class='scroll'><table><caption>{}: {}, {}</caption><tr><th class='number'>Shard<th>Owner<th>State"
                        + "<th class='number'>Token",
                shardSet,
                Html.formatCount(info.getShardsCount(), "shard"),
                Html.formatCount(info.getMembersCount(), "worker"));
        for (int index = 0; index < info.getShardsCount(); index++) {
            ShardSetInfo.Shard shard = info.getShards(index);
            if (shard.getToken() == 0) {
                html.append(
                        "<tr class='warning'><td class='number'>{}<td><td>{}<td>",
                        index,
                        shard.getState() == ShardSetInfo.Shard.State.RESERVED ? "reserved" : "unowned");
            } else {
                boolean isStuck = shard.getState() == ShardSetInfo.Shard.State.STUCK;
                html.append(
                        "<tr class='{}'><td class='number'>{}<td class='text'>{}<td>{}<td class='number'>{}",
                        isStuck ? "warning" : "",
                        index,
                        ownersBySessionId.getOrDefault(shard.getSessionId(), ""),
                        isStuck ? "stuck" : shard.getReleaseRequested() ? "releasing" : "owned",
                        shard.getToken());
            }
        }
        html.append("</table></div>");
    }

    private static String formatOwner(ByteString value) {
        return value.size() <= MAX_OWNER_BYTES
                ? value.toStringUtf8()
                : value.substring(0, MAX_OWNER_BYTES).toStringUtf8() + "…";
    }
}

package io.viewstamp.monitoring;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.ElectionSummary;
import io.viewstamp.protocol.LeaderInfo;
import io.viewstamp.protocol.ListElectionsResponse;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.NamespaceStatus;
import java.text.BreakIterator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** One namespace: its members, its elections, and the owners of one of its shard sets. */
final class NamespacePage {
    private static final int MAX_OWNER_LENGTH = 120;

    private NamespacePage() {}

    static String renderPage(ClusterStatus status, NamespaceStatus group, NamespaceReader.Result result) {
        Html html = new Html("Viewstamp: " + group.getName());
        html.append(
                "<h1><a href='./'>Viewstamp</a> / {}</h1><p class='note'>Group {} · epoch {} · view {}",
                group.getName(),
                group.getGroupId(),
                group.getEpoch(),
                group.getView());
        if (result instanceof NamespaceReader.Contents contents) {
            NamespaceInfo info = contents.info();
            html.append(
                    " · revision {} · {} · {} of {} · {}",
                    info.getRevision(),
                    Html.formatCount(info.getKeyCount(), "key"),
                    Html.formatBytes(info.getStoredBytes()),
                    Html.formatBytes(info.getQuotaBytes()),
                    Html.formatCount(info.getSessionCount(), "session"));
        }
        html.append("</p>");
        DataAge.appendTo(html, status, Html.formatNamespaceLink(group.getName()));
        if (group.getDeleting()) {
            html.append("<p>This namespace is being deleted. Its name is free once its grants have expired.</p>");
        }
        Outage.of(status, List.of(group)).listProblems().forEach(problem -> problem.appendTo(html));
        Problem.listShardProblems(List.of(group)).forEach(problem -> problem.appendTo(html));
        appendMembers(html, group);
        switch (result) {
            case NamespaceReader.Contents contents -> {
                appendElections(html, group.getName(), contents.elections());
                appendShards(html, group.getName(), contents);
            }
            case NamespaceReader.Unavailable unavailable ->
                html.append(
                        "<h2>Elections and shard sets</h2><p class='note'>Cannot be read: {}.</p>",
                        unavailable.reason());
        }
        return html.finishPage();
    }

    private static void appendMembers(Html html, NamespaceStatus group) {
        html.append("<h2>Members</h2><div class='scroll'><table><tr><th>Node<th>Status<th class='number'>Epoch"
                + "<th class='number'>View<th class='number'>Op-number<th class='number'>Commit-number");
        for (MemberStatus member : group.getMembersList()) {
            html.append(
                    "<tr class='{}'><td><span class='name'>{}</span><td>{}{}",
                    ClusterPage.getSeverity(member),
                    member.getNode(),
                    ClusterPage.describeStatus(member),
                    member.getNode().equals(group.getPrimary()) ? ", primary" : "");
            for (long value :
                    List.of(member.getEpoch(), member.getView(), member.getOpNumber(), member.getCommitNumber())) {
                html.append("<td class='number'>{}", ClusterPage.hasReplied(member) ? value : "");
            }
        }
        html.append("</table></div>");
    }

    private static void appendElections(Html html, String namespace, @Nullable ListElectionsResponse page) {
        html.append("<h2>Elections</h2>");
        if (page == null || page.getElectionsCount() == 0) {
            html.append(
                    "<p>{}</p>",
                    page == null ? "They are listed once the nodes of all members are upgraded." : "There are none.");
            return;
        }
        html.append(
                "<div class='scroll'><table><tr><th>Election<th>Leader<th class='number'>Token<th>Waiting candidates");
        for (ElectionSummary election : page.getElectionsList()) {
            LeaderInfo leader = election.getLeader();
            if (leader.getToken() == 0) {
                html.append("<tr class='warning'><td class='text'>{}<td>no leader<td>", election.getElection());
            } else {
                html.append(
                        "<tr><td class='text'>{}<td class='text'>{}<td class='number'>{}",
                        election.getElection(),
                        formatOwner(leader.getValue()),
                        leader.getToken());
            }
            html.append("<td class='text'>");
            election.getCandidateValuesList()
                    .forEach(value -> html.append("<span class='tag'>{}</span> ", formatOwner(value)));
            int omittedCount = leader.getWaitingCandidateCount() - election.getCandidateValuesCount();
            if (omittedCount > 0) {
                html.append("and {} more", omittedCount);
            }
        }
        html.append("</table></div>");
        if (page.getMore()) {
            html.append(
                    "<p><a href='{}'>Next elections</a></p>",
                    Html.formatElectionsLink(
                            namespace, page.getElectionsList().getLast().getElection()));
        }
    }

    private static void appendShards(Html html, String namespace, NamespaceReader.Contents contents) {
        List<String> shardSets = contents.info().getShardSetsList();
        html.append("<h2>Shard sets</h2><div class='links'>{}", shardSets.isEmpty() ? "There are none." : "");
        shardSets.forEach(name -> html.append(
                "<a class='tag {}' href='{}'>{}</a> ",
                name.equals(contents.shardSet()) ? "primary" : "",
                Html.formatShardSetLink(namespace, name),
                name));
        html.append("</div>");
        if (contents.owners() != null) {
            ShardSetSection.appendShardSet(html, contents.shardSet(), contents.owners());
        } else if (!contents.shardSet().isEmpty()) {
            html.append("<p>There is no shard set \"{}\".</p>", contents.shardSet());
        }
    }

    static String formatOwner(ByteString value) {
        String text = value.toStringUtf8();
        if (text.length() <= MAX_OWNER_LENGTH) {
            return text;
        }
        BreakIterator characters = BreakIterator.getCharacterInstance(Locale.ROOT);
        characters.setText(text);
        return text.substring(0, characters.preceding(MAX_OWNER_LENGTH + 1)) + "…";
    }
}

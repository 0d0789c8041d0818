package io.viewstamp.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Admin;
import io.viewstamp.client.Entry;
import io.viewstamp.client.Namespace;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.process.ChildProcesses;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Kills nodes of a real cluster with HTTP listeners, and follows what {@code status} and the status page print. */
record PrintedRemedies(LocalCluster cluster) {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    /** Moves the catalog to n1, n2 and n3, and a namespace with one key to {@code members}. */
    void placeGroups(List<String> members) {
        Admin admin = cluster.getAdmin().withTimeout(TIMEOUT);
        admin.setBalancerPaused(true);
        admin.moveNamespace("_catalog", List.of("n1", "n2", "n3"));
        admin.moveNamespace("default", members);
        getNamespace().put("key", "value");
    }

    /** @param reporter a node of this release that is not in {@code lostNodes} */
    void assertRecoveryAfterLoss(List<String> lostNodes, String reporter) throws IOException, InterruptedException {
        cluster.waitUntilHealthy();
        cluster.waitForStatus("all members to know the last commit", status -> isCommitted(status.getNamespaces(0)));
        lostNodes.forEach(node -> cluster.getNode(node).kill());
        cluster.waitForStatus("the remedy for " + lostNodes, status -> isOutageSettled(status, lostNodes));

        String text = runCommand("status");
        List<String> commands = findMatches("(?m)^  (viewstamp .*)$", text);
        String steps = findMatches("(?m)^remedy: (.*):$", text).getFirst();
        assertThat(fetchPage(reporter)).contains(steps).containsSubsequence(commands);
        for (String count : findMatches("start (\\d+) new node", steps)) {
            startNewNodes(Integer.parseInt(count));
        }
        for (String nodes : findMatches("restart (.*) with this release", steps)) {
            List.of(nodes.split(", ", -1)).forEach(this::upgradeNode);
        }
        for (String command : commands) {
            // The steps announce the decisions that a forced recovery can need.
            boolean needsDecisions =
                    steps.contains("--allow-stale-survivor") && command.contains("force-recover default");
            String answers = needsDecisions ? " --yes --keep-uncommitted --allow-stale-survivor" : " --yes";
            runCommand((command.substring("viewstamp ".length()) + answers).split(" ", -1));
        }

        assertThat(getNamespace().get("key").map(Entry::valueString)).contains("value");
        getNamespace().put("key", "later");
        cluster.createNamespace("later", 3);
        assertThat(cluster.getUnexpectedExits()).isEmpty();
    }

    void upgradeNode(String name) {
        LocalNode node = cluster.getNode(name);
        node.terminate();
        node.setUpgraded(true);
        node.start();
        cluster.waitForStatus(
                name + " to be upgraded",
                status -> status.getNodesList().stream()
                        .anyMatch(each -> each.getName().equals(name)
                                && each.getState().equals("alive")
                                && each.getFeatureLevel() == FeatureLevel.CURRENT));
    }

    private static boolean isCommitted(NamespaceStatus group) {
        long opNumber = group.getMembers(0).getOpNumber();
        return group.getMembersList().stream()
                .allMatch(member -> member.getOpNumber() == opNumber && member.getCommitNumber() == opNumber);
    }

    private static boolean isOutageSettled(ClusterStatus status, List<String> lostNodes) {
        return status.getNodesList().stream()
                        .allMatch(node -> node.getState().equals(lostNodes.contains(node.getName()) ? "dead" : "alive"))
                && Stream.of(status.getCatalog(), status.getNamespaces(0))
                        .allMatch(group -> !group.getRemedy().isEmpty()
                                && group.getMembersList().stream()
                                        .map(MemberStatus::getStatus)
                                        .noneMatch("unresponsive"::equals));
    }

    private void startNewNodes(int count) {
        int nodeCount = cluster.getNodes().size() + count;
        cluster.addUpgradedNodes(count);
        cluster.waitForStatus("the new nodes to join", status -> status.getNodesCount() == nodeCount);
    }

    private Namespace getNamespace() {
        return cluster.getClient().getNamespace("default").withTimeout(TIMEOUT);
    }

    private String fetchPage(String node) throws IOException {
        try (InputStream page = URI.create("http://" + cluster.getNode(node).getHttpAddress() + "/")
                .toURL()
                .openStream()) {
            return new String(page.readAllBytes(), UTF_8);
        }
    }

    private static List<String> findMatches(String pattern, String text) {
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    /** Returns the output of a successful command. */
    private String runCommand(String... words) throws IOException, InterruptedException {
        List<String> arguments = new ArrayList<>(List.of(words));
        arguments.add("--timeout=" + TIMEOUT.toSeconds() + "s");
        arguments.add(cluster.getNodes().stream()
                .map(LocalNode::getAddress)
                .collect(Collectors.joining(",", "--endpoints=", "")));
        Process command = new ProcessBuilder(ChildProcesses.buildViewstampCommand("client", List.of(), arguments))
                .redirectErrorStream(true)
                .start();
        String output = new String(command.getInputStream().readAllBytes(), UTF_8);
        assertThat(command.waitFor()).as("%s printed: %s", arguments, output).isZero();
        return output;
    }
}

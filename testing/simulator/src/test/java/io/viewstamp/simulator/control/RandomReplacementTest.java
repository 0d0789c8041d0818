package io.viewstamp.simulator.control;

import static io.viewstamp.simulator.runtime.Randomness.drawElement;
import static io.viewstamp.simulator.runtime.Randomness.drawElements;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * All but three of the nodes can miss a forced recovery, and restart behind a partition. Random joins, removals, moves and restarts
 * on their side must not make the replaced group serve. The properties replacement.seed and replacement.runs select the seeds.
 */
class RandomReplacementTest {
    private final List<String> side = new ArrayList<>();
    private ScriptedCluster cluster;
    private SplittableRandom random;

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("replacement.seed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("replacement.runs", 8));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void replacedGroupServesNothingAndIsSetAside(long seed) {
        random = new SplittableRandom(seed);
        cluster = ScriptedCluster.startInitialized(random.nextInt(6, 9), seed);
        List<String> nodes = drawElements(
                random, cluster.getNodeNames(), cluster.getNodeNames().size());
        List<String> returningNodes = nodes.subList(0, random.nextInt(2, nodes.size() - 2));
        List<String> survivors = nodes.subList(returningNodes.size(), nodes.size());
        String survivor = survivors.getFirst();
        cluster.run(survivor, Requests.move("_catalog", survivors.subList(0, 3).toArray(String[]::new)));
        long groupId = cluster.run(survivor, Requests.create("orders", nodes.get(0), nodes.get(1), survivor))
                .getRoute()
                .getGroupId();
        cluster.put(groupId, "key", "value");
        cluster.runForMillis(2_000);
        returningNodes.forEach(node -> cluster.getNode(node).kill());
        cluster.runForMillis(10_000);
        long successorId = cluster.run(survivor, Requests.forceRecovery("orders"))
                .getRoute()
                .getGroupId();
        cluster.run(survivor, Requests.move("orders", survivors.subList(0, 3).toArray(String[]::new)));

        returningNodes.forEach(this::addToSide);
        returningNodes.forEach(node -> cluster.getNode(node).start());
        // The members of the catalog stay behind the partition. Empty nodes may take the names and addresses of the
        // others.
        List<String> replaceableNodes = new ArrayList<>(survivors.subList(3, survivors.size()));
        for (int step = 0; step < 12; step++) {
            runRandomStep(survivors, replaceableNodes);
            cluster.runForMillis(random.nextLong(100, 6_000));
            assertThat(cluster.offer(groupId, side, Requests.put("key", "lost")).hasFailure())
                    .as("the replaced group refuses after step=%d", step)
                    .isTrue();
        }

        cluster.partition();
        cluster.runForMillis(30_000);
        assertThat(cluster.getValues(successorId, "key")).containsExactly("value");
        List<String> setAsideNodes = cluster.listSetAsideNodes(survivor, groupId);
        assertThat(setAsideNodes).contains(survivor).hasSizeGreaterThan(1);
        setAsideNodes.forEach(node ->
                assertThat(cluster.exportReplica(survivor, node, groupId)).doesNotContainValue("lost"));
    }

    private void addToSide(String node) {
        side.add(node);
        cluster.partition(side.toArray(String[]::new));
    }

    private void runRandomStep(List<String> survivors, List<String> replaceableNodes) {
        String node = drawElement(random, side);
        switch (random.nextInt(6)) {
            case 0, 1 -> {
                boolean reusesName = !replaceableNodes.isEmpty() && random.nextBoolean();
                String name = reusesName ? replaceableNodes.removeLast() : "new" + side.size();
                if (reusesName) {
                    cluster.getNode(name).kill();
                }
                addToSide(name);
                cluster.addNode(name, List.of(side.getFirst()));
            }
            case 2 ->
                cluster.await(cluster.sendAdmin(
                        node,
                        Requests.remove(drawElement(random, survivors), false).setTimeoutMillis(10_000)));
            case 3 ->
                cluster.await(cluster.sendAdmin(
                        node,
                        Requests.move(
                                        "orders",
                                        drawElements(random, side, Math.min(3, side.size()))
                                                .toArray(String[]::new))
                                .setTimeoutMillis(10_000)));
            case 4 -> cluster.getNode(node).reboot();
            default ->
                side.forEach(each -> {
                    cluster.getNode(each).kill();
                    cluster.getNode(each).start();
                });
        }
    }
}

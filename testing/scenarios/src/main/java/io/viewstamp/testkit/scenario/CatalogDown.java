package io.viewstamp.testkit.scenario;

import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.scenario.run.Scenario;
import io.viewstamp.testkit.scenario.run.ScenarioRun;
import io.viewstamp.testkit.scenario.run.ScenarioSize;
import io.viewstamp.testkit.status.Groups;
import io.viewstamp.testkit.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** With the catalog's majority down, the namespaces that keep theirs serve, get repaired, fail over and recover. */
final class CatalogDown implements Scenario {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogDown.class);
    private static final Duration CREATION_TIMEOUT = Duration.ofSeconds(1);

    private final List<String> survivingNamespaces = new ArrayList<>();

    @Override
    public Workload adjustWorkload(Workload workload, ScenarioSize size) {
        // Five nodes must remain to repair the groups of five.
        return workload.withField("node_count", size.choose(60, 7));
    }

    @Override
    public void configureCluster(ClusterOptions options, ScenarioSize size) {
        options.setReplacementTimeout(size.choose(Duration.ofSeconds(15), Duration.ofSeconds(8)));
    }

    @Override
    public void injectFaults(ScenarioRun run) throws InterruptedException {
        ClusterStatus before = run.observer.waitUntilHealthy();
        List<String> catalogMembers = run.shuffleCopy(Groups.listBackups(before.getCatalog()));
        catalogMembers.addFirst(before.getCatalog().getPrimary());
        List<String> deadNodes = catalogMembers.subList(0, catalogMembers.size() / 2 + 1);
        run.listNamespaces().stream()
                .filter(name -> !Groups.hasMajorityIn(Groups.getGroup(before, name), deadNodes))
                .forEach(survivingNamespaces::add);
        long damagedCount = survivingNamespaces.stream()
                .filter(name -> Groups.countMembersIn(Groups.getGroup(before, name), deadNodes) > 0)
                .count();
        run.checks.check(damagedCount > 0, "no namespace needs a repair after the loss of " + deadNodes);
        run.report
                .addField("surviving_namespace_count", survivingNamespaces.size())
                .addField("repaired_namespace_count", damagedCount);

        LOG.info("kill of {}, a majority of the catalog", deadNodes);
        long startNanos = System.nanoTime();
        deadNodes.forEach(node -> run.cluster.getNode(node).kill());
        checkCatalogIsDown(run, "rejected-1");
        waitForSurvivors(
                run,
                "to be repaired",
                group -> Groups.isHealthy(group) && Groups.countMembersIn(group, deadNodes) == 0);
        run.report.addDecimal("repair_ms", ScenarioRun.getMillisSince(startNanos));
        failOverAndRecover(run, "reboot", false);
        failOverAndRecover(run, "wipe", true);
        checkCatalogIsDown(run, "rejected-2");
        run.expectNoFailedOperation("while the catalog was down", startNanos, survivingNamespaces::contains);

        LOG.info("restart of {}", deadNodes);
        run.cluster.startNodes(deadNodes.stream().map(run.cluster::getNode).toList());
        run.observer.waitUntilHealthy();
        run.cluster.createNamespace("accepted", 3);
    }

    private static void checkCatalogIsDown(ScenarioRun run, String namespace) {
        try {
            run.observer
                    .getAdmin(run.observer.findRunningNode())
                    .withTimeout(CREATION_TIMEOUT)
                    .createNamespace(namespace, 3);
            run.checks.addFailure("the namespace " + namespace + " was created without the catalog's majority");
        } catch (ViewstampException e) {
            LOG.info("the creation of {} failed as expected: {}", namespace, e.getMessage());
        }
    }

    private void failOverAndRecover(ScenarioRun run, String step, boolean wipeDisk) throws InterruptedException {
        String namespace = run.chooseElement(survivingNamespaces);
        NamespaceStatus before = Groups.getGroup(waitForSurvivors(run, "to be healthy", Groups::isHealthy), namespace);
        LocalNode primary = run.cluster.getNode(before.getPrimary());
        LOG.info("{} of {}, the primary of {}", step, primary, namespace);
        long killNanos = System.nanoTime();
        primary.kill();
        waitForSurvivors(run, "to serve without " + primary, NamespaceStatus::getServing);
        run.report.addDecimal(step + "_failover_ms", ScenarioRun.getMillisSince(killNanos));
        primary.deleteRuntimeDirectory();
        if (wipeDisk) {
            primary.getDisk().wipe();
        }
        long launchNanos = System.nanoTime();
        primary.start();
        NamespaceStatus after = Groups.getGroup(waitForSurvivors(run, "to recover", Groups::isHealthy), namespace);
        run.report.addDecimal(step + "_recovery_ms", ScenarioRun.getMillisSince(launchNanos));
        run.checks.checkTiming(
                Groups.listMembers(after).contains(primary.getName()),
                primary + " was replaced before it recovered: " + Groups.describe(after));
    }

    private ClusterStatus waitForSurvivors(ScenarioRun run, String description, Predicate<NamespaceStatus> condition)
            throws InterruptedException {
        return run.observer.waitForGroups(
                description + " without the catalog",
                run.observer.findRunningNode(),
                group -> !survivingNamespaces.contains(group.getName()) || condition.test(group));
    }
}

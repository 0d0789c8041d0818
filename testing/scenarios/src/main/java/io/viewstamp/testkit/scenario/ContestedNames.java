package io.viewstamp.testkit.scenario;

import io.viewstamp.client.Admin;
import io.viewstamp.client.Entry;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.testkit.scenario.run.ScenarioRun;
import io.viewstamp.testkit.status.Groups;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names that both sides of a split try to create and delete. Only the side with the catalog's majority may succeed,
 * and it can delete only a group whose majority it also has. Each group stores its own id, which exposes an answer
 * from a predecessor.
 */
final class ContestedNames {
    private static final Logger LOG = LoggerFactory.getLogger(ContestedNames.class);
    private static final String PREFIX = "contested-";
    private static final String CREATED = PREFIX + "created";
    private static final String TRANSIENT = PREFIX + "transient";
    private static final String DELETED = PREFIX + "deleted";
    private static final String RECREATED = PREFIX + "recreated";
    private static final String UNREACHABLE = PREFIX + "unreachable";
    private static final String MARKER_KEY = "group-id";
    private static final Duration SUCCESS_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration FAILURE_TIMEOUT = Duration.ofSeconds(2);

    private final ScenarioRun run;
    private final List<String> catalogSide;
    private final List<String> otherSide;

    /** The acknowledged state: the group of each name that exists. */
    private final Map<String, Long> groupIds = new ConcurrentHashMap<>();

    ContestedNames(ScenarioRun run, SplitPlan plan) {
        this.run = run;
        catalogSide = plan.getMajoritySide(plan.before().getCatalog());
        otherSide = plan.getOppositeSide(catalogSide);
    }

    static boolean isContested(String name) {
        return name.startsWith(PREFIX);
    }

    /** Creates groups that span both sides. The primary of those that will be deleted is on the losing side. */
    void createInitialGroups() {
        createGroup(DELETED, spanSides(catalogSide, otherSide));
        createGroup(RECREATED, spanSides(catalogSide, otherSide));
        createGroup(UNREACHABLE, spanSides(otherSide, catalogSide));
    }

    private List<String> spanSides(List<String> majoritySide, List<String> minoritySide) {
        List<String> members = new ArrayList<>(run.shuffleCopy(majoritySide).subList(0, 2));
        members.addFirst(run.chooseElement(minoritySide));
        return members;
    }

    /** Runs during the split. The names proceed concurrently, and so do the two sides' requests for one name. */
    void contestNames() {
        ScenarioRun.runConcurrently(
                List.<Runnable>of(
                        () -> contestCreation(CREATED),
                        () -> {
                            contestCreation(TRANSIENT);
                            contestDeletion(TRANSIENT);
                        },
                        () -> contestDeletion(DELETED),
                        () -> {
                            contestDeletion(RECREATED);
                            contestCreation(RECREATED);
                        },
                        () -> ScenarioRun.runConcurrently(List.of(catalogSide, otherSide), side -> {
                            expectFailure("deletion", UNREACHABLE, side, admin -> admin.deleteNamespace(UNREACHABLE));
                            expectFailure(
                                    "creation", UNREACHABLE, side, admin -> admin.createNamespace(UNREACHABLE, 3));
                        })),
                Runnable::run);
    }

    private void contestCreation(String name) {
        ScenarioRun.runConcurrently(
                List.<Runnable>of(
                        () -> createGroup(name, List.of()),
                        () -> expectFailure("creation", name, otherSide, admin -> admin.createNamespace(name, 3))),
                Runnable::run);
        checkMarker(name, otherSide.getFirst(), false);
    }

    private void contestDeletion(String name) {
        ScenarioRun.runConcurrently(
                List.<Runnable>of(
                        () -> getAdmin(catalogSide, SUCCESS_TIMEOUT).deleteNamespace(name),
                        () -> expectFailure("deletion", name, otherSide, admin -> admin.deleteNamespace(name))),
                Runnable::run);
        LOG.info("deleted {}", name);
        groupIds.remove(name);
        checkMarker(name, otherSide.getFirst(), false);
    }

    private Admin getAdmin(List<String> side, Duration timeout) {
        return run.observer.getAdmin(side.getFirst()).withTimeout(timeout);
    }

    private void createGroup(String name, List<String> members) {
        long groupId = getAdmin(catalogSide, SUCCESS_TIMEOUT)
                .createNamespace(CreateNamespaceRequest.newBuilder()
                        .setNamespace(name)
                        .setReplicaCount(3)
                        .addAllNodes(members)
                        .build())
                .getGroupId();
        LOG.info("created {} with group_id={}", name, groupId);
        groupIds.put(name, groupId);
        Namespace namespace = run.observer
                .getClient(catalogSide.getFirst())
                .getNamespace(name)
                .withTimeout(SUCCESS_TIMEOUT);
        // The client may still route to a predecessor's cut-off primary, where a write has an unknown outcome.
        Optional<String> marker = namespace.get(MARKER_KEY).map(Entry::valueString);
        run.checks.check(marker.isEmpty(), "the new group_id=" + groupId + " of " + name + " has marker=" + marker);
        namespace.put(MARKER_KEY, Long.toString(groupId));
    }

    private void expectFailure(String request, String name, List<String> side, Consumer<Admin> call) {
        try {
            call.accept(getAdmin(side, FAILURE_TIMEOUT));
            run.checks.addFailure("the " + request + " of " + name + " through " + side.getFirst()
                    + " succeeded without the majorities that it needs");
        } catch (ViewstampException e) {
            // Also after a timeout the request must have no effect, because it ended long before the heal.
            LOG.info("the {} of {} through {} failed as expected: {}", request, name, side.getFirst(), e.getCode());
        }
    }

    /** A read through {@code node} must return the marker of the current group; it may fail unless required. */
    private void checkMarker(String name, String node, boolean responseRequired) {
        Namespace namespace = run.observer
                .getClient(node)
                .getNamespace(name)
                .withTimeout(responseRequired ? SUCCESS_TIMEOUT : FAILURE_TIMEOUT);
        try {
            Optional<String> marker = namespace.get(MARKER_KEY).map(Entry::valueString);
            Long groupId = groupIds.get(name);
            run.checks.check(
                    groupId != null && marker.equals(Optional.of(groupId.toString())),
                    "a read of " + name + " through " + node + " returned marker=" + marker + ", but its group_id="
                            + groupId);
        } catch (ViewstampException e) {
            run.checks.check(!responseRequired, "a read of " + name + " through " + node + " failed: " + e);
        }
    }

    /** Returns true if the last acknowledged request deleted {@code name}. */
    boolean isDeleted(String name) {
        return isContested(name) && !groupIds.containsKey(name);
    }

    /** Compares the healed cluster with the acknowledged requests. */
    void checkOutcome(ClusterStatus status) {
        Map<String, NamespaceStatus> groups = Groups.indexByName(status);
        for (String name : List.of(CREATED, TRANSIENT, DELETED, RECREATED, UNREACHABLE)) {
            long expected = groupIds.getOrDefault(name, 0L);
            long actual = groups.getOrDefault(name, NamespaceStatus.getDefaultInstance())
                    .getGroupId();
            run.checks.check(
                    actual == expected,
                    name + " has group_id=" + actual + ", but the acknowledged requests left group_id=" + expected);
            checkMarker(name, catalogSide.getFirst(), expected != 0);
            checkMarker(name, otherSide.getFirst(), expected != 0);
        }
    }
}

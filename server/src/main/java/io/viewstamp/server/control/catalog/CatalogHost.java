package io.viewstamp.server.control.catalog;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.replication.ReplicaReport;
import io.viewstamp.server.api.ControlPlane;
import io.viewstamp.server.api.DataPlane.HostedReplica;
import io.viewstamp.server.api.LocalGroups;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.GroupIds;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.CatalogRequest;
import io.viewstamp.server.control.rpc.ControlProto.Reply;
import io.viewstamp.server.control.status.GroupSuspensions;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Follows the local replicas of catalog groups, and runs a {@link CatalogPrimary} while one of them serves. */
public final class CatalogHost {
    private final ControlContext context;
    private final LocalGroups localGroups;
    private final GroupStarter starter;
    private final GroupSuspensions suspensions;
    private final NavigableMap<Long, ReplicaReport> reportsByGroupId = new TreeMap<>();
    private @Nullable Term term;
    private @Nullable CatalogPrimary primary;

    private record Term(long groupId, long epoch, long view) {}

    public CatalogHost(
            ControlContext context, LocalGroups localGroups, GroupStarter starter, GroupSuspensions suspensions) {
        this.suspensions = suspensions;
        this.context = context;
        this.localGroups = localGroups;
        this.starter = starter;
    }

    public void onReplicaChanged(HostedReplica replica) {
        if (ControlPlane.isCatalogGroup(replica.groupId())) {
            reportsByGroupId.put(replica.groupId(), replica.report());
            reconcile();
        }
    }

    /** Called when a catalog's descriptor or local replica has changed. */
    public void reconcile() {
        GroupDescriptor catalog = context.findCatalog();
        if (catalog == null) {
            return;
        }
        deleteOtherCatalogs(catalog.groupId());
        ReplicaReport report = reportsByGroupId.get(catalog.groupId());
        Term currentTerm = report != null && report.serving() && !suspensions.isUnconfirmed(catalog.groupId())
                ? new Term(catalog.groupId(), report.configuration().epoch(), report.view())
                : null;
        if (Objects.equals(currentTerm, term)) {
            return;
        }
        term = currentTerm;
        if (primary != null) {
            primary.close();
            primary = null;
        }
        if (currentTerm != null) {
            primary = new CatalogPrimary(context, localGroups, starter, catalog.groupId());
            primary.start();
        }
    }

    /** On the primary of a rebuilt catalog, returns the nodes from which it has yet to hear. */
    public List<String> getAwaitedNodes() {
        return primary == null ? List.of() : primary.getAwaitedNodes();
    }

    /** Returns true on the catalog's primary, unless an absent node may be the only one that knows some group. */
    public boolean knowsAllGroups() {
        return primary != null && primary.isInventoryComplete();
    }

    public CompletableFuture<Reply> handle(CatalogRequest request) {
        if (primary != null) {
            return primary.handle(request);
        }
        Failure.Builder failure = Failure.newBuilder()
                .setCode(FailureCode.NOT_PRIMARY)
                .setMessage("node " + context.identity().name() + " is not the catalog's primary");
        ReplicaReport report = reportsByGroupId.get(context.requireCatalog().groupId());
        if (report != null) {
            failure.getRouteBuilder().setPrimary(report.primary());
        }
        throw new ControlException(failure.build());
    }

    /** Deletes replaced catalogs, and local candidates that were not chosen. A later generation may be chosen yet. */
    private void deleteOtherCatalogs(long catalogId) {
        for (GroupDescriptor descriptor : context.directory().getDescriptors()) {
            if (descriptor.isCatalog() && descriptor.groupId() != catalogId) {
                context.directory().publishDescriptor(descriptor.toDeleted());
            }
        }
        for (long groupId : List.copyOf(reportsByGroupId.keySet())) {
            if (groupId != catalogId && GroupIds.getGeneration(groupId) <= GroupIds.getGeneration(catalogId)) {
                reportsByGroupId.remove(groupId);
                localGroups.deleteGroup(groupId);
            }
        }
    }
}

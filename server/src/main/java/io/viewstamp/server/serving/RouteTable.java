package io.viewstamp.server.serving;

import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.RouteMember;
import io.viewstamp.replication.ReplicaReport;
import io.viewstamp.server.transport.Transport;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The routes that the control plane has published. Thread-safe. */
public final class RouteTable {
    private final Map<Long, Route> routes = new ConcurrentHashMap<>();
    private final Set<Long> deletedGroupIds = ConcurrentHashMap.newKeySet();
    private final Map<Long, String> suspensionReasons = new ConcurrentHashMap<>();

    private final Transport transport;

    public RouteTable(Transport transport) {
        this.transport = transport;
    }

    public void put(Route route) {
        routes.put(route.getGroupId(), route);
    }

    public void markDeleted(long groupId) {
        deletedGroupIds.add(groupId);
        routes.remove(groupId);
    }

    public void setSuspension(long groupId, @Nullable String reason) {
        suspensionReasons.compute(groupId, (_, _) -> reason);
    }

    @Nullable
    public String findSuspension(long groupId) {
        return suspensionReasons.isEmpty() ? null : suspensionReasons.get(groupId);
    }

    public boolean isDeleted(long groupId) {
        return deletedGroupIds.contains(groupId);
    }

    @Nullable
    public Route find(long groupId) {
        return routes.get(groupId);
    }

    /** Returns the later of the published route and what the local replica knows. */
    public Route getRoute(long groupId, @Nullable ReplicaReport report) {
        Route published = routes.getOrDefault(groupId, Route.getDefaultInstance());
        Route.Builder route = published.toBuilder().setGroupId(groupId);
        if (report == null) {
            return route.build();
        }
        long epoch = report.configuration().epoch();
        if (epoch > published.getEpoch() || (epoch == published.getEpoch() && report.view() >= published.getView())) {
            route.setEpoch(epoch)
                    .setView(report.view())
                    .setPrimary(report.primary())
                    .clearMembers();
            for (String member : report.configuration().members()) {
                route.addMembers(RouteMember.newBuilder().setNode(member).setAddress(transport.getAddress(member)));
            }
        }
        return route.build();
    }
}

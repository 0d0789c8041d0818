package io.viewstamp.server.hosting;

import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.RouteMember;
import io.viewstamp.replication.ReplicaReport;
import io.viewstamp.server.transport.Transport;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The routes that the control plane has published, and the clients that use them. Thread-safe. */
final class RouteTable {
    private final Map<Long, Route> routes = new ConcurrentHashMap<>();
    private final Set<Long> deletedGroupIds = ConcurrentHashMap.newKeySet();
    private final Set<ClientSession> clients = new LinkedHashSet<>();
    private final Transport transport;

    RouteTable(Transport transport) {
        this.transport = transport;
    }

    synchronized void addClient(ClientSession client) {
        clients.add(client);
    }

    synchronized List<ClientSession> listClients() {
        return List.copyOf(clients);
    }

    synchronized void removeClient(ClientSession client) {
        clients.remove(client);
    }

    /**
     * Control loop. A client talks only to primaries, so without this notice it would know no valid address once all
     * backups and then the primary have moved.
     */
    synchronized void announceAddressChange(String node, String address) {
        Response notice = Response.newBuilder()
                .setAddressChange(RouteMember.newBuilder().setNode(node).setAddress(address))
                .build();
        clients.forEach(client -> client.postNotice(notice));
    }

    void put(Route route) {
        routes.put(route.getGroupId(), route);
    }

    void markDeleted(long groupId) {
        deletedGroupIds.add(groupId);
        routes.remove(groupId);
    }

    boolean isDeleted(long groupId) {
        return deletedGroupIds.contains(groupId);
    }

    @Nullable
    Route find(long groupId) {
        return routes.get(groupId);
    }

    /** Returns the later of the published route and what the local replica knows. */
    Route getRoute(long groupId, @Nullable ReplicaReport report) {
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

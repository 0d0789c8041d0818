package io.viewstamp.server.frontend;

import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.RouteMember;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The open client connections of a node. Thread-safe. */
public final class ClientRegistry {
    private final Set<ClientConnection> clients = new LinkedHashSet<>();

    public synchronized void addClient(ClientConnection client) {
        clients.add(client);
    }

    public synchronized void removeClient(ClientConnection client) {
        clients.remove(client);
    }

    public synchronized List<ClientConnection> listClients() {
        return List.copyOf(clients);
    }

    /**
     * Control loop. Without this notice a client would know no valid address once all backups and then the primary have
     * moved.
     */
    public synchronized void announceAddressChange(String node, String address) {
        Response notice = Response.newBuilder()
                .setAddressChange(RouteMember.newBuilder().setNode(node).setAddress(address))
                .build();
        clients.forEach(client -> client.postNotice(notice));
    }
}

package io.viewstamp.server.frontend;

import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Response;
import io.viewstamp.server.transport.Loop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Asks the clients of a stopping node to move to other nodes, and waits until they have closed their connections. The node
 * serves each client meanwhile, so no call waits for a handshake. Runs on the control loop. See
 * journal/decisions/client-drain.md.
 */
public final class ClientDrain {
    private static final Response NOTICE =
            Response.newBuilder().setNodeStopping(Empty.getDefaultInstance()).build();

    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** The notices are paced, because each client reopens its streams on another node and may need a handshake. */
    private static final int MIN_NOTICES_PER_STEP = 20;

    /** A node with many clients sends more notices per step, so that it needs no more steps than this. */
    private static final int MAX_NOTICE_STEP_COUNT = 300;

    /** A client stays if it ignores the notice or reaches no other member, so the drain ends this long after the last one left. */
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Loop controlLoop;
    private final ClientRegistry clients;
    private final Runnable onDone;
    private final int noticesPerStep;
    private final Set<ClientConnection> notifiedClients = new HashSet<>();

    /** The clients that were connected at the start and still are. Later ones get the notice, but do not prolong the drain. */
    private final List<ClientConnection> awaitedClients;

    private long lastProgressNanos;

    private ClientDrain(Loop controlLoop, ClientRegistry clients, Runnable onDone) {
        this.controlLoop = controlLoop;
        this.clients = clients;
        this.onDone = onDone;
        awaitedClients = new ArrayList<>(listNotifiableClients());
        noticesPerStep = Math.max(MIN_NOTICES_PER_STEP, Math.ceilDiv(awaitedClients.size(), MAX_NOTICE_STEP_COUNT));
        lastProgressNanos = controlLoop.getNanoTime();
    }

    /** {@code onDone} never runs if {@code controlLoop} stops first. */
    public static void drainClients(Loop controlLoop, ClientRegistry clients, Runnable onDone) {
        new ClientDrain(controlLoop, clients, onDone).runStep();
    }

    private List<ClientConnection> listNotifiableClients() {
        return clients.listClients().stream()
                .filter(ClientConnection::acceptsNodeNotices)
                .toList();
    }

    private void runStep() {
        long nowNanos = controlLoop.getNanoTime();
        List<ClientConnection> connectedClients = listNotifiableClients();
        if (awaitedClients.retainAll(new HashSet<>(connectedClients)) || !notifiedClients.containsAll(awaitedClients)) {
            lastProgressNanos = nowNanos;
        }
        if (awaitedClients.isEmpty() || nowNanos - lastProgressNanos >= IDLE_TIMEOUT_NANOS) {
            onDone.run();
            return;
        }
        connectedClients.stream()
                .filter(client -> !notifiedClients.contains(client))
                .limit(noticesPerStep)
                .toList()
                .forEach(client -> {
                    notifiedClients.add(client);
                    client.postNotice(NOTICE);
                });
        controlLoop.schedule(STEP_NANOS, this::runStep);
    }
}

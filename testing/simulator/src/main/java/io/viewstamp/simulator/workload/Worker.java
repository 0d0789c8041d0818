package io.viewstamp.simulator.workload;

import static io.viewstamp.simulator.runtime.Randomness.drawElement;
import static io.viewstamp.simulator.runtime.Randomness.drawPercent;

import io.viewstamp.client.FencingToken;
import io.viewstamp.client.Namespace;
import io.viewstamp.simulator.runtime.Randomness;
import java.util.ArrayList;
import java.util.List;

/** An application process that uses every namespace. It sends requests without waiting for earlier ones. */
final class Worker {
    private final ClientProcess process;
    private final String name;
    private final long maxIntervalMillis;
    private final List<Actors> actors = new ArrayList<>();

    private record Actors(String namespace, KeyActor keys, SessionActor sessions, WatchActor watches) {
        /** Its keys vanish with each deletion, so only writes and grants are checked. */
        boolean isTransient() {
            return namespace.equals(Administrator.TRANSIENT_NAMESPACE);
        }
    }

    Worker(ClientProcess process, String name, List<String> namespaces, Recorder recorder) {
        this.process = process;
        this.name = name;
        maxIntervalMillis = Randomness.drawLogUniform(process.random, 200, 800);
        for (String namespaceName : namespaces) {
            Namespace namespace = process.client.getNamespace(namespaceName);
            Actors created = new Actors(
                    namespaceName,
                    new KeyActor(process, name, namespace, recorder),
                    new SessionActor(process, name, namespace, recorder),
                    new WatchActor(process, name, namespace, recorder));
            actors.add(created);
            created.sessions.start();
            if (!created.isTransient()) {
                created.watches.start();
            }
        }
        process.scheduleTask(1, maxIntervalMillis, this::sendRequests);
    }

    private void sendRequests() {
        Actors target = drawElement(process.random, actors);
        sendRequest(target);
        // A burst keeps several batches in the replication pipeline at once.
        for (int count = drawPercent(process.random, 8) ? 10 : 0; count > 0; count--) {
            process.scheduleTask(1, 30, () -> sendRequest(target));
        }
        process.scheduleTask(2, maxIntervalMillis, this::sendRequests);
    }

    private void sendRequest(Actors target) {
        FencingToken token = target.sessions.getLastToken();
        if (token != null && drawPercent(process.random, 15)) {
            target.keys.putFenced(token);
        } else if (drawPercent(process.random, 1)) {
            target.keys.sendForbiddenCommand();
        } else if (target.isTransient()) {
            target.keys.putKey();
        } else {
            target.keys.sendRandomRequest();
        }
    }

    /** Sends a put to every namespace in which none has succeeded since {@code startNanos}. */
    void probeNamespaces(long startNanos) {
        for (Actors each : actors) {
            if (!each.keys.hasWrittenSince(startNanos)) {
                each.keys.putKey();
            }
        }
    }

    /** Describes what has not worked since {@code startNanos}. */
    List<String> listMissingProgress(long startNanos) {
        List<String> missing = new ArrayList<>();
        for (Actors each : actors) {
            if (!each.isTransient() && !each.keys.hasWrittenSince(startNanos)) {
                missing.add("a write of " + name + " in " + each.namespace);
            }
            if (!each.isTransient() && !each.watches.hasEventSince(startNanos)) {
                missing.add("a watch event of " + name + " in " + each.namespace);
            }
        }
        return missing;
    }

    /** Describes the same for the transient namespace, whose creation needs the catalog and enough nodes. */
    List<String> listMissingTransientProgress(long startNanos) {
        return actors.stream()
                .filter(each -> each.isTransient() && !each.keys.hasWrittenSince(startNanos))
                .map(each -> "a write of " + name + " in " + each.namespace)
                .toList();
    }

    void sampleLeadership() {
        actors.forEach(each -> each.sessions.sampleLeadership());
    }

    void endRandomSession() {
        drawElement(process.random, actors).sessions.endSession();
    }

    void pause(long durationNanos) {
        process.process.pause(durationNanos);
    }

    void terminate(boolean closeSockets) {
        process.process.terminate(closeSockets);
    }
}

package io.viewstamp.client.example;

import io.viewstamp.client.Leadership;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Session;
import io.viewstamp.client.ViewstampClient;
import java.time.Duration;

/** The first example of docs/guide/java-client.md. */
public final class Dispatcher {
    private Dispatcher() {}

    public static void main(String[] args) {
        try (ViewstampClient client = ViewstampClient.connect(args[0])) {
            Namespace namespace = client.getNamespace("default");
            Session session = namespace.openSession(Duration.ofSeconds(10));
            Leadership leadership = session.campaign("dispatcher", "worker-1"); // blocks until elected
            leadership.onLost(reason -> System.out.println("no longer the leader: " + reason));

            // Throws FencedException if this grant has ended, however long this process was paused.
            namespace.withFence(leadership.getFencingToken()).put("loads/42", "truck-7");
        } // closes the session, so the next candidate leads at once
    }
}

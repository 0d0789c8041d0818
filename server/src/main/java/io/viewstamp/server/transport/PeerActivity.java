package io.viewstamp.server.transport;

import java.util.concurrent.atomic.AtomicBoolean;

/** What the replica loops tell the failure detector about one node. They write at most once per poll, and otherwise only read. */
public final class PeerActivity {
    private final AtomicBoolean received = new AtomicBoolean();
    private final AtomicBoolean awaited = new AtomicBoolean();

    void markReceived() {
        setFlag(received);
    }

    public void markAwaited() {
        setFlag(awaited);
    }

    public boolean pollReceived() {
        return received.getAndSet(false);
    }

    public boolean pollAwaited() {
        return awaited.getAndSet(false);
    }

    private static void setFlag(AtomicBoolean flag) {
        if (!flag.get()) {
            flag.set(true);
        }
    }
}

package io.viewstamp.server.replica;

import io.viewstamp.server.transport.Loop;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/** The WAL writes that one loop waits for. A sync wakes only the loops that have such writes, once each. */
public final class DurabilityQueue {
    private final Loop loop;
    private final ArrayDeque<PendingWrite> pendingWrites = new ArrayDeque<>();

    // Each side writes its own field and then reads the other's, so at least one of them notices a completed write.
    private volatile boolean waiting;
    private volatile long durableSequence;

    private record PendingWrite(long sequence, LongConsumer callback) {}

    public DurabilityQueue(Loop loop) {
        this.loop = loop;
    }

    /** Runs {@code callback} later with a durable sequence of at least {@code sequence}; callbacks keep their order. */
    public void await(long sequence, LongConsumer callback) {
        pendingWrites.add(new PendingWrite(sequence, callback));
        if (!waiting) {
            waiting = true;
        }
        if (durableSequence >= sequence) {
            loop.execute(this::runCallbacks);
        }
    }

    /** Called on the WAL's thread. */
    public void onDurable(long sequence) {
        durableSequence = sequence;
        if (waiting) {
            loop.execute(this::runCallbacks);
        }
    }

    private void runCallbacks() {
        long sequence = durableSequence;
        while (!pendingWrites.isEmpty() && pendingWrites.element().sequence <= sequence) {
            pendingWrites.remove().callback.accept(sequence);
        }
        if (pendingWrites.isEmpty()) {
            waiting = false;
        }
    }
}

package io.viewstamp.server.replica;

/** Limits the number of checkpoints that the groups of one loop write at a time. */
public final class CheckpointSlots {
    private final int maxCount;
    private int usedCount;

    public CheckpointSlots(int maxCount) {
        this.maxCount = maxCount;
    }

    boolean tryAcquireSlot() {
        if (usedCount >= maxCount) {
            return false;
        }
        usedCount++;
        return true;
    }

    void releaseSlot() {
        usedCount--;
    }
}

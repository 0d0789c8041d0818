package io.viewstamp.client;

/** Starts and stops work on shards. Calls are serial, and alternate for each shard. */
public interface ShardListener {
    /** Starts work on {@code shard}. Return promptly: later callbacks wait. If it throws, the shard is released 1 s later. */
    void onAcquired(int shard, long token);

    /**
     * Stops work on {@code shard}. In a handoff the grant stays current, and fenced writes succeed, until this
     * returns. Also called at the leadership deadline and when the session ends.
     */
    void onReleased(int shard);
}

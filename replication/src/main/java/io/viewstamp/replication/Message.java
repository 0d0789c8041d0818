package io.viewstamp.replication;

/** The messages between the replicas of one group. */
public interface Message {
    /** Returns true for state transfer payloads that must not delay other messages. */
    default boolean isBulk() {
        return false;
    }
}

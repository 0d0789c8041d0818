package io.viewstamp.client;

/**
 * The holder of a shard's grant.
 *
 * @param workerName the name with which it joined, unless it has proclaimed another value for this shard
 * @param instanceId empty if it has none
 */
public record ShardOwner(String workerName, String instanceId, long sessionId, long token) {}

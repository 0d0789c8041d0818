package io.viewstamp.management;

/**
 * The answer to {@link ManagerHost#sendLinkProbe}.
 *
 * @param saturated true if the event loop at either end uses most of a core
 * @param eventsPerSecond the rate of tasks and network events on the node that answered
 */
public record ProbeResponse(long sentNanos, boolean saturated, long eventsPerSecond) {}

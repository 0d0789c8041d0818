package io.viewstamp.management;

/**
 * The state of one event loop that serves replicas.
 *
 * @param delayNanos how late the loop runs its timers
 * @param cpuNanos the CPU time that it has used since its start
 * @param eventCount the tasks and network events since its start
 */
public record LoopSample(long delayNanos, long cpuNanos, long eventCount) {}

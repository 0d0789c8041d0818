package io.viewstamp.client.spi;

import java.util.concurrent.Executor;

/**
 * A callback executor on virtual time, where a task cannot block. It models a slow callback by running the task late, so
 * the client counts that delay as the duration of the callback, not as time in a queue.
 */
public interface SimulatedExecutor extends Executor {}

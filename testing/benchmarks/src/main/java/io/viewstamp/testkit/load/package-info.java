/**
 * The open-loop load generator. {@link io.viewstamp.testkit.load.LoadRun} is the entry point; it controls generator
 * processes from one thread. In a generator process, each worker with its client, sessions and history file belongs to
 * one event loop, so an operation never changes threads.
 */
@NullMarked
package io.viewstamp.testkit.load;

import org.jspecify.annotations.NullMarked;

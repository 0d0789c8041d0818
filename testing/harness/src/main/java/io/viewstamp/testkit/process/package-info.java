/**
 * Starts child processes, from any thread, through {@link io.viewstamp.testkit.process.ChildProcesses}.
 */
@NullMarked
package io.viewstamp.testkit.process;

import org.jspecify.annotations.NullMarked;
